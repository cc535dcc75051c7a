#pragma once

#include "lab/workload.h"

namespace relaymesh::lab {

inline constexpr NodeId kA{0};
inline constexpr NodeId kB{1};
constexpr NodeId relay_id(size_t number) { return static_cast<NodeId>(1 + number); }

/// Banks a and b, joined through each of r1, r2 and r3 by links of 80 Mbit/s and 10 ms, with one session of z = 1.
inline network::Network three_paths(double bank_mbps = 1000) {
  std::vector<network::Node> nodes{{"a", network::NodeKind::kSite, "", "west", bank_mbps},
                                   {"b", network::NodeKind::kSite, "", "east", bank_mbps}};
  std::vector<network::Link> links;
  for (size_t number = 1; number <= 3; ++number) {
    nodes.push_back({fmt::format("r{}", number), network::NodeKind::kRelay, number < 3 ? "oak" : "elm", "sea", 1000});
    links.push_back({kA, relay_id(number), 0.01, 80, 10});
    links.push_back({relay_id(number), kB, 0.01, 80, 10});
  }
  return {std::move(nodes), std::move(links), {{kA, kB, 1, 1}}};
}

}  // namespace relaymesh::lab
