#pragma once

#include "planner/priced_graph.h"
#include "protocol/blame/health.h"

namespace relaymesh::protocol {

/// How failures break a session's cut condition.
struct Shortfall {
  /// Those that the break needs, and no others.
  planner::Conditions failures;
  /// Whether it takes more than z relays, or carriers, to explain them.
  bool exceeds_surplus = false;
  /// How many disjoint routes are left, if the cut condition is broken.
  size_t routes_left = 0;
  /// No fewer relays, or carriers, than that can break all of these.
  std::vector<planner::Route> routes;
};

/// For a session whose map meets the cut condition.
Shortfall find_shortfall(const planner::PricedGraph& whole, const network::Session& session,
                         const planner::Conditions& failures);

/// The same of the failures that are within reach. If those break nothing yet, it is what they would break if the
/// relays at their ends had failed on all their links. So it gives the links that are worth trying.
Shortfall likely_shortfall(const planner::PricedGraph& whole, const network::Session& session,
                           const planner::Conditions& failures);

planner::Conditions closures_of(const network::Network& network, const Findings& findings);

/// Where a session stands with the mesh.
struct Standing {
  SessionState state = SessionState::kProtected;  ///< Never `kPeerDown`.
  bool holds_batches = false;
  planner::Conditions to_restore;
  /// Other links that seem to fail, without whose tests those of `to_restore` would prove nothing.
  std::set<LinkId> to_bear_out;
  /// Since when more than z failures have seemed to break the cut, on any evidence.
  std::optional<Instant> exceeded_since;
  /// Since when the gateway's own tests have agreed, without the links into a peer that is down.
  std::optional<Instant> in_doubt_since;
  /// The doubt has not rested on silences alone that a passing queue would explain.
  bool outlasts_queues = false;
  /// The doubt rests in part on symbols that were lost or corrupt, which no round of traces would notice.
  bool has_spoilt_symbols = false;
  /// Of the links that are proved not to be merely slow. The session is infeasible once one has failed.
  Rounds rounds;
  LongRound long_round;

  [[nodiscard]] bool refuses(const Health& health, Instant now) const {
    return rounds.has_failed(health.awake_since()) || long_round.has_failed(now);
  }
};

struct Situation {
  const network::Session& session;
  const planner::Plan& plan;  ///< The one that leans least on the failures.
  bool peer_is_down = false;
};

/// The standing of a session that the failures leave no plan for. Old evidence may be of one attacker on the move, and
/// reports may be lies. So once they exceed the surplus, it takes new tests by the gateway itself to put the cut in
/// doubt, and a failed round to refuse. Either ends as soon as tests no longer bear it out.
Standing assess(const planner::PricedGraph& whole, const Situation& situation, const Health& health,
                const Standing& before, Instant now);

}  // namespace relaymesh::protocol
