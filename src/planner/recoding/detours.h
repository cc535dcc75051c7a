#pragma once

#include <vector>

#include "planner/recoding/cut_lp.h"

namespace relaymesh::planner::recoding {

/// The `most` detours with the best return: the dual values of the cuts that they cross, over their price. No two
/// share a start, an end or their dearest link, since the best offers are mostly variants of a few.
std::vector<Detour> profitable_detours(const Terrain& terrain, const Subgraph& graph, std::span<const PricedCut> cuts,
                                       size_t most);

}  // namespace relaymesh::planner::recoding
