#pragma once

#include <atomic>
#include <deque>
#include <map>

#include "base/token_bucket.h"
#include "protocol/hop/room.h"
#include "protocol/hop/tally.h"
#include "wire/trace.h"

namespace relaymesh::protocol {

/// The memory that a frame takes while it waits.
inline size_t footprint(const wire::Frame& frame) { return std::max<size_t>(frame.size(), 256); }

/// What became of one symbols frame. The queue keeps it current, perhaps on another thread.
struct Delivery {
  explicit Delivery(wire::Output state, uint64_t connection = 0) : state(state), connection(connection) {}

  std::atomic<wire::Output> state;
  uint64_t connection;
  std::atomic<bool> waited = false;
};

/// What a worker's frame carries to the switch, where it waits.
struct Label : Delivery {
  Label(uint64_t connection, const Flow& flow) : Delivery(wire::Output::kQueued, connection), flow(flow) {}

  Flow flow;  ///< Of a control frame, only its owner.
};

/// What waits for one connection. Control frames go first, within a ration for each bank, and sessions share the rest
/// by their declared rates. Symbols wait for as long as the connection lasts, unless their bank exceeds its `Room`.
class LinkQueue {
 public:
  struct Connection {
    NodeId neighbour{};
    wire::Member member = 0;
    uint64_t number = 0;
    double link_mbps = 0;
    bool is_switched = false;  ///< Frames then wait in the switch, and not here.
  };

  LinkQueue(Runtime& runtime, wire::Links& links, Tally& tally, Connection connection);
  LinkQueue(const LinkQueue&) = delete;
  LinkQueue& operator=(const LinkQueue&) = delete;
  ~LinkQueue();

  void send_control(wire::Frame frame, Ends owner);
  std::shared_ptr<const Delivery> send_symbols(const Flow& flow, wire::Frame frame);
  /// Writes all that the connection will take.
  void flush();

  /// The connection has gone down.
  void note_unsent() const;

  [[nodiscard]] uint64_t connection() const { return connection_.number; }
  /// Of symbols, and the plans that wait among them.
  [[nodiscard]] size_t bytes() const { return bytes_; }
  /// When symbols last left.
  [[nodiscard]] Instant served() const { return served_; }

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
  };
  using Flows = std::map<Ends, FlowQueue>;
  struct ControlQueue {
    std::deque<wire::Frame> frames;
    size_t bytes = 0;
  };

  [[nodiscard]] bool is_empty() const { return control_.frames.empty() && excess_.frames.empty() && flows_.empty(); }
  bool writable();
  std::shared_ptr<const Delivery> hand_on(const Flow& flow, wire::Frame frame);
  void enqueue(const Flow& flow, wire::Frame frame, std::shared_ptr<Delivery> delivery);
  void write(wire::Frame frame);
  size_t write_control(ControlQueue& control);
  void write_symbols();
  Waiting take(Flows::iterator flow);
  /// Drops the oldest frame of the bank's session that is furthest over its own room.
  void shed(NodeId bank);

  Runtime& runtime_;
  wire::Links& links_;
  Tally& tally_;
  Connection connection_;
  LinkCounters& counters_;
  std::shared_ptr<const Delivery> at_once_;  ///< For every frame that does not wait.
  ControlQueue control_;
  Buckets<NodeId, SplitBudget> rations_;  ///< Of `control_`, by origin.
  /// Control frames beyond their ration, other than plans. They get a small share of a busy link.
  ControlQueue excess_;
  double excess_credit_ = 0;
  Flows flows_;  ///< None is empty.
  /// Where each flow's last sent frame ended in virtual time. It outlasts the frame, or a flow that queues one at a
  /// time would always go first.
  std::map<Ends, double> finishes_;
  size_t bytes_ = 0;
  size_t plan_bytes_ = 0;  ///< Of those.
  Room room_;
  double virtual_time_ = 0;
  Instant served_;
};

}  // namespace relaymesh::protocol
