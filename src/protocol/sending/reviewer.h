#pragma once

#include "protocol/lookout.h"
#include "protocol/sending/sender.h"

namespace relaymesh::protocol {

/// Takes each change of the mesh's health to the sessions whose routes it closes, and to those that already fall short.
/// The rest learn of new prices when they next send. It tells the tester which links the sessions need.
class Reviewer {
 public:
  Reviewer(Services& services, Lookout& lookout, const Senders& senders);

  void on_health_changed();
  /// Links are numbered afresh in each map.
  void on_new_map() { closed_ = {}; }
  /// Reviews these sessions now, whatever has changed.
  void review(std::span<const NodeId> peers);

 private:
  void take_in_health();
  /// It fails tests, but its ends see nothing wrong, as when answers are late or an attacker is passing through.
  [[nodiscard]] bool may_be_brief(LinkEnds link) const;
  /// A closure has touched the session's routes.
  void concern(NodeId peer, bool can_wait);
  void review_due(bool only_busy);
  void tell_tester();

  Services& services_;
  NodeContext& context_;
  Lookout& lookout_;
  const Senders& senders_;
  /// As the sessions were last told.
  planner::Conditions closed_;
  /// A busy session stays until the idle ones' turn, since its control routes may have had to wait.
  Concerns::Nodes due_;
  /// Idle sessions that wait for `leisure_timer_` instead. A brief closure is over by then, and costs them no search.
  Concerns::Nodes at_leisure_;
  Instant learned_;
  Instant rests_until_;
  Timer busy_timer_;
  Timer idle_timer_;
  Timer leisure_timer_;
};

}  // namespace relaymesh::protocol
