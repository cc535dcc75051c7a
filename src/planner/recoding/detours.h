#pragma once

#include <vector>

#include "planner/recoding/cut_lp.h"

namespace relaymesh::planner::recoding {

/// The best `most` detours that cost less than the dual values of the cuts that they cross.
std::vector<Detour> profitable_detours(const Terrain& terrain, const Subgraph& graph, std::span<const PricedCut> cuts,
                                       size_t most);

}  // namespace relaymesh::planner::recoding
