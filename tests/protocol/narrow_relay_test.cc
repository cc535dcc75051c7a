// Links that carry a third less than the map says and the traffic needs. All times are virtual.

#include <gmock/gmock.h>

#include "planner/refine.h"
#include "protocol/drawn_network.h"
#include "support/known_bug.h"
#include "support/stream_mesh.h"

namespace relaymesh::testing::narrow_relay_test {
namespace {

constexpr NodeId kSender{0};
constexpr NodeId kReceiver{1};
const network::Session kSession{kSender, kReceiver, 300, 1};

struct Shape {
  size_t routes = 0;
  size_t narrow = 0;
};

/// Routes of two relays each. The session needs three of them at 150 Mbit/s, and any others are dear.
network::Network network_of(Shape shape) {
  std::vector<network::Node> nodes{{"sender", network::NodeKind::kSite, "", "", 10'000},
                                   {"receiver", network::NodeKind::kSite, "", "", 10'000}};
  std::vector<network::Link> links;
  for (size_t route = 0; route < shape.routes; ++route) {
    const auto near = static_cast<NodeId>(nodes.size());
    const auto far = static_cast<NodeId>(nodes.size() + 1);
    for (const char* side : {"near", "far"}) {
      const std::string name = side + std::to_string(route);
      nodes.push_back({name, network::NodeKind::kRelay, name, "", 10'000});
    }
    links.insert(links.end(), {{kSender, near, 0.01, 200, 2},
                               {near, far, route < 3 ? 0.01 : 0.1, route < shape.narrow ? 100.0 : 200.0, 10},
                               {far, kReceiver, 0.01, 200, 2}});
  }
  return {nodes, links, {kSession}};
}

/// Gives the sender a map on which every link is as wide as it was rented.
void hide_the_narrowing(StreamMesh& mesh, Shape shape) {
  auto rented = std::make_shared<network::Map>(*mesh.mesh.map());
  rented->network = network_of({shape.routes});
  ++rented->version;
  mesh.sender().endpoint->set_map(rented, mesh.mesh.credentials(kSender));
  ASSERT_TRUE(mesh.sender().endpoint->advise(planner::refine(rented->network, kSession)));
}

class NarrowRelay : public ::testing::TestWithParam<Shape> {};

TEST_P(NarrowRelay, ThinsNoSurplusAndStallsNothing) {
  StreamMesh mesh(network_of(GetParam()), kSession);
  hide_the_narrowing(mesh, GetParam());
  constexpr Duration kTime = 20s;
  mesh.run_traffic(kTime, kSession.mbps);
  const double mbps = 8e-6 * static_cast<double>(mesh.delivered_bytes) / to_seconds(kTime);
  EXPECT_GT(mbps, 0.9 * 200) << "which every stripe at 100 Mbit/s allows";
  EXPECT_TRUE(mesh.drain(30s));
  mesh.mesh.time.run_for(15s);
  EXPECT_LT(mesh.longest_stall, 2s);
  for (size_t relay = 2; relay < 2 + 2 * GetParam().routes; ++relay)
    EXPECT_EQ(mesh.counters(static_cast<NodeId>(relay)).dropped_frames.at("shed"), 0U);
}

INSTANTIATE_TEST_SUITE_P(Routes, NarrowRelay, ::testing::Values(Shape{4, 1}, Shape{3, 2}, Shape{3, 3}, Shape{4, 2}));

/// The session has reserved 1 Mbit/s, so only its burst meets a queue, and the way round is dearer.
Duration time_for_a_burst_past(std::initializer_list<const char*> limping, double width) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 a-r4$ a-r5$ r1-b r2-b r3-b r4-b$ r5-b$");
  StreamMesh mesh(id.network(), {id["a"], id["b"], 1, 1});
  mesh.run_traffic(3s, 1);
  for (const char* relay : limping) {
    EXPECT_TRUE(mesh.plan_uses(id[relay]));
    mesh.mesh.set_width(id[relay], id["b"], width);
  }
  const Instant began = mesh.mesh.time.now();
  mesh.offer(60'000'000);
  EXPECT_TRUE(mesh.drain(2min));
  return mesh.mesh.time.now() - began;
}

TEST(LimpingRelay, IsLeftThoughItCarriesTheReserve) {
  const Duration taken = time_for_a_burst_past({"r1"}, 0.02);
  known_bug("taken", [&] { EXPECT_LT(taken / 1ms, 2000); });
}

TEST(LimpingRelay, HoldsUpNoGenerationThatNeedsItOnceItIsLeft) {
  const Duration taken = time_for_a_burst_past({"r1", "r2"}, 0.02);
  known_bug("taken", [&] { EXPECT_LT(taken / 1ms, 2000); });
}

TEST(NarrowRelayWithNoWayRound, CannotSlowTheSessionWhichReportsItsSurplusShort) {
  constexpr Shape kShape{3, 1};
  StreamMesh mesh(network_of(kShape), kSession);
  hide_the_narrowing(mesh, kShape);
  mesh.run_traffic(8s, kSession.mbps);
  EXPECT_EQ(mesh.report().state, protocol::SessionState::kDegraded);
  EXPECT_THAT(mesh.report().cut_links, ::testing::ElementsAre(protocol::LinkEnds{NodeId{2}, NodeId{3}}));
  EXPECT_TRUE(mesh.drain(2s));
  mesh.run_traffic(15s, 1);
  EXPECT_EQ(mesh.report().state, protocol::SessionState::kProtected);
}

}  // namespace
}  // namespace relaymesh::testing::narrow_relay_test
