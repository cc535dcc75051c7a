#pragma once

#include <map>

#include "io/address.h"
#include "io/run_until.h"
#include "link/links.h"
#include "support/loopback_map.h"

namespace relaymesh::io {

/// What lies beneath one node's links.
class Underlay final : public DatagramShaper {
 public:
  void send(NodeId neighbour, const Datagrams& datagrams, const Deliver& deliver) override;
  void receive(NodeId neighbour, const Arrival& arrival, const Accept& accept) override;
  [[nodiscard]] size_t mtu(NodeId /*neighbour*/) const override { return interface_mtu; }
  [[nodiscard]] std::unique_ptr<DatagramShaper> for_thread(Runtime& thread) override {
    return make_for_thread ? make_for_thread(thread) : nullptr;
  }

  std::function<std::unique_ptr<DatagramShaper>(Runtime&)> make_for_thread;
  bool dark = false;  ///< What is sent is lost.
  bool deaf = false;  ///< What comes is lost.
  size_t interface_mtu = 65535;
  /// Takes the place of sending.
  std::function<void(NodeId, const Datagrams&, const Deliver&)> intercept;
  uint64_t sent_bytes = 0;
};

/// Real links, and a core that records what it hears.
class TestNode final : public wire::LinkListener {
 public:
  TestNode(EventLoop& loop, network::MapPtr map, network::Credentials credentials, LinkOptions options);

  void on_link_up(NodeId neighbour) override;
  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override;
  void on_frame(NodeId neighbour, Buffer frame) override;
  void on_writable(NodeId) override { ++writable_calls; }
  void on_link_silent(NodeId neighbour, bool is_silent) override { silent[neighbour] = is_silent; }

  void on_member(NodeId neighbour, wire::Member member, wire::MemberLink state) override;

  [[nodiscard]] LinkReport report(NodeId neighbour) const;

  std::map<NodeId, bool> up;
  std::map<NodeId, bool> silent;
  std::map<wire::Member, wire::MemberLink> members;
  std::vector<wire::LinkLoss> losses;
  std::vector<Buffer> frames;
  int writable_calls = 0;
  /// What the core does with each frame.
  std::function<void(NodeId)> work;
  Underlay underlay;
  std::unique_ptr<UdpLinks> links;
};

/// Nodes that are each a neighbour of all the others. The second is a bank, and the rest are relays.
class LinkMesh : public LoopbackMap {
 public:
  explicit LinkMesh(size_t nodes, size_t threads = 0, double mbps = 0);

  /// With no key it takes the node's own, and with no address the map's.
  std::unique_ptr<TestNode> start(NodeId id, std::optional<crypto::Identity> key = {}, const std::string& listen = "");
  std::unique_ptr<TestNode> start_member(NodeId id, wire::Member member);
  void publish(TestNode& node, NodeId id);

  bool until(const std::function<bool()>& condition) { return run_until(loop, condition); }
  /// Sends one frame, and waits for it.
  bool carries(TestNode& from, NodeId to_id, TestNode& to, size_t bytes = 3000);

  EventLoop loop;
  size_t threads;

 private:
  uint64_t seed_ = 0;
};

inline constexpr NodeId kA{0};
inline constexpr NodeId kB{1};
inline constexpr NodeId kC{2};

inline wire::Frame frame_of(const Buffer& bytes, size_t head_bytes) {
  return {to_bytes(bytes.view().first(head_bytes)), bytes.slice(head_bytes)};
}

inline SocketAddress address_of(std::string_view text) { return resolve(text, Lookup::kNumericOnly).value().front(); }

}  // namespace relaymesh::io
