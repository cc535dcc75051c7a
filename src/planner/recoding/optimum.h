#pragma once

#include <optional>
#include <vector>

#include "planner/recoding/cut_lp.h"

namespace relaymesh::planner::recoding {

/// A fractional, acyclic plan: each link's share of the session's rate.
struct Optimum {
  std::vector<LinkId> links;
  std::vector<double> shares;
};

/// The cheapest plan found, starting from the stripes.
Optimum find_optimum(const Terrain& terrain, const Plan& stripes, double tolerance);

}  // namespace relaymesh::planner::recoding
