#include <gmock/gmock.h>

#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

using protocol::SessionState;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Not;

/// All times are virtual.
class Session : public ::testing::Test {
 protected:
  bool becomes(SessionState state, Duration limit) {
    return mesh.mesh.time.run_until([&] { return mesh.sender().endpoint->state(mesh.session.to) == state; }, limit);
  }
  void cut(NodeId node, bool is_cut) {
    for (NodeId other : mesh.mesh.network().neighbours(node)) {
      mesh.mesh.cut(node, other, is_cut);
      mesh.mesh.cut(other, node, is_cut);
    }
  }
  /// A relay of the present plan that is neither bank's neighbour.
  NodeId inner_relay() {
    const network::Network& network = mesh.mesh.network();
    for (const planner::PlanLink& link : mesh.report().plan.links) {
      if (!network.link_between(link.from, mesh.session.from) && !network.link_between(link.from, mesh.session.to) &&
          network.is_relay(link.from)) {
        return link.from;
      }
    }
    throw std::logic_error("the plan has no inner relay");
  }

  StreamMesh mesh{small_network(), small_session(1)};
  std::vector<NodeId> uplinks = mesh.mesh.network().neighbours(mesh.session.to);
};

TEST_F(Session, CountsTheSameCostAsWhatCrossedTheLinks) {
  const double before = mesh.dollars - mesh.report().dollars.total();
  mesh.run_traffic(3s, 40);
  ASSERT_TRUE(mesh.drain());
  EXPECT_NEAR(mesh.report().dollars.total() / (mesh.dollars - before), 1, 0.005);
  EXPECT_GT(mesh.report().recoded_generations, 0U);
  EXPECT_EQ(mesh.report().plan_changes, 1U) << "only from its own stripes to the advice";
}

TEST_F(Session, LeavesADeadRelayAndReturnsToItsAdviceAfterwards) {
  const planner::Plan advised = mesh.report().plan;
  const NodeId relay = inner_relay();
  mesh.run_traffic(1s, 100);
  mesh.kill(relay);
  mesh.run_traffic(1s, 100);
  EXPECT_FALSE(mesh.plan_uses(relay));
  mesh.start(relay);
  mesh.run_traffic(4s, 20);
  EXPECT_EQ(mesh.report().plan, advised);
  EXPECT_TRUE(mesh.drain());
  EXPECT_EQ(mesh.report().resent_generations, 0U);
  EXPECT_THAT(mesh.sender().states, IsEmpty());
}

TEST_F(Session, LeavesASilentRelay) {
  const NodeId relay = inner_relay();
  cut(relay, true);
  mesh.run_traffic(2s, 100);
  EXPECT_FALSE(mesh.plan_uses(relay));
  EXPECT_TRUE(mesh.drain());
  EXPECT_EQ(mesh.report().resent_generations, 0U);
}

TEST_F(Session, AFlappingRelayCausesNoStormOfPlans) {
  const NodeId relay = inner_relay();
  for (int flap = 0; flap < 40; ++flap) {
    mesh.kill(relay);
    mesh.run_traffic(250ms, 20);
    mesh.start(relay);
    mesh.run_traffic(250ms, 20);
  }
  EXPECT_TRUE(mesh.drain());
  EXPECT_LT(mesh.report().plan_changes, 20U);
}

