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
    // One test and not two, since a branch here cannot be predicted.
    return static_cast<int>(sides[tail] == Side::kSource) + static_cast<int>(sides[head] == Side::kSink) == 2;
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

  /// Vertices and arcs looked at so far, as a measure of time that is the same on every run.
  [[nodiscard]] uint64_t work() const { return work_; }

 private:
  /// Edges 2i and 2i+1 join the same two vertices, one each way.
  struct Edge {
    uint32_t from = 0;
    uint32_t to = 0;
  };
  using Word = uint64_t;
  /// What each edge can still take. For each vertex, a bit for each other to which that is anything.
  struct Residual {
    std::vector<double> room;
    std::vector<Word> ways_out;
  };
  struct Path {
    double amount = 0;
    uint32_t begin = 0;  ///< Into `Level::edges`.
    uint32_t end = 0;
  };
  /// The flow under one failure set, as paths.
  struct Level {
    std::vector<Path> paths;
    std::vector<uint32_t> edges;
    std::vector<Word> vertices;  ///< A set for each path.
    Residual residual;
    std::vector<double> loads;  ///< For each unit.
  };

  void search(uint32_t first_unit, double value);
  void set_failed(uint32_t unit, bool failed);
  double keep_spared_paths(const Level& level);
  double augment(double value, double enough);
  void set_room(Residual& residual, uint32_t edge, double room) const;
  void push(uint32_t edge, double amount);
  double find_path();
  bool reach_sink();
  void reach_from_sink();
  void split_into_paths(Level& level);
  void record_cuts();

  const Subgraph& graph_;
  uint32_t z_;
  size_t words_;  ///< In a set of vertices.
  std::vector<Edge> edges_;
  std::vector<uint32_t> edge_of_arc_;
  std::vector<uint32_t> edges_in_;  ///< By the vertex that they lead to, which has those from its `first_edge_in_` on.
  std::vector<uint32_t> first_edge_in_;
  Residual residual_;
  Residual with_no_flow_;
  std::vector<Word> failed_vertices_;
  std::vector<Word> seen_;   ///< By the last search, and the failed.
  std::vector<Word> rings_;  ///< The vertices at each distance from the source.
  size_t depth_ = 0;
  std::vector<uint32_t> path_;
  std::vector<Level> levels_;
  std::vector<uint32_t> failed_;
  std::vector<Cut> cuts_;
  double needed_ = 0;
  size_t most_ = 0;
  uint64_t work_ = 0;
};

}  // namespace relaymesh::planner::recoding
