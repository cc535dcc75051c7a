#include "simulator/world.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/random.h"
#include "planner/refine.h"

namespace relaymesh::simulator {
namespace {

/// Relays in tiers. Tiers of the same width are joined one to one by long, dear links, and others all to all.
struct Shape {
  std::vector<size_t> tiers;
  uint32_t z;
  network::Surplus surplus = network::Surplus::kFull;
};

World make_world(const Shape& shape, Random& random) {
  std::vector<network::Node> nodes{{"east", network::NodeKind::kSite, "", "", 1000},
                                   {"west", network::NodeKind::kSite, "", "", 1000}};
  std::vector<std::vector<NodeId>> tiers{{kBanks[0]}};
  for (const size_t width : shape.tiers) {
    tiers.emplace_back();
    for (size_t place = 0; place < width; ++place) {
      tiers.back().push_back(static_cast<NodeId>(nodes.size()));
      nodes.push_back(
          {fmt::format("r{}", nodes.size()), network::NodeKind::kRelay, fmt::format("c{}", place), "", 1000});
    }
  }
  tiers.push_back({kBanks[1]});

  std::vector<network::Link> links;
  for (size_t tier = 0; tier + 1 < tiers.size(); ++tier) {
    const bool long_haul = tiers[tier].size() == tiers[tier + 1].size();
    for (size_t a = 0; a < tiers[tier].size(); ++a) {
      for (size_t b = 0; b < tiers[tier + 1].size(); ++b) {
        if (long_haul && a != b) continue;
        const double price = (long_haul ? 0.05 : 0.001) * (1 + random.fraction() / 4);
        const double mbps = 50 + 100 * random.fraction();
        const double latency_ms = (long_haul ? 15 : 1) * (1 + 2 * random.fraction());
        links.push_back({tiers[tier][a], tiers[tier + 1][b], price, mbps, latency_ms});
        links.push_back({tiers[tier + 1][b], tiers[tier][a], price, mbps, latency_ms});
      }
    }
  }
  std::vector<network::Session> sessions;
  sessions.reserve(kBanks.size());
  for (const NodeId bank : kBanks)
    sessions.push_back({bank, other_bank(bank), 10, shape.z, network::FailureUnit::kRelay, shape.surplus});
  World world{.network = {std::move(nodes), std::move(links), std::move(sessions)},
              .tiers = {tiers.begin() + 1, tiers.end() - 1}};
  for (const std::vector<NodeId>& tier : world.tiers) world.relays.insert(world.relays.end(), tier.begin(), tier.end());
  return world;
}

std::vector<World> make_worlds() {
  const std::vector<Shape> shapes{{{2, 2}, 1},       {{3, 3}, 1},       {{3, 3}, 2},
                                  {{5, 5}, 2},       {{2, 3, 2}, 1},    {{3, 4, 3}, 1, network::Surplus::kStandby},
                                  {{2, 4, 4, 2}, 1}, {{3, 5, 5, 3}, 1}, {{3, 5, 5, 3}, 2},
                                  {{2, 3, 3, 2}, 1}, {{1, 2, 1}, 0}};
  std::vector<World> made;
  Random random = Random::from_seed(1);
  for (const Shape& shape : shapes) {
    World& world = made.emplace_back(make_world(shape, random));
    for (const network::Session& session : world.network.sessions()) {
      world.advice.push_back(planner::refine(world.network, session));
      std::vector<planner::Plan>& plans = world.advice.back().plans;
      RM_CHECK(!plans.empty());
      // Without the stripes, which come last, even small generations are recoded.
      if (plans.size() > 1 && session.from == kBanks.front()) plans.pop_back();
    }
  }
  return made;
}

}  // namespace

World with_rogue(World world) {
  std::vector<network::Node> nodes = world.network.nodes();
  std::vector<network::Link> links = world.network.links();
  std::vector<network::Session> sessions = world.network.sessions();
  const NodeId rogue = world.rogue.emplace(static_cast<NodeId>(nodes.size()));
  nodes.push_back({"rogue", network::NodeKind::kSite, "", "", 1000});
  for (const std::vector<NodeId>& tier : {world.tiers.front(), world.tiers.back()}) {
    for (const NodeId relay : tier)
      links.insert(links.end(), {{rogue, relay, 0.001, 160, 2}, {relay, rogue, 0.001, 160, 2}});
  }
  for (const NodeId bank : kBanks) {
    sessions.insert(sessions.end(), {{rogue, bank, 10, world.z()}, {bank, rogue, 10, world.z()}});
  }
  world.network = {std::move(nodes), std::move(links), std::move(sessions)};
  return world;
}

World with_channels(World world, bool has_instant) {
  std::vector<network::Session> sessions = world.network.sessions();
  for (network::Session& session : sessions) {
    session.channels = {"bulk", "cards"};
    if (has_instant) session.instant = session.stoppable = {"cards"};
  }
  world.channels = {"", "bulk", "cards"};
  world.network = {world.network.nodes(), world.network.links(), std::move(sessions)};
  return world;
}

const std::vector<World>& worlds() {
  static const std::vector<World> all = make_worlds();
  return all;
}

}  // namespace relaymesh::simulator
