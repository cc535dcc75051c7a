#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <vector>

namespace relaymesh::protocol {

/// What became of the probes on a list of routes.
struct ProbedRoutes {
  /// For each route, the fewest links that a probe crossed whole. Nothing if none was sent, or none showed anything.
  std::vector<std::optional<size_t>> links_crossed;

  void note(size_t route, size_t links) {
    links_crossed[route] = std::min(links_crossed[route].value_or(links), links);
  }
  /// Another worker's or member's findings on the same list.
  void add(const ProbedRoutes& other) {
    for (size_t route = 0; route < std::min(links_crossed.size(), other.links_crossed.size()); ++route) {
      if (const std::optional<size_t> links = other.links_crossed[route]) note(route, *links);
    }
  }
};

}  // namespace relaymesh::protocol
