#pragma once

#include "base/token_bucket.h"
#include "protocol/back_off.h"
#include "protocol/blame/auditor.h"
#include "protocol/blame/outlook.h"
#include "protocol/planning_turns.h"

namespace relaymesh::protocol {

/// Tests failing links until they work again, and tries their ends by other links to tell a bad relay from a bad
/// link. A knock is a trace alone, and can show that a link is still out. Only a probe can show that it works: a real
/// generation on a real plan, which no relay can tell from a session's.
///
/// Only so many tests are out at once, so a mesh that answers slowly is tested slowly.
class Tester {
 public:
  Tester(NodeContext& context, Outlook& outlook, Auditor& auditor, PlanningTurns& turns);

  /// Called when a link that had failed a test passes one.
  Task on_repair = [] {};

  /// Tests may cost about a hundredth of what the sessions declare.
  void on_new_map();
  /// The link has failed a test, or an audit on the way to `peer`.
  void on_failure(LinkEnds link, NodeId peer);
  /// Health may have a new guess at a carrier or a region.
  void on_health_changed() { sample_timer_.set_by(std::max(context_.now(), next_sample_)); }
  /// Tests it soon, if it is failing.
  void hurry(LinkEnds link);
  struct Want {
    NodeId peer{};
    bool is_in_reach = false;
    bool is_settled = false;  ///< Every session that wants it is refused already, and only waits for a repair.

    /// Another session wants it too.
    void merge(const Want& other) {
      *this = {other.is_in_reach && !is_in_reach ? other.peer : peer, is_in_reach || other.is_in_reach,
               is_settled && other.is_settled};
    }
  };
  /// The links that sessions fall short for, each with one such peer. Those within reach are tested first, often, and
  /// at the same moments, whatever their ends report. Settled ones take turns, a few in each round.
  void set_wanted(std::map<LinkEnds, Want> wanted, bool is_urgent);

 private:
  struct Test {
    NodeId peer{};
    Instant due;
    Instant last_sent;
    bool probes = false;
    bool explores = false;     ///< It goes even if the link is not failing.
    bool was_failing = false;  ///< When it was sent.
  };

  void on_timer();
  /// Probes some relays of each such guess. One that works refutes it, and those that fail bear it out.
  void sample();
  /// Probes are dear, and a dead relay has many links. So one relay must not be able to draw tests in every round.
  [[nodiscard]] bool was_tested_lately(LinkEnds link) const;
  [[nodiscard]] bool takes_a_probe(LinkEnds link, const Test& test) const;
  [[nodiscard]] bool is_needed(LinkEnds link) const;
  void choose_wanted();
  void begin_round();
  void schedule(LinkEnds link, const Test& test);
  void schedule_retest(LinkEnds link, NodeId peer);
  /// Unless that end has just been tried, or enough is known.
  void try_other_links(NodeId end, LinkEnds link, NodeId peer);
  /// Tries up to `count` links that meet the relay from the same side as `link` does.
  void explore(NodeId relay, LinkEnds link, NodeId peer, size_t count);
  /// Changes `peer` if only another session's policy allows a way to the link that works.
  std::optional<planner::Route> route_for(LinkEnds link, NodeId& peer);
  void send(LinkEnds link, bool can_wait);
  void launch(LinkEnds link, planner::Route route, Test test);
  void on_result(LinkEnds link, const Test& test, const std::optional<Verdict>& verdict);
  [[nodiscard]] bool fails_tests(LinkEnds link) const;
  [[nodiscard]] bool is_closed(NodeId relay) const { return health_.conditions().closed_relays.contains(relay); }

  NodeContext& context_;
  Outlook& outlook_;
  const Health& health_;
  Auditor& auditor_;
  PlanningTurns& turns_;
  std::map<LinkEnds, Test> tests_;  ///< That are yet to be sent.
  std::map<LinkEnds, Want> all_wanted_;
  std::map<LinkEnds, Want> wanted_;  ///< Without the settled ones that await their turn.
  LinkEnds turn_after_{};
  LinkEnds turn_ends_at_{};
  std::map<NodeId, BackOff> explored_;
  size_t outstanding_ = 0;
  TokenBucket budget_;      ///< For links that no session falls short for.
  bool is_urgent_ = false;  ///< Some session holds or refuses batches, or is about to.
  Instant last_round_;
  Instant next_round_;
  Instant rests_until_;
  /// Failing links that have answered a knock. One that answers only now and then would seldom answer the probe too.
  std::set<LinkEnds> answered_;
  Timer timer_;
  Instant next_sample_;
  std::map<const NodeId*, BackOff> sampled_;  ///< By the guess's relays.
  Timer sample_timer_;
};

}  // namespace relaymesh::protocol
