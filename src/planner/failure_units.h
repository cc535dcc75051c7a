#pragma once

#include <vector>

#include "network/network.h"

namespace relaymesh::planner {

/// For each node, the lowest id among the nodes that fail with it. A site, or a relay with no carrier, fails alone.
std::vector<NodeId> failure_unit_of(const network::Network& network, network::FailureUnit unit);

}  // namespace relaymesh::planner
