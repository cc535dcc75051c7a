#pragma once

#include "planner/routes.h"

namespace relaymesh::planner {

/// What a sender's tests show of these failures: the links on which they first meet one.
Conditions failing_links_in_reach(const PricedGraph& graph, NodeId sender, const Conditions& failures);

/// Proves that a session loses none of its z+1 routes by a stop, whichever of the failures are real: all, some or none.
/// So no failure, true or false, can make a stop seem harmless. Nor is the stop a part of any broken cut, which could
/// take the failures past z, even by the links alone that the gateway can then test. The graph has the session's policy
/// already.
///
/// Gives the relays that the proof rests on. It holds too if any others stop. Gives nothing if the stop does harm, or
/// if too many failures matter to tell.
std::optional<std::set<NodeId>> prove_harmless(const PricedGraph& graph, const network::Session& session,
                                               const Conditions& failures, const std::set<NodeId>& stopped);

}  // namespace relaymesh::planner
