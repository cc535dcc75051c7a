#include "planner/recoding/cut_finder.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace relaymesh::planner::recoding {
namespace {

constexpr double kSaturated = 1e-10;

/// The sum of the `count` largest.
double heaviest(std::span<const double> loads, size_t count) {
  if (count == 0 || loads.empty()) return 0;
  if (count == 1) return std::ranges::max(loads);
  std::vector<double> top(std::min(count, loads.size()));
  std::ranges::partial_sort_copy(loads, top, std::greater<>());
  return std::accumulate(top.begin(), top.end(), 0.0);
}

}  // namespace

std::vector<uint32_t> crossing_arcs(const Subgraph& graph, const Cut& cut) {
  std::vector<uint32_t> crossing;
  for (uint32_t arc = 0; arc < graph.arcs().size(); ++arc) {
    if (cut.is_crossed(graph.arcs()[arc].tail, graph.arcs()[arc].head)) crossing.push_back(arc);
  }
  return crossing;
}

CutFinder::CutFinder(const Subgraph& graph, uint32_t z)
    : graph_(graph), z_(z), blank_(graph.nodes().size(), kUnseen), queue_(graph.nodes().size()), levels_(z) {}

std::vector<Cut> CutFinder::thin_cuts(std::span<const double> capacities, double needed, size_t most) {
  needed_ = needed;
  most_ = most;
  edges_.clear();
  first_edge_.clear();
  for (uint32_t vertex = 0; vertex < graph_.nodes().size(); ++vertex) {
    first_edge_.push_back(edges_.size());
    for (uint32_t arc : graph_.arcs_from(vertex)) {
      if (capacities[arc] > kSaturated) edges_.push_back({2 * arc, graph_.arcs()[arc].head});
    }
    for (uint32_t arc : graph_.arcs_to(vertex)) {
      if (capacities[arc] > kSaturated) edges_.push_back({2 * arc + 1, graph_.arcs()[arc].tail});
    }
  }
  first_edge_.push_back(edges_.size());
  empty_residual_.assign(2 * capacities.size(), 0);
  for (size_t arc = 0; arc < capacities.size(); ++arc) empty_residual_[2 * arc] = capacities[arc];
  residual_ = empty_residual_;
  search(0, 0);
  return std::exchange(cuts_, {});
}

/// Tries `failed_` with every addition of units from `first_unit` on. The residual graph holds a flow of `value`.
void CutFinder::search(uint32_t first_unit, double value) {
  const size_t more = z_ - failed_.size();
  if (more == 0) {
    if (augment(value, needed_) < needed_) record_cuts();
    return;
  }
  value = augment(value, kInfinite);
  if (value < needed_) record_cuts();
  Level& level = levels_[failed_.size()];
  split_into_paths(level);
  for (uint32_t unit = first_unit; unit < level.loads.size() && cuts_.size() < most_; ++unit) {
    const double at_risk = level.loads[unit] + heaviest(std::span(level.loads).subspan(unit + 1), more - 1);
    if (at_risk == 0 || value - at_risk >= needed_) continue;
    set_failed(unit, true);
    search(unit + 1, keep_spared_paths(level));
    set_failed(unit, false);
  }
}

void CutFinder::set_failed(uint32_t unit, bool failed) {
  failed ? failed_.push_back(unit) : failed_.pop_back();
  for (uint32_t vertex = 0; vertex < blank_.size(); ++vertex) {
    if (graph_.unit_of(vertex) == unit) blank_[vertex] = failed ? kFailedMark : kUnseen;
  }
}

double CutFinder::keep_spared_paths(const Level& level) {
  residual_ = empty_residual_;
  work_ += level.arcs.size();
  double value = 0;
  for (const Path& path : level.paths) {
    const auto arcs = std::span(level.arcs).subspan(path.begin, path.end - path.begin);
    if (std::ranges::any_of(arcs, [&](uint32_t arc) { return is_failed(graph_.arcs()[arc].head); })) continue;
    value += path.amount;
    for (uint32_t arc : arcs) {
      residual_[2 * arc] -= path.amount;
      residual_[2 * arc + 1] += path.amount;
    }
  }
  return value;
}

