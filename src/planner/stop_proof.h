#pragma once

#include "planner/routes.h"

namespace relaymesh::planner {

/// What a sender's tests show of these failures: the links on which they first meet one.
Conditions failing_links_in_reach(const PricedGraph& graph, NodeId sender, const Conditions& failures);

struct StopProof {
  /// It holds too if any relays stop but these.
  std::set<NodeId> relied_on;
  /// The routes that it counts on, each in the cases that leave it whole.
  std::set<Route> routes;
};

/// Proves that a session loses none of its z+1 routes by a stop, whichever of the failures are real: all, some or none.
/// So no failure, true or false, can make a stop seem harmless. The graph has the session's policy already.
///
/// On a map with fewer than 2z+1 routes, a session also takes batches on z routes or fewer, for as long as its gateway
/// finds z culprits for the links that it has seen fail. Nothing here can know which those are. So the proof must then
/// hold for any part of a failure's links, and no relay or carrier may have both such a link and one that the stop
/// closes.
///
/// Gives nothing if the stop may do harm, or if too many failures matter to tell.
std::optional<StopProof> prove_harmless(const PricedGraph& graph, const network::Session& session,
                                        const Conditions& failures, const std::set<NodeId>& stopped);

}  // namespace relaymesh::planner
