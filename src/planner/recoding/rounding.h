#pragma once

#include <optional>
#include <vector>

#include "planner/recoding/cut_lp.h"

namespace relaymesh::planner::recoding {

/// Turns an acyclic fractional plan into whole symbols on the same links: rounds up, then takes away the dearest
/// symbols that no cut needs.
class Rounding {
 public:
  /// Both outlive it.
  Rounding(const Terrain& terrain, const Shares& shares);

  /// A quick guess at the part that rounding adds to the cost. Near zero when the symbols
  /// across a cut are a multiple of the shares' denominator.
  [[nodiscard]] double likely_loss(uint32_t source_symbols) const;

  /// Carries `source_symbols` across every cut, within the room. None if that was not found.
  std::optional<Plan> plan(uint32_t source_symbols);

 private:
  [[nodiscard]] double free_symbols(uint32_t arc) const;
  std::optional<std::vector<uint32_t>> thin_cut();
  bool fill_thin_cuts();
  void trim();

  const Terrain& terrain_;
  const Shares& shares_;
  Subgraph graph_;
  CutFinder finder_;
  std::vector<uint32_t> dearest_first_;
  /// The arcs of every cut that has been thin so far. Checking these spares most searches.
  std::vector<std::vector<uint32_t>> known_cuts_;
  uint32_t source_symbols_ = 0;
  std::vector<double> symbols_;
};

}  // namespace relaymesh::planner::recoding
