#pragma once

#include <set>

#include "adversary/bad_relay.h"
#include "support/virtual_process.h"

namespace relaymesh::io {
struct LinkAccount;
}  // namespace relaymesh::io

namespace relaymesh::testing {

class VirtualMesh;

/// The share of each link's packets that each of these befalls.
struct PacketFaults {
  double loss = 0;
  double duplicates = 0;
  double reordered = 0;
  /// Not a share: every larger IP packet vanishes.
  size_t mtu = SIZE_MAX;
};

/// One start of one node: the runtime and the links for its core. The links keep the rules of io::UdpLinks on
/// back-pressure, time-outs, redialling, and two processes under one key.
class VirtualNode final : public VirtualProcess, public wire::Links, public adversary::Underlay {
 public:
  VirtualNode(VirtualMesh& mesh, NodeId id, double clock_rate);

  [[nodiscard]] NodeId id() const { return id_; }
  /// Begins to dial.
  void start(wire::LinkListener& listener);
  /// Its core is never called again, and may then be destroyed. A silent death closes no connection.
  void kill(bool silently = false);
  void resume();

  bool writable(NodeId neighbour) override;
  void send(NodeId neighbour, wire::Frame frame) override;
  void close(NodeId neighbour, std::string_view reason) override;
  void set_reading(NodeId neighbour, bool is_on) override { stall_reading(neighbour, !is_on); }
  [[nodiscard]] wire::LinkMeasures measures(NodeId neighbour) const override;

  void stall_reading(NodeId neighbour, bool stalled) override;
  void stall_writing(NodeId neighbour, bool stalled) override;
  void note_unplanned(NodeId /*neighbour*/, size_t bytes) override { unplanned_bytes += bytes; }

  uint64_t sent_bytes = 0;
  uint64_t unplanned_bytes = 0;

 private:
  friend class VirtualMesh;
  class Socket;
  class StreamSocket;
  class PacketSocket;
  struct Neighbour {
    std::shared_ptr<io::LinkAccount> account;
    std::shared_ptr<Socket> socket;
    bool announced_up = false;
    bool reading_stalled = false;
    bool writing_stalled = false;
    bool superseded = false;
    bool dialling = false;
    bool dials_unanswered = false;
    uint32_t failures = 0;
  };

  void redial(NodeId neighbour);
  void connect(VirtualNode& peer);
  std::array<std::shared_ptr<Socket>, 2> packet_sockets(VirtualNode& peer);
  bool admits(VirtualNode& peer);
  void drop_socket(NodeId neighbour);
  void announce_loss(NodeId neighbour, wire::LinkLoss loss);
  void hear_superseded(NodeId neighbour);
  void wake(NodeId neighbour);

  VirtualMesh& mesh_;
  WallTime started_;
  NodeId id_;
  wire::LinkListener* listener_ = nullptr;
  std::map<NodeId, Neighbour> neighbours_;
};

/// A network in memory, with the map's latencies and link capacities.
class VirtualMesh {
 public:
  /// Makes a key for every node. With `packets`, each link is the real one's core over such packets, and not ideal.
  explicit VirtualMesh(network::Network network, uint64_t seed = 1, std::optional<PacketFaults> packets = {});
  ~VirtualMesh();

  [[nodiscard]] const network::MapPtr& map() const { return map_; }
  [[nodiscard]] const network::Network& network() const { return map_->network; }
  [[nodiscard]] const network::Credentials& credentials(NodeId id) const { return credentials_[index(id)]; }

  [[nodiscard]] bool has_packets() const { return packets_.has_value(); }

  /// For processes that start from now on. The new map has the same nodes and neighbours.
  void change_map(const std::function<void(network::Map&)>& change);
  void set_keys(NodeId id, std::vector<crypto::Identity> keys) { credentials_[index(id)].keys = std::move(keys); }

  /// A new process for the node. Any older one lives on as its clone. It lasts as long as the mesh.
  VirtualNode& spawn(NodeId id, double clock_rate = 1);

  /// Silent loss from `from` to `to`. What was sent arrives after all if the connection outlasts the cut.
  void cut(NodeId from, NodeId to, bool is_cut = true);
  /// Breaks the connection, as a corrupted byte does. What was in flight is lost.
  void reset(NodeId a, NodeId b);
  /// The same, and every later dial is refused, as by a firewall.
  void reject(NodeId a, NodeId b);
  /// Each frame from `from` to `to` takes up to this much longer.
  void set_jitter(NodeId from, NodeId to, Duration most) { jitter_[{from, to}] = most; }
  /// The link from `from` to `to` carries only this share of what the map says.
  void set_width(NodeId from, NodeId to, double share) { widths_[{from, to}] = share; }

  VirtualTime time;
  /// Of the processes that start from now on.
  Duration wall_offset{};
  /// Sees every frame that a link takes.
  std::function<void(const VirtualNode& from, NodeId to, const wire::Frame& frame)> on_send;
  /// Sees every frame just before the node at the other end does.
  std::function<void(NodeId from, const Buffer& frame)> on_arrival;

 private:
  friend class VirtualNode;
  [[nodiscard]] bool is_cut(NodeId from, NodeId to) const { return cuts_.contains({from, to}); }

  std::optional<PacketFaults> packets_;
  network::MapPtr map_;
  std::vector<network::Credentials> credentials_;
  std::vector<std::vector<std::unique_ptr<VirtualNode>>> processes_;  ///< By node, oldest first.
  std::set<std::pair<NodeId, NodeId>> cuts_;
  std::set<std::pair<NodeId, NodeId>> rejected_;
  std::map<std::pair<NodeId, NodeId>, Duration> jitter_;
  std::map<std::pair<NodeId, NodeId>, double> widths_;
};

}  // namespace relaymesh::testing
