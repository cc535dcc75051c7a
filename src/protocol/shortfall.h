#pragma once

#include "planner/conditions.h"
#include "planner/plan.h"

namespace relaymesh::protocol {

/// For a session whose map meets the cut condition: whether it takes more than z of these failures to break it as
/// far as they do. Failures are counted as the fewest relays, or carriers, that explain the closed links.
/// `closed_by_map` are no failures.
bool exceeds_surplus(const network::Network& network, const network::Session& session,
                     const planner::Conditions& failures, const planner::Conditions& closed_by_map);

}  // namespace relaymesh::protocol
