#pragma once

#include "planner/priced_graph.h"
#include "protocol/blame/link_record.h"

namespace relaymesh::protocol {

/// How failures break a session's cut condition.
struct Shortfall {
  /// Those that the break needs, and no others.
  planner::Conditions failures;
  /// Whether it takes more than z relays, or carriers, to explain them.
  bool exceeds_surplus = false;
  /// How many disjoint routes are left, if the cut condition is broken.
  size_t routes_left = 0;
};

/// For a session whose map meets the cut condition. A relay that drains, and has a link among `failures` or `known`,
/// has stopped. That is no failure, unless the session cannot do without it.
Shortfall find_shortfall(const planner::PricedGraph& whole, const network::Session& session,
                         const planner::Conditions& failures, const planner::Conditions& known = {});

planner::Conditions closures_of(const network::Network& network, const Findings& findings);

/// Those of the session's links that a trace can reach without crossing a failure. A failure that lies behind others
/// may have ended long ago. No relay is closed, since a wrong guess can make one culprit seem to explain the work of
/// several.
planner::Conditions within_reach(const network::Network& network, const network::Session& session,
                                 const planner::Conditions& failures, const std::set<LinkId>& links);

}  // namespace relaymesh::protocol
