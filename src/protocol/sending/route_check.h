#pragma once

#include "protocol/pulse.h"
#include "protocol/sending/outbound.h"

namespace relaymesh::protocol {

/// Renews a session's lease by rounds of traces. A round leaves on z+1 disjoint routes at once, and passes when z+1
/// answer. On a map so thin that z failures have left fewer, it passes when all that are left answer.
///
/// Blame suggests the routes. But a relay can pass blame's tests and stop every round, so the rounds also remember
/// where they have failed. No round passes for having taken too long.
class RouteCheck {
 public:
  /// `review_routes` brings the routes and the standing up to date.
  RouteCheck(Outbound& session, Task review_routes);

  /// Batches need the lease. If it is near its end, rounds follow each other until one passes or nothing asks again.
  void renew();
  /// One round that no batch waits for.
  void trace() { begin_round(); }
  /// Whether the lease ends by then, and no round has left lately.
  [[nodiscard]] bool lapses_by(Instant when) const;
  /// When a round last began for batches.
  [[nodiscard]] Instant began() const { return began_; }

  Task on_passed = [] {};
  /// Called when a round for batches has ended with no answer at all.
  Task on_unanswered = [] {};

 private:
  struct Round {
    Instant sent;
    size_t traces_out = 0;
    size_t most_answered = 0;  ///< Of any one set's routes.
    LinkSet failed_links;
    bool has_passed = false;
  };
  /// Some of a round's routes, which can make it pass by themselves.
  struct RouteSet {
    std::shared_ptr<Round> round;
    size_t needed = 0;
    std::vector<wire::Route> answered;
    std::vector<wire::Route> unanswered;
    bool are_the_plans = false;  ///< Those need not be disjoint, so no spare can stand in for one.
    /// Two droppers can pass for one bad relay or link behind them. So after a failed round, other routes are awaited.
    bool rests_on_a_new_guess = false;
  };

  [[nodiscard]] const network::Session& terms() const { return session_.book->session(); }
  void on_timer();
  void begin_round();
  [[nodiscard]] RouteSet first_choice() const;
  void launch(const std::shared_ptr<RouteSet>& set);
  void try_spares();
  /// Adds up to 2z+1 disjoint routes to the newest round, off these links if z+1 are. Wherever z attackers have moved,
  /// they cannot stop z+1 of so many.
  void widen(const LinkSet& avoided);
  void on_result(RouteSet& set, const wire::Route& route, std::span<const Verdict> verdicts, bool is_late);
  [[nodiscard]] bool bears_out_guess(const RouteSet& set) const;
  /// Adds an ended round's failures to the earlier ones. Returns whether z relays explain them all, and every route
  /// that they leave has answered.
  bool explain_failures(const Round& round);
  [[nodiscard]] planner::Conditions closures_of(const LinkSet& links) const;
  void pass(Round& round);
  void try_again();
  void stop_renewing();

  Outbound& session_;
  Task review_routes_;
  Instant wanted_until_;
  Instant began_;
  Instant renewing_since_;
  bool is_renewing_ = false;  ///< A round for batches is out, or its timer is set.
  uint32_t failures_ = 0;     ///< Of such rounds, in a row.
  LinkSet failed_links_;      ///< Since a round last had all the answers that it asked for.
  std::shared_ptr<RouteSet> newest_;
  Pulse pulse_;  ///< Runs while it is renewing.
  Timer timer_;
  Timer spares_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
