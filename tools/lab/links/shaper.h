#pragma once

#include <map>
#include <mutex>

#include "adversary/bad_relay.h"
#include "base/node_table.h"
#include "lab/board.h"
#include "lab/links/bad_link.h"
#include "lab/links/doorbell.h"
#include "lab/links/line.h"

namespace relaymesh::lab {

/// What a carrier would count for a datagram of this size, had it gone in packets of at most 1,500 bytes.
size_t bytes_on_the_wire(size_t datagram_bytes);
bool is_perfect(const RealLink& link);
/// The most by which the node gets a datagram early.
Duration lead_of(const Board& board, const network::Network& network, NodeId node);
/// When a node with that lead is woken for what is due then.
Instant tick_for(Instant due, Duration lead);

/// One node's share of the emulated network. What the node sends is metered, meets the faults and the node's own
/// capacity, and goes through the kernel. The receiving node plays the link, from the kernel's timestamp on, so a
/// process that waits for a processor does not look like a queue, and a node that dies recalls nothing.
///
/// Wake-ups are most of a lab's CPU. So a relay gets datagrams a little early where that saves one, and its next link
/// makes up the time. A site never does, so no route is quicker than the map says.
class Shaper final : public io::DatagramShaper, public adversary::Underlay {
 public:
  /// The network is the one that the lab was started with. A node that is no neighbour in it is left as it is.
  /// A bank's member has a slot of its own.
  Shaper(Runtime& runtime, const Board& board, const network::Network& network, NodeId self,
         std::optional<NodeId> slot = {}, Doorbell* doorbell = nullptr);

  void send(NodeId neighbour, const io::Datagrams& datagrams, const Deliver& deliver) override;
  void receive(NodeId neighbour, const io::Arrival& arrival, const Accept& accept) override;
  Instant rest(NodeId neighbour, Instant until) override;
  bool calls_to_read(NodeId neighbour, size_t buffer_bytes, Read read) override;
  [[nodiscard]] std::unique_ptr<io::DatagramShaper> for_thread(Runtime& thread) override;
  [[nodiscard]] size_t mtu(NodeId neighbour) const override;

  /// The meters for what this node sends to the neighbour, if any.
  LinkSlot* meters(NodeId neighbour);
  /// Whether `note_unplanned` was called since the last call.
  bool take_unplanned() { return std::exchange(unplanned_, false); }

  void stall_reading(NodeId neighbour, bool stalled) override;
  void stall_writing(NodeId neighbour, bool stalled) override;
  void note_unplanned(NodeId neighbour, size_t bytes) override;

 private:
  struct Path {
    NodeId id;
    const NodeSlot& neighbour;
    LinkSlot& outgoing;
    const LinkSlot& incoming;
    Line line_in;
    BadLink bad_link;
    bool reading_stalled = false;
    bool writing_stalled = false;
    Instant held_until;
    Instant rests_until;
    bool streams = false;  ///< The sender has said that it has a backlog.
  };
  /// The node's own capacity, which its threads share.
  struct Uplink {
    explicit Uplink(double mbps) : line({.capacity_mbps = mbps, .mtu = UINT32_MAX}) {}
    std::optional<Instant> carry(Instant now, size_t ip_bytes, Random& random);

    std::mutex mutex;
    Line line;
  };
  struct Held {
    Task task;
    const Path* arrives_by;
  };

  Shaper(Runtime& thread, const Shaper& original);

  [[nodiscard]] std::optional<adversary::Misbehaviour> tampering(const Path& path) const;
  void tamper(Path& path, adversary::Misbehaviour misbehaviour, Buffer datagram, const Deliver& deliver);
  void leave(const Path& path, const io::Datagrams& datagrams, const Deliver& deliver);
  /// Every datagram reaches the kernel through here.
  void emit(const Path& path, const io::Datagrams& datagrams, const Deliver& deliver);
  void arrive(Path& path, const io::Arrival& arrival, const Accept& accept);
  void hold(Instant until, Task task, const Path* arrives_by = nullptr);
  static Instant needed_at(const std::pair<const Instant, Held>& entry);
  void release();
  void set_timer();
  void on_timer();

  Runtime& runtime_;
  NodeSlot& self_;
  Doorbell* doorbell_;
  /// A relay misbehaves above the link's security. A site does so beneath it.
  bool is_site_;
  Duration lead_;
  /// The latest time for which it has been handed something.
  Instant ahead_until_;
  std::shared_ptr<Uplink> uplink_;
  NodeTable<Path> paths_;
  std::multimap<Instant, Held> held_;
  Timer timer_{runtime_, [this] { on_timer(); }};
  bool unplanned_ = false;
};

}  // namespace relaymesh::lab
