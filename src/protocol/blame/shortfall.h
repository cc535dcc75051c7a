#pragma once

#include "planner/shortfall.h"
#include "protocol/blame/link_record.h"

namespace relaymesh::protocol {

using planner::find_shortfall;
using planner::Shortfall;

planner::Conditions closures_of(const network::Network& network, const Findings& findings);

/// Those of the session's links that a trace can reach without crossing a failure. A failure that lies behind others
/// may have ended long ago. No relay is closed, since a wrong guess can make one culprit seem to explain the work of
/// several.
planner::Conditions within_reach(const network::Network& network, const network::Session& session,
                                 const planner::Conditions& failures, const std::set<LinkId>& links);

}  // namespace relaymesh::protocol
