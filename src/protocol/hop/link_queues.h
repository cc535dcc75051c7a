#pragma once

#include <deque>
#include <map>

#include "base/runtime.h"
#include "protocol/hop/tally.h"
#include "wire/trace.h"

namespace relaymesh::protocol {

/// A session, as a queue sees it.
struct Flow {
  NodeId from{};
  NodeId to{};
  double weight = 1;  ///< Its share of a busy link is in proportion to this.
  double link_mbps = 0;
};

/// What became of one symbols frame. The queue keeps it current.
struct Delivery {
  wire::Output state = wire::Output::kQueued;
  uint64_t connection = 0;
  bool waited = false;
};

/// The bounded queues in front of a node's links. Control frames go first. Sessions share the rest by reserved
/// rate, and a neighbour that stops reading loses only its own queue.
class LinkQueues {
 public:
  LinkQueues(Runtime& runtime, wire::Links& links, Tally& tally);

  void send_control(NodeId neighbour, wire::Frame frame);
  std::shared_ptr<const Delivery> send_symbols(NodeId neighbour, const Flow& flow, wire::Frame frame);

  /// Whether a deep queue waits for this neighbour, which is still reading.
  [[nodiscard]] bool is_backed_up(NodeId neighbour) const;
  /// Differs for each connection, and is zero while the link is down.
  [[nodiscard]] uint64_t connection(NodeId neighbour) const;

  void on_link_up(NodeId neighbour);
  void on_link_down(NodeId neighbour);
  void on_writable(NodeId neighbour);

 private:
  struct Waiting {
    wire::Frame frame;
    Instant since;
    double cost = 0;  ///< In the link's virtual time.
    std::shared_ptr<Delivery> delivery;
  };
  struct FlowQueue {
    std::deque<Waiting> frames;
    double start = 0;  ///< Of the first frame. Only a frame that is sent moves it, so one that is shed costs nothing.
    size_t bytes = 0;
  };
  using Ends = std::pair<NodeId, NodeId>;
  using Flows = std::map<Ends, FlowQueue>;
  struct Queue {
    uint64_t connection = 0;
    std::deque<wire::Frame> control;
    size_t control_bytes = 0;
    Flows flows;  ///< None is empty.
    /// Where each flow's last sent frame ended in virtual time. It outlasts the frame, or a flow that queues one at a
    /// time would always go first.
    std::map<Ends, double> finishes;
    size_t bytes = 0;
    double virtual_time = 0;
    Instant served;
  };

  void write(NodeId neighbour, wire::Frame frame);
  Waiting take(NodeId neighbour, Queue& queue, Flows::iterator flow);
  void shed(NodeId neighbour, Queue& queue, Flows::iterator flow);
  void check_stale_by(Instant when);
  void shed_stale();

  Runtime& runtime_;
  wire::Links& links_;
  Tally& tally_;
  NodeTable<Queue> queues_;  ///< Of the links that are up.
  uint64_t connections_ = 0;
  Instant stale_check_due_;
  Timer stale_timer_;
};

}  // namespace relaymesh::protocol
