#pragma once

#include <optional>

#include "planner/recoding/trail.h"

namespace relaymesh::planner::recoding {

/// The search for detours ends at whichever of these comes first.
struct Effort {
  /// This many rounds together have saved less than this part of the stripes' cost.
  size_t patience_rounds = 8;
  double least_saving = 1e-4;
  size_t rounds = SIZE_MAX;
  /// In the steps of `CutLp::work`.
  uint64_t work = 1'000'000'000;
  /// Of the result. Rounding makes up for what it lacks.
  Accuracy accuracy;
};

/// The highest z, up to this one, for which the subgraph's failure sets are few enough to search. Fewer failures only
/// weaken a bound.
uint32_t searchable_z(const Subgraph& graph, uint32_t z);

/// Those that one round of the search takes up.
std::vector<Detour> next_detours(const Terrain& terrain, const Subgraph& graph, std::span<const PricedCut> cuts);

/// The cheapest acyclic fractional plan that a search from the stripes finds. None if the failure sets are too many.
std::optional<Shares> find_optimum(const Terrain& terrain, const Plan& stripes, const Effort& effort,
                                   std::span<const LinkId> hints = {}, Trail* trail = nullptr);

}  // namespace relaymesh::planner::recoding
