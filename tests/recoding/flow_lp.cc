#include "recoding/flow_lp.h"

#include <ClpSimplex.hpp>
#include <CoinModel.hpp>
#include <algorithm>
#include <array>

namespace relaymesh::planner::recoding {

std::vector<std::vector<bool>> every_failure_set(const Subgraph& graph, uint32_t z) {
  std::vector<bool> failed(graph.units().size());
  std::fill_n(failed.begin(), std::min<size_t>(z, failed.size()), true);
  std::vector<std::vector<bool>> sets;
  do {
    sets.push_back(failed);
  } while (std::prev_permutation(failed.begin(), failed.end()));
  return sets;
}

std::optional<FlowOptimum> solve_flow_lp(const Subgraph& graph, std::span<const double> prices, uint32_t z) {
  const std::vector<std::vector<bool>> sets = every_failure_set(graph, z);
  const auto arcs = static_cast<int>(graph.arcs().size());
  CoinModel lp;
  for (int arc = 0; arc < arcs; ++arc) lp.setObjective(arc, prices[arc]);
  int first = 0;
  for (const std::vector<bool>& failed : sets) {
    first += arcs;
    for (int arc = 0; arc < arcs; ++arc) {
      const uint32_t unit = graph.unit_of(graph.arcs()[arc].head);
      if (unit != kNeverFails && failed[unit]) lp.setColumnUpper(first + arc, 0.0);
      lp.addRow(2, std::array{arc, first + arc}.data(), std::array{1.0, -1.0}.data(), 0);
    }
    for (uint32_t vertex = Subgraph::kSink; vertex < graph.nodes().size(); ++vertex) {
      std::vector<int> columns;
      for (uint32_t arc : graph.arcs_to(vertex)) columns.push_back(first + static_cast<int>(arc));
      std::vector<double> signs(columns.size(), 1);
      for (uint32_t arc : graph.arcs_from(vertex)) columns.push_back(first + static_cast<int>(arc));
      signs.resize(columns.size(), -1);
      const double kept = vertex == Subgraph::kSink ? 1 : 0;
      lp.addRow(static_cast<int>(columns.size()), columns.data(), signs.data(), kept, kept);
    }
  }
  ClpSimplex model;
  model.setLogLevel(0);
  model.loadProblem(lp);
  model.initialSolve();
  if (!model.isProvenOptimal()) return std::nullopt;
  return FlowOptimum{model.objectiveValue(), {model.getColSolution(), model.getColSolution() + arcs}};
}

}  // namespace relaymesh::planner::recoding
