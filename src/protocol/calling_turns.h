#pragma once

#include "protocol/hop/context.h"

namespace relaymesh::protocol {

/// When a gateway that has just started first speaks to each peer. Sessions with batches go at once, and the others
/// take turns, so that a whole mesh can start together. Of each kind the busiest go first. The calls slow down while
/// the answers wait to be read. Otherwise a hub that is short of a processor falls seconds behind, its peers take that
/// for failures, and their tests keep it there.
class CallingTurns {
 public:
  CallingTurns(NodeContext& context, const wire::Links& links) : context_(context), links_(links) {}

  /// How long after its start the session's turn is. `own_end` is the end of the session that the gateway is.
  Duration turn_of(NodeId peer, NodeId network::Session::*own_end);
  /// How long a session with batches waits in place of that turn. It is only enough to keep their order.
  static Duration short_turn(Duration turn) { return turn / 1000; }
  /// Whether a call that is due may go now. If not, sets `again` for the next chance. A call for batches gives its
  /// `turn`. The others keep their order.
  bool admits(Timer& again, std::optional<Duration> turn = std::nullopt);

 private:
  [[nodiscard]] bool is_behind() const;
  void on_tick();

  NodeContext& context_;
  const wire::Links& links_;
  int64_t calls_in_a_tick_ = 1;
  int64_t calls_ = 0;
  bool was_behind_ = false;
  Instant ticks_at_;
  /// Only this makes room, so a loop that is late makes none for the time that it has lost.
  Timer timer_{context_.runtime, [this] { on_tick(); }};
};

}  // namespace relaymesh::protocol
