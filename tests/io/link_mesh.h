#pragma once

#include <map>

#include "io/links.h"
#include "support/loopback_map.h"

namespace relaymesh::io {

/// What lies beneath one node's links.
struct Underlay {
  bool dark = false;  ///< Bytes written are lost.
  std::function<void(MutableBytes)> rewrite;
  std::vector<Stream*> sockets;
  uint64_t written_bytes = 0;
  /// Takes each socket that the links let go of.
  std::function<void(std::unique_ptr<Stream>)> keep;
};

/// Real links, and a core that records what it hears.
class TestNode final : public wire::LinkListener {
 public:
  TestNode(EventLoop& loop, network::MapPtr map, network::Credentials credentials, LinkOptions options);

  void on_link_up(NodeId neighbour) override;
  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override;
  void on_frame(NodeId neighbour, Buffer frame) override;
  void on_writable(NodeId) override { ++writable_calls; }

  std::map<NodeId, bool> up;
  std::vector<wire::LinkLoss> losses;
  std::vector<Buffer> frames;
  int writable_calls = 0;
  Underlay underlay;
  std::unique_ptr<TcpLinks> links;
};

/// Relays that are each a neighbour of all the others.
class LinkMesh : public LoopbackMap {
 public:
  LinkMesh(size_t nodes, size_t threads);

  /// With no key it takes the node's own, and with no address the map's.
  std::unique_ptr<TestNode> start(NodeId id, std::optional<crypto::Identity> key = {}, const std::string& listen = "");
  void publish(TestNode& node, NodeId id);

  EventLoop loop;
  size_t threads;
};

}  // namespace relaymesh::io
