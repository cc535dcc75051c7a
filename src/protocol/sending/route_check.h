#pragma once

#include "protocol/planning_turns.h"
#include "protocol/pulse.h"
#include "protocol/sending/outbound.h"
#include "protocol/sending/stops.h"

namespace relaymesh::protocol {

/// Renews a session's lease by rounds of traces. A round leaves on z+1 disjoint routes at once, and passes when z+1
/// answer. On a map so thin that z failures leave fewer, it passes on those that are left, if z relays or carriers
/// explain where its own traces stopped. It finds that out by *brisk* traces, which take about one round trip.
///
/// Once there is any sign of a failure, the traces follow probes, and a route answers only if it has carried its probe.
///
/// Blame only suggests which routes and links to try. No round passes on a report or a guess, or for taking too long.
/// Every search waits for its turn, and a round has not failed while one waits.
class RouteCheck {
 public:
  /// `review_routes` brings the routes and the standing up to date.
  RouteCheck(Outbound& session, PlanningTurns& turns, Task review_routes);

  void on_new_map();

  /// Batches need the lease. If it is near its end, rounds follow each other until one passes or nothing asks again.
  void renew();
  /// One round that no batch waits for.
  void trace();
  /// Whether the lease ends by then, and no round has left lately.
  [[nodiscard]] bool lapses_by(Instant when) const;
  /// When a round last began for batches.
  [[nodiscard]] Instant began() const { return began_; }

  Task on_passed = [] {};
  /// Called when a round for batches has ended with no answer at all.
  Task on_unanswered = [] {};

 private:
  using Routes = std::vector<wire::Route>;

  enum class Arrival : uint8_t { kInTime, kBrisk, kLate };

  struct Round {
    Instant sent;
    Routes first_choice;
    /// Where each two routes share a carrier, it takes all those of a plan to survive any z.
    bool needs_them_all = false;
    std::vector<Routes> disjoint_sets;
    std::set<wire::Route> traced;
    std::set<wire::Route> traced_briskly;
    std::set<wire::Route> answered;  ///< By the peer.
    Stops stops;
    Instant last_answer;
    size_t traces_out = 0;
    size_t brisk_traces_out = 0;  ///< Of those.
    bool is_short = false;        ///< A route has failed, or is late.
    bool meets_failures = false;  ///< Or is expected to.
    bool probes = false;
    bool is_late = false;  ///< On some link that has answered.
    bool has_asked_blame = false;
    bool has_passed = false;
    bool has_failed = false;  ///< The next is due. Late answers may still pass it.

    [[nodiscard]] bool has_all(const Routes& routes) const;
    /// Of routes that are known to be disjoint.
    [[nodiscard]] size_t most_answered() const;
  };

  [[nodiscard]] const network::Session& terms() const { return session_.book->session(); }
  /// How long a round's first routes may take, in a mesh that lags so.
  [[nodiscard]] Duration patience(Duration lag) const;
  /// A round that left during a lag waits seconds for its spares and its timeouts. Once that lag has halved, the next
  /// round does not wait for it. Its answers still count.
  void leave_stale_round();
  void on_timer();
  void begin_round();
  Auditor::Listener listener(Arrival arrival);
  /// These three add to the newest round.
  void launch(Routes routes);
  void launch_disjoint(const Routes& routes);
  void launch_briskly(const Routes& routes);
  /// Runs the search now or when that timer next fires, and then sees whether the round is over.
  void in_turn(Timer& timer, void (RouteCheck::*search)());
  void try_spares();
  void go_round_failures();
  /// Adds up to 2z+1 disjoint routes, off these links if z+1 are. Wherever z attackers have moved, they cannot stop z+1
  /// of so many.
  void widen(const planner::Conditions& avoided);
  /// Whether z failures can leave fewer than z+1 routes.
  bool map_is_thin();
  /// Passes the newest round if its stops explain the routes that it lacks, or else tries the routes that they leave.
  void weigh_stops();
  void weigh_stops_soon();
  /// One culprit may explain what seems to take several, by links that no set of disjoint routes can reach.
  Routes routes_to_blamed_links(const planner::Conditions& tried);
  void on_result(Round& round, const wire::Route& route, std::span<const Verdict> verdicts, Arrival arrival);
  void pass(Round& round);
  void fail_if_over();
  void try_again();
  void stop_renewing();

  Outbound& session_;
  const Health& health_;
  PlanningTurns& turns_;
  Task review_routes_;
  Instant wanted_until_;
  Instant began_;
  Instant renewing_since_;
  bool is_renewing_ = false;  ///< A round for batches is out, or its timer is set.
  bool was_prompt_ = false;   ///< The last round to pass, which was of traces alone and left the lease troubled.
  uint32_t failures_ = 0;     ///< Of such rounds, in a row.
  Duration lag_allowed_{};    ///< The mesh's lag when the awaited round left. Zero if none is awaited.
  Duration lateness_{};       ///< Of the first answer to the newest round that has had one.
  bool awaits_review_ = false;
  std::optional<bool> map_is_thin_;
  Routes stopped_;  ///< Those whose stops explained the last round. The next tries them all at once.
  std::shared_ptr<Round> newest_;
  Pulse pulse_;  ///< Runs while it is renewing.
  Timer timer_;
  Timer spares_timer_;
  Timer detour_timer_;
  Timer stops_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
