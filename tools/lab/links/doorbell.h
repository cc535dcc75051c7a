#pragma once

#include "base/node_table.h"
#include "io/event_loop.h"
#include "lab/board.h"
#include "lab/links/line.h"

namespace relaymesh::lab {

/// Saves a node from waking twice for a datagram: once when loopback delivers it, and again when its link would have.
/// The node does not watch that link's socket. The relay at its other end sets the node's timer for when the datagram
/// is due, which wakes no one. What arrives, and when, is the same either way.
class Doorbell {
 public:
  /// Reads a socket. Returns false if that has gone.
  using Read = std::function<bool()>;

  /// `timers` has one for each slot, and need not outlive this call. The node is not a member of a group.
  Doorbell(io::EventLoop& loop, const Board& board, const network::Network& network, NodeId self,
           std::span<const Descriptor> timers);

  /// Whether the neighbour rings for all that it sends. If so, `read` is called when any of that is due.
  bool listen(NodeId neighbour, size_t buffer_bytes, Read read);
  /// This node has just handed the bytes to the kernel. They enter the link no sooner than `departure`.
  void ring(NodeId neighbour, size_t bytes, Instant departure);

 private:
  struct Outgoing {
    LinkSlot& link;
    NodeSlot& node;
    Descriptor timer;
    Duration lead;
    /// With none of the mishaps, which the receiver draws, and which can only delay a datagram.
    Line line{{.latency_ms = link.real.latency_ms, .capacity_mbps = link.real.capacity_mbps, .mtu = UINT32_MAX}};
  };
  struct Incoming {
    NodeId neighbour;
    LinkSlot* link;
    std::vector<Read> reads;
  };

  void on_bell();

  io::EventLoop& loop_;
  const Board& board_;
  NodeSlot& self_;
  NodeTable<Outgoing> outgoing_;
  std::vector<Incoming> incoming_;
  Descriptor timer_;
  io::Watch watch_;
};

}  // namespace relaymesh::lab
