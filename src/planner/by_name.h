#pragma once

#include "planner/growth.h"

namespace relaymesh::planner {

/// Allocates with the nodes in the order of their names, and answers in the network's own places. Ties between routes
/// then fall alike for a folder and for its signed map, whose places depend on the maps before it.
Allocation allocate_by_name(const network::Network& network, const AllocationOptions& options = {});
/// `first_slowing` in the same order, so that the allocator bears its figure out.
std::optional<FirstSlowing> first_slowing_by_name(const network::Network& network, const AllocationOptions& options);

}  // namespace relaymesh::planner
