// A session whose cheap links are full, beside dearer ones that have room. All times are virtual.

#include <gtest/gtest.h>

#include "planner/allocation.h"
#include "protocol/sending/spill_allowance.h"
#include "support/stream_mesh.h"

namespace relaymesh::testing::spill_test {
namespace {

constexpr NodeId kSender{0};
constexpr NodeId kReceiver{1};
const network::Session kSession{kSender, kReceiver, 70, 1};
constexpr size_t kCheapRoutes = 3;
constexpr auto kFirstDearRelay = static_cast<NodeId>(2 + kCheapRoutes);

network::Network network_of(double premium) {
  std::vector<network::Node> nodes{{"sender", network::NodeKind::kSite, "", "", 10'000},
                                   {"receiver", network::NodeKind::kSite, "", "", 10'000}};
  std::vector<network::Link> links;
  for (size_t route = 0; route < 2 * kCheapRoutes; ++route) {
    const auto relay = static_cast<NodeId>(nodes.size());
    const std::string name = "relay" + std::to_string(route);
    nodes.push_back({name, network::NodeKind::kRelay, name, "", 10'000});
    const double price = route < kCheapRoutes ? 0.01 : 0.01 * (1 + premium);
    const double mbps = route < kCheapRoutes ? 40 : 200;
    links.insert(links.end(), {{kSender, relay, price, mbps, 5}, {relay, kReceiver, price, mbps, 5}});
  }
  return {nodes, links, {kSession}};
}

/// The cheap routes are the session's own, and it has earned an allowance on them.
class Bursting {
 public:
  Bursting(double premium, double spill_share, bool are_full = true)
      : mesh(network_of(premium), kSession, {.spill_share = spill_share}) {
    planner::Advice advice = planner::allocate(network_of(100), {.threads = 1}).verdicts.at(0).advice.value();
    if (!are_full) {
      advice.reserved_mbps /= 10;
      advice.unreserved = std::make_shared<planner::Load>();
    }
    EXPECT_TRUE(mesh.sender().endpoint->advise(advice));
    for (int batch = 0; batch < 100; ++batch) {
      mesh.offer(600'000);
      mesh.mesh.time.run_for(100ms);
    }
  }

  double seconds_for_a_burst(uint64_t bytes = 20'000'000) {
    const Instant began = mesh.mesh.time.now();
    mesh.offer(bytes);
    EXPECT_TRUE(mesh.drain(10s));
    return to_seconds(mesh.mesh.time.now() - began);
  }

  StreamMesh mesh;
};

TEST(Spilling, AddsFewBytesThoughALongerWayIsHardlyDearer) {
  const network::Network direct = network_of(0);
  std::vector<network::Node> nodes = direct.nodes();
  std::vector<network::Link> links;
  for (network::Link link : direct.links()) {
    for (int hop = 0; hop < 2 && link.from >= kFirstDearRelay; ++hop) {
      const auto next = static_cast<NodeId>(nodes.size());
      const std::string name = "hop" + std::to_string(nodes.size());
      nodes.push_back({name, network::NodeKind::kRelay, name, "", 10'000});
      links.push_back({link.from, next, 0.0001, link.capacity_mbps, 1});
      link.from = next;
    }
    links.push_back(link);
  }
  StreamMesh mesh({nodes, links, {kSession}}, kSession);
  const planner::Advice advice = planner::allocate(network_of(100), {.threads = 1}).verdicts.at(0).advice.value();
  ASSERT_TRUE(mesh.sender().endpoint->advise(advice));
  mesh.offer(100'000'000);
  ASSERT_TRUE(mesh.drain(30s));
  EXPECT_LT(static_cast<double>(mesh.billed_bytes) / 100e6 / advice.optimum_link_bytes, 1.06);
}

TEST(Spilling, ShortensABurstAndLeavesSteadyTrafficOnTheCheapLinks) {
  Bursting thrifty(0.1, 0);
  Bursting spilling(0.1, 0.02);
  EXPECT_EQ(spilling.mesh.counters(kFirstDearRelay).forwarded_bytes, 0U);
  EXPECT_LT(spilling.seconds_for_a_burst(), 0.7 * thrifty.seconds_for_a_burst());
  EXPECT_LT(spilling.mesh.dollars, 1.02 * thrifty.mesh.dollars);
  EXPECT_EQ(spilling.mesh.wrong_pieces, 0U);
}

TEST(Spilling, ShortensABurstOnANarrowPlanThatIsMostlyUnreserved) {
  EXPECT_LT(Bursting(0.1, 0.02, false).seconds_for_a_burst(), 0.7 * Bursting(0.1, 0, false).seconds_for_a_burst());
}

TEST(Spilling, CostsNoMoreThanItsShareHoweverDearTheLinks) {
  Bursting thrifty(2, 0);
  Bursting spilling(2, 0.02);
  for (int burst = 0; burst < 5; ++burst) {
    thrifty.seconds_for_a_burst(70'000'000);
    spilling.seconds_for_a_burst(70'000'000);
  }
  EXPECT_GT(spilling.mesh.dollars, 1.01 * thrifty.mesh.dollars);
  EXPECT_LT(spilling.mesh.dollars, 1.025 * thrifty.mesh.dollars);
}

TEST(Spilling, KeepsTheLastOfItsAllowanceForTheLongestWaits) {
  protocol::SpillAllowance allowance(0.02);
  EXPECT_FALSE(allowance.pays_for(1h));
  allowance.earn(50, 1);
  EXPECT_FALSE(allowance.pays_for(200ms));
  EXPECT_TRUE(allowance.pays_for(300ms, 0.5));
  allowance.spend(0.9);
  EXPECT_FALSE(allowance.pays_for(2s, 0.5));
  EXPECT_TRUE(allowance.pays_for(2s, 0.1));
  EXPECT_TRUE(allowance.pays_for(3s, 0.5));
  allowance.spend(0.2);
  EXPECT_FALSE(allowance.pays_for(1h));
}

TEST(Spilling, SurvivesABadRelayOnItsOwnStripes) {
  Bursting spilling(0.1, 0.02);
  spilling.mesh.misbehave(kFirstDearRelay, adversary::Misbehaviour::kFlip);
  spilling.seconds_for_a_burst();
  EXPECT_GT(spilling.mesh.counters(kFirstDearRelay).forwarded_bytes, 0U);
  EXPECT_EQ(spilling.mesh.report().resent_generations, 0U);
  EXPECT_EQ(spilling.mesh.wrong_pieces, 0U);
}

}  // namespace
}  // namespace relaymesh::testing::spill_test
