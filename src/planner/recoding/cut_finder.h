#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "planner/recoding/subgraph.h"

namespace relaymesh::planner::recoding {

enum class Side : uint8_t { kSource, kSink, kFailed };

/// What crosses from the source's side to the sink's, without the failed units, must carry the whole rate.
struct Cut {
  std::vector<Unit> failed;
  std::vector<Side> sides;  ///< For each vertex.

  [[nodiscard]] bool fails(Unit unit) const { return std::ranges::find(failed, unit) != failed.end(); }
  [[nodiscard]] bool is_crossed(size_t tail, size_t head) const {
    return sides[tail] == Side::kSource && sides[head] == Side::kSink;
  }
};

std::vector<uint32_t> crossing_arcs(const Subgraph& graph, const Cut& cut);

/// Searches the failure sets of a subgraph for cuts that are too thin.
///
/// A maximum flow is split into paths. A failure can only matter if the paths that it spares fall short, and those
/// paths are the start of its own flow, so most sets cost nothing and the rest a few augmentations.
class CutFinder {
 public:
  CutFinder(const Subgraph& graph, uint32_t z);

  /// Cuts across which `capacities` carry less than `needed`: two for each failure set, until there are `most`.
  std::vector<Cut> thin_cuts(std::span<const double> capacities, double needed, size_t most);

  /// Arcs looked at so far, as a measure of time that is the same on every run.
  [[nodiscard]] uint64_t work() const { return work_; }

 private:
  struct Path {
    double amount = 0;
    uint32_t begin = 0;  ///< Into `Level::arcs`.
    uint32_t end = 0;
  };
  /// The flow under one failure set, as paths.
  struct Level {
    std::vector<Path> paths;
    std::vector<uint32_t> arcs;
    std::vector<double> loads;  ///< For each unit.
  };

  void search(uint32_t first_unit, double value);
  void set_failed(uint32_t unit, bool failed);
  double keep_spared_paths(const Level& level);
  double augment(double value, double enough);
  bool reach(uint32_t origin, uint32_t goal);
  void split_into_paths(Level& level);
  void record_cuts();
  [[nodiscard]] bool is_failed(uint32_t vertex) const { return blank_[vertex] == kFailedMark; }

  static constexpr int32_t kUnseen = -1;
  static constexpr int32_t kFailedMark = -2;
  static constexpr int32_t kOriginMark = -3;

  const Subgraph& graph_;
  uint32_t z_;
  /// Edge 2i runs along arc i and edge 2i+1 against it. Only arcs with capacity are listed.
  struct Edge {
    uint32_t id = 0;
    uint32_t to = 0;
  };
  std::vector<Edge> edges_;
  std::vector<uint32_t> first_edge_;
  std::vector<double> residual_;
  std::vector<double> empty_residual_;
  std::vector<int32_t> came_by_;  ///< For each vertex, an edge or a mark.
  std::vector<int32_t> blank_;
  std::vector<uint32_t> queue_;
  std::vector<Level> levels_;
  std::vector<uint32_t> failed_;
  std::vector<Cut> cuts_;
  double needed_ = 0;
  size_t most_ = 0;
  uint64_t work_ = 0;
};

}  // namespace relaymesh::planner::recoding
