#include "recoding/cities.h"

#include <random>

namespace relaymesh::planner::recoding {

network::Network two_cities(uint64_t seed, const Cities& shape) {
  constexpr double kMbps = 10;
  constexpr uint32_t kCarriers = 6;
  std::mt19937_64 random(seed);
  const auto between = [&](double least, double most) { return std::uniform_real_distribution(least, most)(random); };
  const auto capacity = [&] { return kMbps * shape.least_room * between(1, 4); };
  const auto relay = [&](uint32_t city, uint32_t number) {
    return static_cast<NodeId>(2 + city * shape.relays_each + number);
  };

  std::vector<network::Node> nodes{{"sender", network::NodeKind::kSite, "", "", 8 * capacity()},
                                   {"receiver", network::NodeKind::kSite, "", "", capacity()}};
  for (uint32_t i = 0; i < 2 * shape.relays_each; ++i) {
    nodes.push_back({"relay-" + std::to_string(i), network::NodeKind::kRelay,
                     "carrier-" + std::to_string(i % shape.relays_each % kCarriers), "", 2 * capacity()});
  }
  std::vector<network::Link> links;
  for (uint32_t i = 0; i < shape.uplinks; ++i) {
    links.push_back({NodeId{0}, relay(0, i), between(0.003, 0.005), 2 * capacity(), 1});
    links.push_back({relay(1, i), NodeId{1}, between(0.003, 0.005), 2 * capacity(), 1});
  }
  for (uint32_t a = 0; a < shape.relays_each; ++a) {
    for (uint32_t b = 0; b < shape.relays_each; ++b) {
      if (a == b || between(0, 1) < 0.1)
        links.push_back({relay(0, a), relay(1, b), between(0.03, 0.05), capacity(), 30});
      for (uint32_t city : {0, 1}) {
        const bool outwards = city == 0 ? a < b : a > b;
        if (a == b || (shape.cycles ? between(0, 1) < 0.4 : !outwards || between(0, 1) < 0.15)) continue;
        links.push_back({relay(city, a), relay(city, b), std::max(0.0, between(-0.0003, 0.002)), capacity(), 1});
      }
    }
  }
  return {std::move(nodes), std::move(links), {{NodeId{0}, NodeId{1}, kMbps, shape.z, shape.unit}}};
}

}  // namespace relaymesh::planner::recoding
