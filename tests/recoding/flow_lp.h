#pragma once

#include <optional>
#include <span>
#include <vector>

#include "planner/recoding/subgraph.h"

namespace relaymesh::planner::recoding {

/// Every set of `z` of the subgraph's units, or the set of them all if they are fewer, as a flag for each unit.
std::vector<std::vector<bool>> every_failure_set(const Subgraph& graph, uint32_t z);

struct FlowOptimum {
  double cost = 0;
  std::vector<double> amounts;  ///< For each arc.
};

/// The cut-set LP written out plainly, with one whole flow for every failure set. It allows cycles, and ignores room.
/// Gives the least cost at these prices for each arc, or none if a failure set parts the banks.
std::optional<FlowOptimum> solve_flow_lp(const Subgraph& graph, std::span<const double> prices, uint32_t z);

}  // namespace relaymesh::planner::recoding