double CutFinder::augment(double value, double enough) {
  const auto start_of = [&](int32_t edge) {
    const Subgraph::Arc& arc = graph_.arcs()[edge / 2];
    return edge % 2 == 0 ? arc.tail : arc.head;
  };
  while (value < enough && reach(Subgraph::kSource, Subgraph::kSink)) {
    double step = kInfinite;
    for (int32_t edge = came_by_[Subgraph::kSink]; edge >= 0; edge = came_by_[start_of(edge)]) {
      step = std::min(step, residual_[edge]);
    }
    for (int32_t edge = came_by_[Subgraph::kSink]; edge >= 0; edge = came_by_[start_of(edge)]) {
      residual_[edge] -= step;
      residual_[edge ^ 1] += step;
    }
    value += step;
  }
  return value;
}

/// Breadth first in the residual graph: along its edges from the source, against them from the sink.
bool CutFinder::reach(uint32_t origin, uint32_t goal) {
  const uint32_t flip = origin == Subgraph::kSink ? 1 : 0;
  came_by_ = blank_;
  came_by_[origin] = kOriginMark;
  queue_[0] = origin;
  for (size_t next = 0, end = 1; next < end; ++next) {
    const uint32_t first = first_edge_[queue_[next]];
    const uint32_t last = first_edge_[queue_[next] + 1];
    work_ += last - first;
    for (uint32_t i = first; i < last; ++i) {
      const Edge edge = edges_[i];
      if (came_by_[edge.to] != kUnseen || residual_[edge.id ^ flip] <= kSaturated) continue;
      came_by_[edge.to] = static_cast<int32_t>(edge.id);
      if (edge.to == goal) return true;
      queue_[end++] = edge.to;
    }
  }
  return false;
}

/// Consumes the flow in the residual graph.
void CutFinder::split_into_paths(Level& level) {
  level.paths.clear();
  level.arcs.clear();
  level.loads.assign(graph_.units().size(), 0);
  for (size_t edge = 0; edge < residual_.size(); edge += 2) residual_[edge] = std::exchange(residual_[edge + 1], 0);
  while (reach(Subgraph::kSource, Subgraph::kSink)) {
    Path path{kInfinite, static_cast<uint32_t>(level.arcs.size())};
    for (int32_t edge = came_by_[Subgraph::kSink]; edge >= 0; edge = came_by_[graph_.arcs()[edge / 2].tail]) {
      level.arcs.push_back(edge / 2);
      path.amount = std::min(path.amount, residual_[edge]);
    }
    path.end = level.arcs.size();
    for (uint32_t arc : std::span(level.arcs).subspan(path.begin)) {
      residual_[2 * arc] -= path.amount;
      const uint32_t unit = graph_.unit_of(graph_.arcs()[arc].head);
      if (unit != kNeverFails) level.loads[unit] += path.amount;
    }
    level.paths.push_back(path);
  }
}

/// After a maximum flow: the minimum cuts nearest to the source and to the sink.
void CutFinder::record_cuts() {
  const auto record = [&](Side reached, Side unreached) {
    Cut& cut = cuts_.emplace_back();
    for (uint32_t unit : failed_) cut.failed.push_back(graph_.units()[unit]);
    cut.sides.reserve(came_by_.size());
    for (int32_t mark : came_by_) {
      cut.sides.push_back(mark == kFailedMark ? Side::kFailed : mark == kUnseen ? unreached : reached);
    }
  };
  record(Side::kSource, Side::kSink);
  if (cuts_.size() >= most_) return;
  reach(Subgraph::kSink, Subgraph::kSource);
  record(Side::kSink, Side::kSource);
}

}  // namespace relaymesh::planner::recoding
