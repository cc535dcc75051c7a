#pragma once

#include <map>

#include <memory>
#include <string>

#include "base/result.h"
#include "io/event_loop.h"
#include "link/datagrams.h"
#include "network/map.h"
#include "wire/link.h"

namespace relaymesh::io {

/// Asked once, when the links start. It may be empty, or give null.
using ShaperSource = std::function<DatagramShaper*()>;

/// Members' signatures that a group holds a key. No lone process gets a link under such a key, even while the group is
/// down, since its store lacks the group's batches.
struct GroupProofs {
  std::map<crypto::PublicKey, crypto::Signature> by_key;
  Task on_added;

  [[nodiscard]] std::optional<crypto::Signature> find(const crypto::PublicKey& key) const {
    const auto found = by_key.find(key);
    return found != by_key.end() ? std::optional(found->second) : std::nullopt;
  }
};

struct LinkOptions {
  /// `host:port` to listen on. If empty, the node's address in the map.
  std::string listen;
  ShaperSource shaper;
  /// Threads that take busy links off a loop that is overworked. With none the loop does it all, which takes least CPU.
  size_t threads = 0;
  /// Whether the kernel cuts up and joins datagrams: GSO and GRO.
  bool offload = true;
  /// Which of its bank's machines this is, if there are several. A member only dials.
  wire::Member member = 0;
  std::shared_ptr<GroupProofs> group_proofs = std::make_shared<GroupProofs>();
  /// For tests: a link goes to a thread however little it and the loop have to do, which only costs wake-ups.
  bool lends_idle_links = false;
};

/// One neighbour, as measured and as the map has it.
struct LinkReport {
  NodeId neighbour{};
  wire::LinkMeasures measures;
  Duration map_round_trip{};
  double map_mbps = 0;
  /// The largest IP packet that the link sends. Zero while it is down.
  size_t mtu = 0;
  /// Datagrams that this host dropped, because a socket's buffer or the interface's queue was full.
  uint64_t own_drops = 0;
  /// Datagrams from the neighbour's address whose tag was wrong.
  uint64_t false_datagrams = 0;
  bool is_on_thread = false;
  /// Why it is down, if that is known.
  std::string trouble;

  [[nodiscard]] bool slower_than_map() const {
    return measures.round_trip && *measures.round_trip > map_round_trip * 5 / 4 + 5ms;
  }
  [[nodiscard]] bool narrower_than_map() const { return measures.mbps && *measures.mbps < 0.75 * map_mbps; }
};

/// Totals since the start.
struct LinkStatistics {
  uint64_t neighbours = 0;  ///< Now.
  uint64_t up = 0;          ///< Now, and not silent for 10 s.
  uint64_t answering = 0;   ///< Up, and not silent.
  uint64_t connections = 0;
  uint64_t failed_handshakes = 0;
  uint64_t malformed_frames = 0;
  /// What the kernel grants each socket, and whether that is less than the links asked for.
  size_t receive_buffer_bytes = 0;
  size_t send_buffer_bytes = 0;
  bool small_buffers = false;
  /// No neighbour has answered for a while, not even by ICMP.
  bool udp_blocked = false;
  std::vector<LinkReport> links;
  std::vector<NodeId> silent;  ///< The neighbours that are not `answering`.
};

/// One paced, reliable and mutually authenticated flow of UDP datagrams to each neighbour in the map. All calls, in and
/// out, are on the loop's thread.
class UdpLinks : public wire::Links {
 public:
  static Result<std::unique_ptr<UdpLinks>> listen(EventLoop& loop, LinkOptions options, network::MapPtr map,
                                                  network::Credentials credentials);

  /// Starts to dial and accept. The listener is not called once this object's destruction has begun.
  virtual void start(wire::LinkListener& listener) = 0;
  /// Give the core a new map first. Links that the new map does not touch stay up.
  virtual void set_map(network::MapPtr map, network::Credentials credentials) = 0;
  [[nodiscard]] virtual bool any_up() const = 0;
  [[nodiscard]] virtual LinkStatistics statistics() const = 0;
};

}  // namespace relaymesh::io
