#pragma once

#include <span>
#include <vector>

#include "network/network.h"

namespace relaymesh::planner {

/// For each node, the lowest id among the nodes that fail with it. A site, or a relay with no carrier, fails alone.
std::vector<NodeId> failure_unit_of(const network::Network& network, network::FailureUnit unit);

/// How many of the links, from the first on, z failure units can explain, by having an end of each. For a z over eight
/// it counts what eight can.
size_t links_within_z(const network::Network& network, const std::vector<NodeId>& unit_of,
                      std::span<const LinkId> links, uint32_t z);

}  // namespace relaymesh::planner
