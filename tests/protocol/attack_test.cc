#include <gtest/gtest.h>

#include "planner/stripes.h"
#include "protocol/small_mesh.h"
#include "support/attack_trial.h"

namespace relaymesh::testing {
namespace {

using adversary::Misbehaviour;

/// All times are virtual.
class AttackOnThinnestCut : public ::testing::TestWithParam<std::tuple<uint32_t, std::string_view>> {
 protected:
  static Misbehaviour misbehaviour() { return adversary::parse_misbehaviour(std::get<1>(GetParam())).value(); }

  static AttackOutcome play(Attack attack) {
    attack.misbehaviour = misbehaviour();
    attack.mbps = 20;
    const AttackOutcome outcome = run_attack(small_network(), small_session(std::get<0>(GetParam())), attack);
    EXPECT_TRUE(outcome.delivered);
    EXPECT_LE(outcome.longest_stall, 2s);
    EXPECT_FALSE(outcome.named_an_honest_relay);
    EXPECT_FALSE(outcome.refused_or_doubted);
    return outcome;
  }
};

TEST_P(AttackOnThinnestCut, CostsNoResendWithoutReplanning) {
  const AttackOutcome outcome = play({.duration = 6s, .replanning = false});
  EXPECT_GT(outcome.generations, 30U);
  EXPECT_EQ(outcome.resent, 0U);
}

TEST_P(AttackOnThinnestCut, IsRoutedRoundAtABoundedPrice) {
  const AttackOutcome outcome = play({.duration = 10s});
  EXPECT_LE(outcome.bill_ratio, 1.3);
  if (misbehaviour() != Misbehaviour::kFlip && misbehaviour() != Misbehaviour::kDrop) return;
  EXPECT_LE(outcome.out_of_plan.value_or(1h), 2s);
  EXPECT_LE(outcome.named.value_or(1h), 10s);
}

TEST_P(AttackOnThinnestCut, NeverStopsTheSessionByMoving) { play({.duration = 6s, .moving = true}); }

INSTANTIATE_TEST_SUITE_P(, AttackOnThinnestCut,
                         ::testing::Combine(::testing::Values(1U, 2U),
                                            ::testing::ValuesIn(adversary::kMisbehaviourNames)));

TEST(Attack, EachRelayOfARecodedPlanInTurnCostsNoResend) {
  StreamMesh mesh(small_network(), small_session(1), {.replanning = false});
  const planner::Plan plan = mesh.report().plan;
  ASSERT_EQ(plan.kind, planner::PlanKind::kRecoded);
  std::set<NodeId> relays;
  for (const planner::PlanLink& link : plan.links) relays.insert(link.to);
  relays.erase(mesh.session.to);
  for (NodeId relay : relays) {
    // Silence is the worst case for deadlines.
    mesh.misbehave(relay, Misbehaviour::kDrop);
    mesh.offer(2'000'000);
    ASSERT_TRUE(mesh.drain());
    mesh.mesh.time.run_for(1s);
    mesh.misbehave(relay, std::nullopt);
  }
  EXPECT_GE(mesh.report().recoded_generations, relays.size());
  EXPECT_EQ(mesh.report().resent_generations, 0U);
}

TEST(Attack, BeyondZNothingWrongArrivesAndTheReceiverReportsIt) {
  StreamMesh mesh(small_network(), small_session(1), {.replanning = false});
  const std::vector<NodeId> uplinks = mesh.mesh.network().neighbours(mesh.session.to);
  mesh.misbehave(uplinks[0], Misbehaviour::kFlip);
  mesh.misbehave(uplinks[1], Misbehaviour::kFlip);
  mesh.offer(500'000);
  mesh.mesh.time.run_for(5s);
  EXPECT_EQ(mesh.delivered_bytes, 0U);
  EXPECT_GT(mesh.receiver().endpoint->inbound().at(0).undecodable, 0U);
  mesh.misbehave(uplinks[1], std::nullopt);
  EXPECT_TRUE(mesh.drain());
}

TEST(Attack, AStandbySessionPaysForOnePathUntilItIsAttacked) {
  network::Session session = small_session(1);
  StreamMesh full(small_network(), session);
  session.surplus = network::Surplus::kStandby;
  StreamMesh standby(small_network(), session);
  for (StreamMesh* mesh : {&full, &standby}) {
    mesh->run_traffic(3s, 20);
    ASSERT_TRUE(mesh->drain());
  }
  EXPECT_LT(standby.dollars, 0.7 * full.dollars);
  EXPECT_TRUE(standby.report().standing_by);

  const planner::Plan stripes = planner::plan_stripes(standby.mesh.network(), session).value();
  standby.misbehave(planner::standby_route(standby.mesh.network(), stripes)[1], Misbehaviour::kDrop);
  standby.run_traffic(3s, 20);
  EXPECT_TRUE(standby.drain());
  EXPECT_FALSE(standby.report().standing_by);
  EXPECT_LE(standby.longest_stall, 2s);
}

}  // namespace
}  // namespace relaymesh::testing
