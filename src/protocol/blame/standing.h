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
};

/// For a session whose map meets the cut condition.
Shortfall find_shortfall(const planner::PricedGraph& whole, const network::Session& session,
                         const planner::Conditions& failures);

/// Where a session stands with the mesh.
struct Standing {
  SessionState state = SessionState::kProtected;  ///< Never `kPeerDown`.
  bool holds_batches = false;
  planner::Conditions to_restore;
  /// Other links that seem to fail, without whose tests those of `to_restore` would prove nothing.
  std::set<LinkId> to_bear_out;
  std::optional<Instant> exceeded_since;
  /// It refused for links into a peer that then went down, so no test could clear them. They hold batches until one
  /// does, and refuse them again if they still fail once the peer is back.
  bool awaits_peer = false;
  /// It is infeasible for a silence that may yet turn out to be a stall. New batches wait for their answer until then.
  Instant refuses_from;
};

struct Situation {
  const network::Session& session;
  const planner::Plan& plan;  ///< The one that leans least on the failures.
  bool peer_is_down = false;
};

/// The standing of a session that the failures leave no plan for. Old evidence may be of one attacker on the move, and
/// reports may be lies. So from the moment that they exceed the surplus, one round of the gateway's own tests holds
/// the batches, and proof that they all failed at once refuses them. A refusal ends as soon as tests no longer bear it
/// out.
Standing assess(const planner::PricedGraph& whole, const Situation& situation, const Health& health,
                const Standing& before, Instant now);

}  // namespace relaymesh::protocol
