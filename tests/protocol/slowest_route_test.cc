// The surplus hides the slowest route's queue from the acknowledgements. All times are virtual.

#include <gtest/gtest.h>

#include "planner/refine.h"
#include "support/known_bug.h"
#include "support/stream_mesh.h"

namespace relaymesh::testing::slowest_route_test {
namespace {

constexpr NodeId kSender{0};
constexpr NodeId kReceiver{1};
constexpr std::array kRelays{NodeId{2}, NodeId{3}, NodeId{4}};
constexpr double kRentedMbps = 1000;
using Capacities = std::array<double, kRelays.size()>;

/// Three routes of one relay each. A stripe carries half of the session's bytes.
network::Network network_of(const network::Session& session, const Capacities& uplink_mbps, double latency_ms = 1) {
  std::vector<network::Node> nodes{{"sender", network::NodeKind::kSite, "", "", 10'000},
                                   {"receiver", network::NodeKind::kSite, "", "", 10'000}};
  std::vector<network::Link> links;
  for (size_t route = 0; route < kRelays.size(); ++route) {
    const std::string name = "relay" + std::to_string(route);
    nodes.push_back({name, network::NodeKind::kRelay, name, "", 10'000});
    links.push_back({kSender, kRelays.at(route), 0.01, uplink_mbps.at(route), latency_ms});
    links.push_back({kRelays.at(route), kReceiver, 0.01, kRentedMbps, latency_ms});
  }
  return {nodes, links, {session}};
}

/// The sender's map has every link as wide as it was rented.
class SlowerThanRented {
 public:
  SlowerThanRented(double declared_mbps, const Capacities& real_mbps)
      : session{kSender, kReceiver, declared_mbps, 1}, mesh(network_of(session, real_mbps), session) {
    auto rented = std::make_shared<network::Map>(*mesh.mesh.map());
    rented->network = network_of(session, {kRentedMbps, kRentedMbps, kRentedMbps});
    ++rented->version;
    mesh.sender().endpoint->set_map(rented, mesh.mesh.credentials(kSender));
    EXPECT_TRUE(mesh.sender().endpoint->advise(planner::refine(rented->network, session)));
  }

  /// With more on offer than it can carry.
  double mbps_for(Duration time) {
    mesh.offer(10'000'000'000);
    mesh.mesh.time.run_for(time);
    return 8e-6 * static_cast<double>(mesh.delivered_bytes) / to_seconds(time);
  }

  uint64_t shed_frames() { return mesh.sender().endpoint->counters().dropped_frames.at("shed"); }

  network::Session session;
  StreamMesh mesh;
};

TEST(SlowestRoute, SetsThePaceOfASessionThatAllItsRoutesHoldUnderItsReserve) {
  SlowerThanRented routes(250, {60, 85, 85});
  EXPECT_GT(routes.mbps_for(20s), 0.9 * 120);
  EXPECT_EQ(routes.shed_frames(), 0U);
  EXPECT_LT(routes.mesh.longest_stall, 1s);
}

TEST(SlowestRoute, ThatIsOnlyLongHoldsNoSessionToItsReserve) {
  const network::Session session{kSender, kReceiver, 20, 1};
  const network::Network even = network_of(session, {50, 50, 50});
  std::vector<network::Link> links = even.links();
  links[0].latency_ms = links[1].latency_ms = 400;
  StreamMesh mesh({even.nodes(), links, {}}, session);
  ASSERT_TRUE(mesh.plan_uses(kRelays[0]));
  mesh.offer(100'000'000);
  mesh.mesh.time.run_for(5s);
  EXPECT_GT(8e-6 * static_cast<double>(mesh.delivered_bytes) / 5, 80);
}

/// Each repair holds the long route's stripes for most of a second, on each of its links. Returns how many of a
/// hundred batches, at 1.6 times the reserved rate, go before the session falls more than one behind.
int prompt_batches_on_a_long_lossy_route() {
  const network::Session session{kSender, kReceiver, 100, 1};
  const network::Network even = network_of(session, {kRentedMbps, kRentedMbps, kRentedMbps});
  std::vector<network::Link> links = even.links();
  links[0].latency_ms = links[1].latency_ms = 400;
  StreamMesh mesh({even.nodes(), links, {}}, session, {}, 1, PacketFaults{.loss = 0.001});
  for (int batch = 0; batch < 100; ++batch) {
    mesh.offer(2'000'000);
    mesh.mesh.time.run_for(100ms);
    EXPECT_TRUE(mesh.plan_uses(kRelays[0]));
    if (mesh.offered_bytes - mesh.delivered_bytes > 2'000'000) return batch;
  }
  return 100;
}

TEST(SlowestRoute, ThatIsLongAndLosesPacketsHoldsNoSessionToItsReserve) {
  const int batches = prompt_batches_on_a_long_lossy_route();
  EXPECT_GE(batches, 40);
  known_bug("it falls behind", [&] { EXPECT_EQ(batches, 100) << "it falls behind"; });
}

/// The session keeps its reserve on a route that it cannot avoid, and then needs what has queued there.
TEST(SlowestRoute, HoldsUpNoStreamOnceAnotherRouteFails) {
  const network::Session session{kSender, kReceiver, 16, 1};
  StreamMesh mesh(network_of(session, {10, 10, 10}), session);
  mesh.mesh.set_width(kSender, kRelays[0], 0.3);
  mesh.offer(100'000'000);
  mesh.mesh.time.run_for(10s);
  ASSERT_LT(mesh.longest_stall, 1s);
  mesh.kill(kRelays[1]);
  mesh.mesh.time.run_for(30s);
  // A stall is measured only when it ends.
  const uint64_t delivered_bytes = mesh.delivered_bytes;
  ASSERT_TRUE(mesh.mesh.time.run_until([&] { return mesh.delivered_bytes > delivered_bytes; }, 10min));
  EXPECT_LT(mesh.longest_stall, 2s);
  EXPECT_LT(mesh.report().resent_generations, 20U);
}

TEST(SlowestRoute, LosesNoSymbolsThoughTheSessionCannotAvoidIt) {
  const network::Session session{kSender, kReceiver, 160, 1};
  StreamMesh mesh(network_of(session, {100, 100, 100}), session);
  mesh.mesh.set_width(kSender, kRelays[0], 0.2);
  mesh.offer(1'000'000'000);
  mesh.mesh.time.run_for(30s);
  ASSERT_GT(mesh.delivered_bytes, 100'000'000U);
  const uint64_t shed = mesh.sender().endpoint->counters().dropped_frames.at("shed");
  known_bug("it sheds", [&] { EXPECT_EQ(shed, 0U) << "it sheds"; });
}

TEST(SlowestRoute, LosesNoSymbolsThoughItAloneIsUnderTheReserve) {
  SlowerThanRented routes(250, {60, kRentedMbps, kRentedMbps});
  EXPECT_GT(routes.mbps_for(10s), 0.9 * 120);
  EXPECT_EQ(routes.shed_frames(), 0U);
}

/// Its marks travel with the few frames that it passes, and so come too seldom.
TEST(SlowestRoute, LosesNoSymbolsThoughItCarriesATwelfthOfItsShare) {
  SlowerThanRented routes(250, {10, kRentedMbps, kRentedMbps});
  EXPECT_GT(routes.mbps_for(5s), 0.9 * 20);
  EXPECT_EQ(routes.shed_frames(), 0U);
}

TEST(SlowestRoute, CannotHoldASessionUnderItsReserveByItself) {
  const network::Session session{kSender, kReceiver, 100, 1};
  StreamMesh mesh(network_of(session, {kRentedMbps, kRentedMbps, kRentedMbps}), session);
  mesh.mesh.on_arrival = [](NodeId from, Buffer frame) {
    if (from == kRelays[0] && wire::summarise(frame.view())) frame.writable()[1] |= wire::kMarkCongested;
  };
  constexpr Duration kTime = 20s;
  mesh.offer(10'000'000'000);
  mesh.mesh.time.run_for(kTime);
  EXPECT_GT(8e-6 * static_cast<double>(mesh.delivered_bytes), session.mbps * to_seconds(kTime - 2s));
  EXPECT_LT(mesh.longest_stall, 600ms);
}

TEST(SlowestRoute, ASessionThatIsHeldToASmallReserveStillDeliversOften) {
  const network::Session session{kSender, kReceiver, 2, 1};
  StreamMesh mesh(network_of(session, {kRentedMbps, kRentedMbps, kRentedMbps}), session);
  mesh.mesh.on_arrival = [](NodeId /*from*/, Buffer frame) {
    if (wire::summarise(frame.view())) frame.writable()[1] |= wire::kMarkCongested;
  };
  mesh.offer(10'000'000'000);
  mesh.mesh.time.run_for(10s);
  mesh.longest_stall = {};
  const uint64_t before = mesh.delivered_bytes;
  mesh.mesh.time.run_for(10s);
  EXPECT_LT(mesh.longest_stall, 600ms);
  EXPECT_GE(8e-6 * static_cast<double>(mesh.delivered_bytes - before), 9 * session.mbps);
}

TEST(SlowestRoute, ASessionThatIsHeldToATinyReserveStillDeliversOften) {
  const network::Session session{kSender, kReceiver, 0.2, 1};
  StreamMesh mesh(network_of(session, {20, 20, 20}, 150), session);
  mesh.mesh.on_arrival = [](NodeId /*from*/, Buffer frame) {
    if (wire::summarise(frame.view())) frame.writable()[1] |= wire::kMarkCongested;
  };
  mesh.offer(1'000'000'000);
  mesh.mesh.time.run_for(20s);
  mesh.longest_stall = {};
  const uint64_t before = mesh.delivered_bytes;
  mesh.mesh.time.run_for(20s);
  EXPECT_LT(mesh.longest_stall / 1ms, 1000);
  EXPECT_GE(8e-6 * static_cast<double>(mesh.delivered_bytes - before), 18 * session.mbps);
}

/// For two minutes, on a busy link that was rented at 10 Mbit/s.
bool stays_connected_at(double kbps) {
  const network::Session session{kSender, kReceiver, 2, 1};
  StreamMesh mesh(network_of(session, {10, 10, 10}), session, {}, 1, PacketFaults{});
  mesh.mesh.set_width(kSender, kRelays[0], kbps / 10'000);
  mesh.offer(5'000'000);
  for (Duration passed{}; passed < 2min; passed += 10ms) {
    mesh.mesh.time.run_for(10ms);
    if (!std::ranges::all_of(mesh.sender().endpoint->counters().links, &protocol::LinkCounters::up)) return false;
  }
  return true;
}

TEST(SlowestRoute, KeepsItsConnectionThoughItCarriesTensOfKilobits) {
  for (const double kbps : {50, 30, 20, 15}) EXPECT_TRUE(stays_connected_at(kbps)) << kbps;
}

TEST(SlowestRoute, KeepsItsConnectionAtWidthsThatDropEveryPing) {
  for (const double kbps : {80, 75, 63, 60, 57, 54, 46, 41, 37, 35, 23, 16})
    EXPECT_TRUE(stays_connected_at(kbps)) << kbps;
}

TEST(SlowestRoute, KeepsItsConnectionThoughItCarriesTwelveKilobitsOrFewer) {
  known_bug("stays_connected_at", 32, [](uint64_t run) {
    const double kbps = 12 - 0.25 * static_cast<double>(run);
    EXPECT_TRUE(stays_connected_at(kbps)) << kbps;
  });
}

TEST(LongLink, WhatItReleasesAfterARepairIsHeldAtTheReceiver) {
  const network::Session session{kSender, kReceiver, 1500, 1};
  StreamMesh mesh(network_of(session, {kRentedMbps, kRentedMbps, kRentedMbps}, 150), session);
  mesh.offer(200'000'000);
  for (const NodeId relay : {kRelays[1], kRelays[2]}) mesh.process(relay).pause();
  mesh.mesh.time.run_for(1200ms);
  for (const NodeId relay : {kRelays[1], kRelays[2]}) mesh.process(relay).resume();
  EXPECT_TRUE(mesh.drain(10s));
  EXPECT_EQ(mesh.receiver().endpoint->counters().dropped_frames.at("over_budget"), 0U);
  EXPECT_EQ(mesh.sender().endpoint->counters().dropped_frames.at("shed"), 0U);
}

}  // namespace
}  // namespace relaymesh::testing::slowest_route_test
