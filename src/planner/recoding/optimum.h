#pragma once

#include <optional>

#include "planner/recoding/cut_lp.h"

namespace relaymesh::planner::recoding {

/// The search for detours ends at whichever of these comes first.
struct Effort {
  /// This many rounds together have saved less than this part of the stripes' cost.
  size_t patience_rounds = 8;
  double least_saving = 1e-4;
  size_t rounds = SIZE_MAX;
  /// In the steps of `CutLp::work`.
  uint64_t work = 1'000'000'000;
};

/// The cheapest acyclic fractional plan that a search from the stripes finds. None if the failure sets are too many.
std::optional<Shares> find_optimum(const Terrain& terrain, const Plan& stripes, const Effort& effort,
                                   std::span<const LinkId> hints = {});

}  // namespace relaymesh::planner::recoding
