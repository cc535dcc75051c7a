#pragma once

#include "link/links.h"
#include "support/child.h"
#include "support/loopback_map.h"
#include "support/scratch_folder.h"

namespace relaymesh::bench {

/// A plain `relaymesh relay` as one node of the map.
class RelayProcess {
 public:
  RelayProcess(const LoopbackMap& mesh, NodeId id, size_t link_threads = 0);

  [[nodiscard]] const Child& child() const { return child_; }

 private:
  ScratchFolder folder_;
  Child child_;
};

/// One of its neighbours, with links and no core.
class Neighbour final : private wire::LinkListener {
 public:
  /// On the loop's thread.
  void connect(io::EventLoop& loop, network::MapPtr map, network::Credentials credentials, size_t threads = 0);

  std::function<void(const Buffer&)> take = [](const Buffer&) {};
  std::unique_ptr<io::UdpLinks> links;

 private:
  void on_link_up(NodeId) override {}
  void on_link_down(NodeId, wire::LinkLoss) override {}
  void on_frame(NodeId, Buffer frame) override { take(frame); }
  void on_writable(NodeId) override {}
};

}  // namespace relaymesh::bench
