#pragma once

#include <optional>
#include <vector>

#include "planner/recoding/optimum.h"

namespace relaymesh::planner::recoding {

/// Turns a fractional plan into whole symbols on the same links, so what it gives is acyclic too.
class Rounding {
 public:
  Rounding(const Terrain& terrain, const Optimum& optimum);

  /// A quick guess at what rounding for this many source symbols adds to the scaled cost of 1, beyond the spare.
  [[nodiscard]] double likely_loss(uint32_t source_symbols) const;

  /// Carries `source_symbols + 1` across every cut, within the room. None if that was not found.
  std::optional<Plan> plan(uint32_t source_symbols);
  std::optional<Plan> plan_by_ceiling(uint32_t source_symbols);

  CutLp& lp() { return lp_; }
 private:
  struct Bounds {
    double least = 0;
    double most = 0;
  };

  bool solve_within(uint32_t arc, Bounds bounds);
  bool settle(uint32_t arc);
  [[nodiscard]] double symbols(uint32_t arc) const { return lp_.shares()[arc] * across_; }

  const Terrain& terrain_;
  const Optimum& optimum_;
  CutLp lp_;
  std::vector<uint32_t> dearest_first_;
  std::vector<Bounds> bounds_;  ///< In symbols.
  double across_ = 0;
};

}  // namespace relaymesh::planner::recoding
