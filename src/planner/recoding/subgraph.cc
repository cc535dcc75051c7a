#include "planner/recoding/subgraph.h"

#include <algorithm>

namespace relaymesh::planner::recoding {
namespace {

template <typename T>
uint32_t place_or_append(std::vector<T>& list, T value) {
  const auto place = static_cast<uint32_t>(std::ranges::find(list, value) - list.begin());
  if (place == list.size()) list.push_back(value);
  return place;
}

}  // namespace

Subgraph::Subgraph(const Terrain& terrain, std::span<const LinkId> links) : links_(links.begin(), links.end()) {
  vertex_of(terrain, terrain.source());
  vertex_of(terrain, terrain.sink());
  for (LinkId link : links) {
    const Arc arc{vertex_of(terrain, terrain.tail(link)), vertex_of(terrain, terrain.head(link))};
    arcs_from_[arc.tail].push_back(arcs_.size());
    arcs_to_[arc.head].push_back(arcs_.size());
    arcs_.push_back(arc);
  }
}

uint32_t Subgraph::vertex_of(const Terrain& terrain, NodeId node) {
  const uint32_t vertex = place_or_append(nodes_, node);
  if (vertex == unit_of_.size()) {
    const Unit unit = terrain.unit(node);
    unit_of_.push_back(unit == kNeverFails ? kNeverFails : place_or_append(units_, unit));
    arcs_from_.emplace_back();
    arcs_to_.emplace_back();
  }
  return vertex;
}

std::vector<uint32_t> Subgraph::find_cycle(std::span<const double> amounts) const {
  // Peels off vertices that nothing enters. Whatever is left has a way in, so walking backwards must loop.
  std::vector<bool> peeled(nodes_.size());
  const auto way_in = [&](uint32_t vertex) {
    return std::ranges::find_if(arcs_to_[vertex],
                                [&](uint32_t arc) { return amounts[arc] > kNothing && !peeled[arcs_[arc].tail]; });
  };
  for (bool progress = true; progress;) {
    progress = false;
    for (uint32_t vertex = 0; vertex < nodes_.size(); ++vertex) {
      if (!peeled[vertex] && way_in(vertex) == arcs_to_[vertex].end()) peeled[vertex] = progress = true;
    }
  }
  auto vertex = static_cast<uint32_t>(std::find(peeled.begin(), peeled.end(), false) - peeled.begin());
  if (vertex == nodes_.size()) return {};
  std::vector<uint32_t> walk;
  for (;; vertex = arcs_[walk.back()].tail) {
    const uint32_t arc = *way_in(vertex);
    if (const auto again = std::ranges::find(walk, arc); again != walk.end()) return {again, walk.end()};
    walk.push_back(arc);
  }
}

}  // namespace relaymesh::planner::recoding