TEST_F(Session, IsInfeasibleBeyondZEvenWhileIdleAndRecoversByItself) {
  mesh.kill(uplinks[0]);
  mesh.kill(uplinks[1]);
  ASSERT_TRUE(becomes(SessionState::kInfeasible, 2s));
  EXPECT_THAT(mesh.report().cut, Not(IsEmpty()));
  mesh.offer(100'000);
  mesh.mesh.time.run_for(3s);
  EXPECT_EQ(mesh.report().generations, 0U);

  mesh.start(uplinks[0]);
  EXPECT_TRUE(becomes(SessionState::kProtected, 2s));
  EXPECT_TRUE(mesh.drain());
}

TEST_F(Session, StaysInfeasibleAsMoreNeighboursFindBothRelaysDead) {
  mesh.kill(uplinks[0]);
  mesh.kill(uplinks[1]);
  ASSERT_TRUE(becomes(SessionState::kInfeasible, 2s));
  mesh.offer(100'000);
  mesh.sender().states.clear();
  mesh.mesh.time.run_for(30s);
  EXPECT_THAT(mesh.sender().states, IsEmpty());
}

TEST(SessionOnTwoUplinks, IsDegradedByOneFailureAndKeepsSending) {
  network::Session session = small_session(1);
  session.z = 2;
  StreamMesh mesh(small_network(), session);
  mesh.kill(mesh.mesh.network().neighbours(session.to).front());
  mesh.run_traffic(3s, 20);
  EXPECT_THAT(mesh.sender().states, ElementsAre(SessionState::kDegraded));
  EXPECT_TRUE(mesh.drain());
  EXPECT_EQ(mesh.report().resent_generations, 0U);
}

TEST_F(Session, APeerThatIsDownBlamesNoRelay) {
  for (const bool silently : {false, true}) {
    mesh.receiver().node.kill(silently);
    mesh.run_traffic(8s, 5);
    EXPECT_EQ(mesh.report().state, SessionState::kPeerDown);
    EXPECT_THAT(mesh.sender().endpoint->health().failing_links, IsEmpty());
    EXPECT_EQ(mesh.report().resent_generations, 0U);
    mesh.start(mesh.session.to);
    EXPECT_TRUE(mesh.drain());
  }
  EXPECT_FALSE(mesh.has_refused_or_doubted());
}

TEST_F(Session, AnObserverThatWasPausedAccusesNoOne) {
  for (int pause = 0; pause < 5; ++pause) {
    mesh.run_traffic(730ms, 20);
    mesh.sender().node.pause();
    mesh.mesh.time.run_for(4s);
    mesh.sender().node.resume();
    mesh.run_traffic(1s, 20, [&] { EXPECT_THAT(mesh.sender().endpoint->health().suspects, IsEmpty()); });
  }
  EXPECT_TRUE(mesh.drain());
  EXPECT_FALSE(mesh.has_refused_or_doubted());
}

TEST_F(Session, AMeshThatIsSlowEverywhereDeliversAndNamesNoOne) {
  Random random = Random::from_seed(3);
  std::set<NodeId> stalled;
  mesh.run_traffic(20s, 10, [&] {
    // Each relay stalls for a quarter of a second on average, a third of the time.
    for (size_t node = 0; node < mesh.mesh.network().nodes().size(); ++node) {
      const auto relay = static_cast<NodeId>(node);
      if (!mesh.mesh.network().is_relay(relay) || random.below(stalled.contains(relay) ? 25 : 50) != 0) continue;
      stalled.erase(relay) > 0 ? mesh.process(relay).resume() : (stalled.insert(relay), mesh.process(relay).pause());
    }
    ASSERT_THAT(mesh.sender().endpoint->health().suspects, IsEmpty());
  });
  for (NodeId relay : stalled) mesh.process(relay).resume();
  EXPECT_TRUE(mesh.drain());
  EXPECT_FALSE(mesh.has_refused_or_doubted());
  EXPECT_LT(mesh.report().resent_generations, mesh.report().generations / 5);
}

TEST_F(Session, AClockThatStepsBackLocksNoOneOut) {
  mesh.run_traffic(1s, 20);
  ASSERT_TRUE(mesh.drain());
  mesh.kill(mesh.session.from);
  mesh.start(mesh.session.from);
  mesh.sender().node.wall_offset = -6h;
  mesh.run_traffic(1s, 20);
  EXPECT_TRUE(mesh.drain(3s));
}

TEST_F(Session, ACloneDisplacesTheGatewayBeforeIt) {
  for (const NodeId bank : {mesh.session.from, mesh.session.to}) {
    const StreamMesh::Bank& old = bank == mesh.session.from ? mesh.sender() : mesh.receiver();
    mesh.start(bank);
    mesh.mesh.time.run_for(3s);
    EXPECT_TRUE(old.displaced);
    mesh.offer(100'000);
    EXPECT_TRUE(mesh.drain());
  }
  EXPECT_FALSE(mesh.sender().displaced);
  EXPECT_FALSE(mesh.receiver().displaced);
}

TEST_F(Session, AQuestionIsAnsweredOnceEvenWithRoutesCut) {
  cut(uplinks[0], true);
  cut(uplinks[1], true);
  std::vector<Bytes> answers;
  mesh.channel()->ask(Bytes(protocol::kMaxQuestionBytes, 7), protocol::kMaxAnswerBytes,
                      [&](ByteView answer) { answers.push_back(to_bytes(answer)); });
  mesh.mesh.time.run_for(5s);
  EXPECT_THAT(answers, ElementsAre(Bytes(protocol::kMaxQuestionBytes, 7)));
}

TEST_F(Session, ThinAdviceIsRefusedAndChangesNothing) {
  const planner::Plan before = mesh.report().plan;
  planner::Advice thin{mesh.session.from, mesh.session.to, 1, 0, 0, {before}};
  thin.plans[0].source_symbols += 2;
  EXPECT_FALSE(mesh.sender().endpoint->advise(thin));
  EXPECT_EQ(mesh.report().plan, before);
}

}  // namespace
}  // namespace relaymesh::testing
