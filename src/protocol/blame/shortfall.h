#pragma once

#include "planner/priced_graph.h"

namespace relaymesh::protocol {

/// For a session whose map meets the cut condition: whether it takes more than z of these failures to break it as
/// far as they do. Failures are counted as the fewest relays, or carriers, that explain the closed links.
bool exceeds_surplus(const planner::PricedGraph& whole, const network::Session& session,
                     const planner::Conditions& failures);

}  // namespace relaymesh::protocol
