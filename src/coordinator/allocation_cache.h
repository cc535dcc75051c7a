#pragma once

#include "coordinator/settings.h"
#include "network/map.h"
#include "planner/allocation.h"

// Final allocations on disk, named by all that they depend on. These calls block.

namespace relaymesh::coordinator {

struct PricedAllocation {
  planner::Allocation allocation;
  /// For each session. Empty until the allocation is final.
  std::vector<double> three_copies_per_gb;
};

/// Nothing if there is none, or it is damaged.
std::optional<PricedAllocation> find_cached(const PlanningSettings& settings, const network::Map& map);
/// Keeps only the last few.
Status cache(const PlanningSettings& settings, const network::Map& map, const PricedAllocation& priced);

/// Those of the last allocation that was worked out, whatever its map. None if they are damaged, or another version's.
planner::Trails find_trails(const PlanningSettings& settings);
Status keep_trails(const PlanningSettings& settings, const planner::Trails& trails);

}  // namespace relaymesh::coordinator
