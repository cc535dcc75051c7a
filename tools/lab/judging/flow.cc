#include "lab/judging/flow.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

namespace relaymesh::lab {
namespace {

/// Of the wanted flow. Less than this is rounding.
constexpr double kTolerance = 1e-9;
constexpr size_t kMostFlows = 20'000;

}  // namespace

/// A failure set that breaks the condition must take more than the spare from any one flow, so only the units that
/// carry most of that flow need be tried.
class FlowGraph::Search {
 public:
  Search(const FlowGraph& graph, uint32_t source, uint32_t sink, double wanted)
      : graph_(graph), source_(source), sink_(sink), wanted_(wanted), room_(graph.halves_.size()) {
    answer_.needed.resize(graph.units_.size());
  }

  Answer run(uint32_t z) {
    answer_.outcome = try_failures(z, {});
    return std::move(answer_);
  }

 private:
  /// Failure sets with a unit of `spared` have all been tried.
  Outcome try_failures(uint32_t more, std::set<Unit> spared) {
    if (++flows_ > kMostFlows) return Outcome::kTooManyCases;
    answer_.flow = max_flow((more + 1.0) * wanted_);
    const double spare = answer_.flow - wanted_ * (1 - kTolerance);
    if (spare < 0) return Outcome::kFails;
    const std::vector<std::pair<double, Unit>> busiest = busiest_units(spared);
    for (auto unit = busiest.begin(); unit != busiest.end(); ++unit) {
      const auto end = unit + std::min<std::ptrdiff_t>(more, busiest.end() - unit);
      if (std::accumulate(unit, end, 0.0, [](double sum, auto& next) { return sum + next.first; }) <= spare) break;
      spared.insert(unit->second);
      answer_.failed.push_back(unit->second);
      if (const Outcome outcome = try_failures(more - 1, spared); outcome != Outcome::kHolds) return outcome;
      answer_.failed.pop_back();
    }
    return Outcome::kHolds;
  }

  std::vector<std::pair<double, Unit>> busiest_units(const std::set<Unit>& spared) {
    std::map<Unit, double> carried;
    for (size_t arc = 0; arc < graph_.units_.size(); ++arc) {
      const double flow = room_[2 * arc + 1];
      if (flow <= 0) continue;
      answer_.needed[arc] = true;
      const Unit unit = graph_.units_[arc];
      if (unit != kNeverFails && !spared.contains(unit)) carried[unit] += flow;
    }
    std::vector<std::pair<double, Unit>> busiest;
    busiest.reserve(carried.size());
    for (const auto& [unit, flow] : carried) busiest.emplace_back(flow, unit);
    std::ranges::stable_sort(busiest, std::greater(), &std::pair<double, Unit>::first);
    return busiest;
  }

  /// Edmonds and Karp's, until `enough` flows.
  double max_flow(double enough) {
    for (size_t arc = 0; arc < graph_.units_.size(); ++arc) {
      const Unit unit = graph_.units_[arc];
      // No arc need carry more than is wanted, and holding it to that spreads the flow over many units.
      const double most = unit == kNeverFails ? enough : std::ranges::count(answer_.failed, unit) > 0 ? 0 : wanted_;
      room_[2 * arc] = std::min(graph_.capacities_[arc], most);
      room_[2 * arc + 1] = 0;
    }
    double flow = 0;
    while (flow < enough && find_path()) {
      double step = enough - flow;
      for (uint32_t at = sink_; at != source_; at = back_from(at)) step = std::min(step, room_[came_by_[at]]);
      for (uint32_t at = sink_; at != source_; at = back_from(at)) {
        room_[came_by_[at]] -= step;
        room_[came_by_[at] ^ 1] += step;
      }
      flow += step;
    }
    return flow;
  }

  [[nodiscard]] uint32_t back_from(uint32_t vertex) const { return graph_.halves_[came_by_[vertex] ^ 1].to; }

  bool find_path() {
    came_by_.assign(graph_.first_arc_.size(), kNoArc);
    std::vector<uint32_t> reached{source_};
    for (size_t i = 0; i < reached.size() && came_by_[sink_] == kNoArc; ++i) {
      for (uint32_t half = graph_.first_arc_[reached[i]]; half != kNoArc; half = graph_.halves_[half].next) {
        const uint32_t to = graph_.halves_[half].to;
        if (to == source_ || came_by_[to] != kNoArc || room_[half] <= 0) continue;
        came_by_[to] = half;
        reached.push_back(to);
      }
    }
    return came_by_[sink_] != kNoArc;
  }

  const FlowGraph& graph_;
  uint32_t source_;
  uint32_t sink_;
  double wanted_;
  std::vector<double> room_;
  std::vector<uint32_t> came_by_;
  size_t flows_ = 0;
  Answer answer_;
};

void FlowGraph::add_arc(uint32_t from, uint32_t to, double capacity, Unit unit) {
  for (const auto& [tail, head] : {std::pair(from, to), std::pair(to, from)}) {
    halves_.push_back({head, first_arc_[tail]});
    first_arc_[tail] = halves_.size() - 1;
  }
  capacities_.push_back(capacity);
  units_.push_back(unit);
}

FlowGraph::Answer FlowGraph::survives(uint32_t source, uint32_t sink, double wanted, uint32_t z) const {
  return Search(*this, source, sink, wanted).run(z);
}

}  // namespace relaymesh::lab
