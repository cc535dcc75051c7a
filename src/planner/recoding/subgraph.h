#pragma once

#include <span>
#include <vector>

#include "planner/recoding/terrain.h"

namespace relaymesh::planner::recoding {

/// A few links of the terrain, renumbered densely. Arc i is `links[i]`, vertex 0 the source and vertex 1 the sink.
class Subgraph {
 public:
  static constexpr uint32_t kSource = 0;
  static constexpr uint32_t kSink = 1;

  struct Arc {
    uint32_t tail = 0;
    uint32_t head = 0;
  };

  Subgraph(const Terrain& terrain, std::span<const LinkId> links);

  [[nodiscard]] const std::vector<LinkId>& links() const { return links_; }
  [[nodiscard]] const std::vector<Arc>& arcs() const { return arcs_; }
  [[nodiscard]] const std::vector<NodeId>& nodes() const { return nodes_; }
  [[nodiscard]] const std::vector<uint32_t>& arcs_from(uint32_t vertex) const { return arcs_from_[vertex]; }
  [[nodiscard]] const std::vector<uint32_t>& arcs_to(uint32_t vertex) const { return arcs_to_[vertex]; }
  /// The units that own its relays, and the place of a vertex's unit among them (`kNeverFails` for the two banks).
  [[nodiscard]] const std::vector<Unit>& units() const { return units_; }
  [[nodiscard]] uint32_t unit_of(uint32_t vertex) const { return unit_of_[vertex]; }

  /// The arcs of one cycle among those that carry something, or none.
  [[nodiscard]] std::vector<uint32_t> find_cycle(std::span<const double> amounts) const;

 private:
  uint32_t vertex_of(const Terrain& terrain, NodeId node);

  std::vector<LinkId> links_;
  std::vector<Arc> arcs_;
  std::vector<NodeId> nodes_;
  std::vector<std::vector<uint32_t>> arcs_from_;
  std::vector<std::vector<uint32_t>> arcs_to_;
  std::vector<Unit> units_;
  std::vector<uint32_t> unit_of_;
};

/// Amounts below this are the solver's noise.
inline constexpr double kNothing = 1e-7;

inline double total(std::span<const double> amounts, std::span<const uint32_t> arcs) {
  double sum = 0;
  for (uint32_t arc : arcs) sum += amounts[arc];
  return sum;
}

}  // namespace relaymesh::planner::recoding
