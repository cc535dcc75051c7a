#include "simulator/load/crowd.h"

#include <fmt/core.h>

#include <algorithm>

#include "planner/allocation.h"

namespace relaymesh::simulator {
namespace {

/// Tiers of the same width are joined one to one by long, dear links, and others all to all. Recoding pays in the last.
struct Shape {
  std::vector<size_t> tiers;
  uint32_t z;
};
const std::vector<Shape>& shapes() {
  static const std::vector<Shape> all{{{2, 2}, 1}, {{3}, 1}, {{3, 3}, 1},    {{4}, 1},         {{4, 4}, 1},
                                      {{3, 3}, 2}, {{5}, 2}, {{3, 4, 3}, 1}, {{2, 3, 3, 2}, 1}};
  return all;
}

double draw_link_mbps(Random& random) {
  const uint64_t place = random.below(200);
  return place == 0 ? 150 : place < 10 ? 30 : between(random, 4, 10);
}

/// From each bank in the east to each in the west, and at times one back. Some are far busier than others.
std::vector<network::Session> draw_sessions(const std::vector<std::vector<NodeId>>& tiers, const Crowd& crowd,
                                            Random& random) {
  std::vector<network::Session> sessions;
  double weights = 0;
  for (const NodeId from : tiers.front()) {
    for (const NodeId to : tiers.back()) {
      sessions.push_back({from, to, any_of(random, std::array{1.0, 1.0, 2.0, 4.0}), crowd.z});
      weights += sessions.back().mbps;
    }
  }
  if (random.below(4) == 0) sessions.push_back({tiers.back().front(), tiers.front().front(), 1, crowd.z});
  // Past 1, the allocator has to slow them.
  const double share_of_cut = any_of(random, std::array{0.3, 0.5, 0.7, 0.9, 1.2});
  for (network::Session& session : sessions)
    session.mbps *= share_of_cut * crowd.link_mbps * static_cast<double>(crowd.spare_relays + 1) / weights;
  return sessions;
}

std::vector<network::Link> draw_links(const std::vector<std::vector<NodeId>>& tiers, double link_mbps, Random& random) {
  std::vector<network::Link> links;
  const double long_latency_ms = any_of(random, std::array{5.0, 20.0, 50.0});
  for (size_t tier = 0; tier + 1 < tiers.size(); ++tier) {
    const bool long_haul = tier > 0 && tier + 2 < tiers.size() && tiers[tier].size() == tiers[tier + 1].size();
    const double tier_mbps = link_mbps * (long_haul || tier == 1 ? 1 : any_of(random, std::array{1, 1, 4}));
    for (size_t a = 0; a < tiers[tier].size(); ++a) {
      for (size_t b = 0; b < tiers[tier + 1].size(); ++b) {
        if (long_haul && a != b) continue;
        const double price = (long_haul ? 0.05 : 0.001) * between(random, 1, 1.5);
        const double mbps = tier_mbps * between(random, 0.8, 1.3);
        const double latency_ms = (long_haul ? long_latency_ms : 2) * between(random, 0.7, 1.5);
        links.push_back({tiers[tier][a], tiers[tier + 1][b], price, mbps, latency_ms});
        links.push_back({tiers[tier + 1][b], tiers[tier][a], price, mbps, latency_ms});
      }
    }
  }
  return links;
}

/// Mbit/s at each place, for one of payload.
planner::Load unit_load(const network::Network& network, const planner::Plan& plan) {
  planner::Load load;
  for (const planner::PlanLink& link : plan.links) {
    for (const planner::Place& place :
         std::array<planner::Place, 3>{planner::link_id(network, link), link.from, link.to})
      load[place] += static_cast<double>(link.symbols) / plan.source_symbols;
  }
  return load;
}

/// Nothing if the allocator refuses a session.
std::optional<Crowd> try_crowd(Random& random) {
  const Shape shape = any_of(random, shapes());
  const auto [east, west] = any_of(random, std::array<std::pair<size_t, size_t>, 4>{{{2, 1}, {3, 1}, {1, 3}, {2, 2}}});
  Crowd crowd{
      .z = shape.z, .spare_relays = std::ranges::min(shape.tiers) - shape.z - 1, .link_mbps = draw_link_mbps(random)};
  std::vector<network::Node> nodes;
  const auto add_tier = [&](size_t width, network::NodeKind kind) {
    const bool is_relay = kind == network::NodeKind::kRelay;
    std::vector<NodeId> tier;
    for (size_t place = 0; place < width; ++place) {
      (is_relay ? crowd.relays : crowd.banks).push_back(tier.emplace_back(static_cast<NodeId>(nodes.size())));
      nodes.push_back({fmt::format("n{}", nodes.size()), kind, is_relay ? fmt::format("c{}", place) : "", "", 10'000});
    }
    return tier;
  };
  std::vector tiers{add_tier(east, network::NodeKind::kSite), add_tier(west, network::NodeKind::kSite)};
  for (const size_t width : shape.tiers) tiers.insert(tiers.end() - 1, add_tier(width, network::NodeKind::kRelay));

  crowd.network = {std::move(nodes), draw_links(tiers, crowd.link_mbps, random), draw_sessions(tiers, crowd, random)};
  for (planner::Verdict& verdict :
       planner::allocate(crowd.network, {.recoding = shape.tiers.size() > 3, .threads = 1}).verdicts) {
    if (!verdict.advice) return std::nullopt;
    crowd.advice.push_back(std::move(*verdict.advice));
  }
  return crowd;
}

}  // namespace

Crowd draw_crowd(Random& random) {
  for (;;) {
    if (std::optional<Crowd> crowd = try_crowd(random)) return std::move(*crowd);
  }
}

std::vector<double> fair_mbps(const Crowd& crowd, const std::vector<planner::Plan>& plans, planner::Load capacities) {
  std::vector<double> rates(plans.size());
  std::map<size_t, planner::Load> growing;
  for (size_t session = 0; session < plans.size(); ++session) {
    if (!plans[session].links.empty()) growing[session] = unit_load(crowd.network, plans[session]);
  }
  while (!growing.empty()) {
    planner::Load growth;
    for (const auto& [session, load] : growing) {
      for (const auto& [place, mbps] : load) {
        if (capacities.contains(place)) growth[place] += mbps * crowd.advice[session].reserved_mbps;
      }
    }
    const auto room = [&](const auto& entry) { return capacities[entry.first] / entry.second; };
    const auto fullest = *std::ranges::min_element(growth, {}, room);
    const double step = room(fullest);
    for (const auto& [place, mbps] : growth) capacities[place] -= step * mbps;
    for (const auto& [session, load] : growing) rates[session] += step * crowd.advice[session].reserved_mbps;
    std::erase_if(growing, [&](const auto& entry) { return entry.second.contains(fullest.first); });
  }
  return rates;
}

}  // namespace relaymesh::simulator
