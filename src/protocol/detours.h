#pragma once

#include "base/random.h"
#include "base/time.h"
#include "planner/conditions.h"
#include "planner/routes.h"

namespace relaymesh::protocol {

/// Every disjoint route that control messages could take between two banks, up to a limit. With `random`, they
/// differ each time, so that no fixed set of failures blocks every try while a working route remains.
std::vector<planner::Route> wide_routes(const network::Network& network, NodeId from, NodeId to,
                                        planner::Conditions conditions, Random* random);

/// The same conditions, with each closure turned into a surcharge that only a lack of other routes outweighs.
planner::Conditions soften(const network::Network& network, planner::Conditions conditions);

/// The one-way delay of a route, by the map.
Duration latency_of(const network::Network& network, std::span<const NodeId> route);

}  // namespace relaymesh::protocol
