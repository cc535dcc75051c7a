#pragma once

#include "planner/recoding/terrain.h"

namespace relaymesh::planner::recoding {

/// Dollars for each GB that no plan for the terrain's session can beat, on all the links that it may use, in any
/// fractions, with cycles, and whatever their capacity. It stops once it is near `optimum_per_gb`, or out of steps.
double session_bound(const Terrain& terrain, const Plan& best, double optimum_per_gb);

}  // namespace relaymesh::planner::recoding
