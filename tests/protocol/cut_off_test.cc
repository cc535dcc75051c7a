// All times are virtual.

#include <gmock/gmock.h>

#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

using protocol::SessionState;

/// The bank with three uplinks sends or receives, and the session is busy or has been silent since the failures.
class CutOff : public ::testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  static network::Session session() {
    const network::Session inbound = small_session(1);
    return std::get<0>(GetParam()) ? *small_network().find_session(inbound.to, inbound.from) : inbound;
  }

  void run(Duration duration) { mesh.run_traffic(duration, std::get<1>(GetParam()) ? 20 : 0); }

  StreamMesh mesh{small_network(), session()};
  std::vector<NodeId> uplinks = mesh.mesh.network().neighbours(small_session(1).to);
};

TEST_P(CutOff, NothingIsSentSoonAfterASecondUplinkFallsSilent) {
  mesh.run_traffic(1s, 20);
  mesh.kill(uplinks[0]);
  run(2s);
  mesh.offer(1000);
  ASSERT_TRUE(mesh.drain());
  mesh.process(uplinks[1]).pause();
  run(1s);
  const uint64_t generations = mesh.report().generations;
  mesh.run_traffic(3s, 20);
  EXPECT_EQ(mesh.report().generations, generations);
  EXPECT_TRUE(mesh.report().checking_routes);

  mesh.process(uplinks[1]).resume();
  EXPECT_TRUE(mesh.drain(3s));
}

TEST_P(CutOff, NothingIsSentSoonAfterASecondUplinkFallsSilentWhenEveryLinkLags) {
  for (const network::Link& link : mesh.mesh.network().links()) mesh.mesh.set_jitter(link.from, link.to, 100ms);
  mesh.run_traffic(2s, 20);
  mesh.kill(uplinks[0]);
  run(2s);
  mesh.process(uplinks[1]).pause();
  run(1500ms);
  const uint64_t generations = mesh.report().generations;
  mesh.run_traffic(3s, 20);
  EXPECT_EQ(mesh.report().generations, generations);
}

TEST_P(CutOff, ABriefSilenceRefusesNoBatch) {
  mesh.run_traffic(1s, 20);
  for (size_t place : {0, 1}) mesh.process(uplinks[place]).pause();
  mesh.run_traffic(1400ms, 20);
  for (size_t place : {0, 1}) mesh.process(uplinks[place]).resume();
  EXPECT_TRUE(mesh.drain(3s));
  EXPECT_THAT(mesh.sender().states, ::testing::Not(::testing::Contains(SessionState::kInfeasible)));
}

TEST_P(CutOff, OneSilentUplinkHoldsNothingBack) {
  mesh.run_traffic(1s, 20);
  mesh.process(uplinks[1]).pause();
  run(2s);
  mesh.run_traffic(2s, 20);
  EXPECT_TRUE(mesh.drain(1s));
  EXPECT_LT(mesh.longest_stall, 1s);
}

TEST_P(CutOff, APauseOfTheGatewayItselfSilencesNoUplink) {
  mesh.run_traffic(1s, 20);
  ASSERT_TRUE(mesh.drain());
  VirtualNode& gateway = std::get<0>(GetParam()) ? mesh.sender().node : mesh.receiver().node;
  gateway.pause();
  mesh.mesh.time.run_for(3s);
  gateway.resume();
  mesh.offer(1000);
  EXPECT_TRUE(mesh.drain(300ms));
}

INSTANTIATE_TEST_SUITE_P(, CutOff, ::testing::Combine(::testing::Bool(), ::testing::Bool()));

/// The receiver is cut off for this many ms, on real links that lose packets. Past 30 s they are down, and must dial.
class ReturningBank : public ::testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  void SetUp() override {
    mesh.run_traffic(1s, 5);
    for (NodeId relay : uplinks) cut_both_ways(relay, true);
    mesh.run_traffic(1ms * std::get<0>(GetParam()), std::get<1>(GetParam()) ? 2 : 0);
  }
  void cut_both_ways(NodeId relay, bool is_cut) {
    mesh.mesh.cut(relay, mesh.session.to, is_cut);
    mesh.mesh.cut(mesh.session.to, relay, is_cut);
  }

  StreamMesh mesh{small_network(), small_session(1), {}, 1, PacketFaults{.loss = 0.01}};
  std::vector<NodeId> uplinks = mesh.mesh.network().neighbours(mesh.session.to);
};

TEST_P(ReturningBank, CostsNoRefusalWhileItsLinksComeBackOneByOne) {
  for (NodeId relay : uplinks) {
    cut_both_ways(relay, false);
    mesh.run_traffic(100ms, 5);
  }
  mesh.run_traffic(4s, 5);
  EXPECT_TRUE(mesh.drain());
  EXPECT_THAT(mesh.sender().states, ::testing::Not(::testing::Contains(SessionState::kInfeasible)));
}

TEST_P(ReturningBank, GetsNothingAndIsInDoubtWithinThreeSecondsIfOnlyOneDoes) {
  cut_both_ways(uplinks[0], false);
  mesh.offer(1000);
  mesh.run_traffic(2s, 20);
  const uint64_t generations = mesh.report().generations;
  mesh.run_traffic(1s, 20);
  EXPECT_TRUE(mesh.turns_batches_away());
  mesh.run_traffic(10s, 20, [&] { EXPECT_TRUE(mesh.turns_batches_away()); });
  EXPECT_EQ(mesh.report().generations, generations);
  EXPECT_EQ(mesh.report().state, SessionState::kInfeasible);
}

INSTANTIATE_TEST_SUITE_P(, ReturningBank,
                         ::testing::Combine(::testing::Values(700, 1000, 1500, 2200, 3100, 17000, 37000),
                                            ::testing::Bool()));

}  // namespace
}  // namespace relaymesh::testing
