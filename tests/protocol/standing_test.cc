// What a session says of itself when relays fail, and how soon. All times are virtual.

#include <gmock/gmock.h>

#include "protocol/blame/health.h"
#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

using protocol::Hold;
using protocol::SessionState;
using ::testing::AllOf;
using ::testing::Gt;
using ::testing::IsEmpty;
using ::testing::Lt;
using ::testing::UnorderedElementsAre;
using ::testing::UnorderedElementsAreArray;

class Standing : public ::testing::Test {
 protected:
  /// Under a trickle of batches.
  Duration time_until(const std::function<bool()>& is_done) {
    const Instant start = mesh.mesh.time.now();
    while (!is_done() && mesh.mesh.time.now() < start + 30s) {
      mesh.offer(3000);
      mesh.mesh.time.run_for(50ms);
    }
    return mesh.mesh.time.now() - start;
  }
  Duration time_until(SessionState state) {
    return time_until([&] { return mesh.report().state == state; });
  }

  void expect_doubt_and_then_refusal() {
    const Duration to_doubt = time_until([&] { return mesh.report().checking_routes; });
    EXPECT_LT(to_doubt, 3s);
    EXPECT_THAT(to_doubt + time_until(SessionState::kInfeasible), AllOf(Gt(10s), Lt(13s)));
  }

  StreamMesh mesh{small_network(), small_session(1)};
  std::vector<NodeId> last_relays = mesh.mesh.network().neighbours(mesh.session.to);
};

TEST_F(Standing, ARefusalNamesTheDeadRelaysAndNotTheOneThatIsLeft) {
  mesh.run_traffic(1s, 20);
  const std::vector dead{last_relays[0], last_relays[1]};
  for (const NodeId relay : dead) mesh.kill(relay);
  EXPECT_LT(time_until(SessionState::kInfeasible), 1s);
  EXPECT_THAT(mesh.report().cut, UnorderedElementsAreArray(dead));
  EXPECT_THAT(mesh.report().cut_links, IsEmpty());
  EXPECT_TRUE(mesh.report().cut_has_failed);
  EXPECT_EQ(mesh.report().held_by, Hold::kCut);
}

TEST_F(Standing, ASenderWithNoRelayLeftNamesThemAll) {
  const std::vector<NodeId> own = mesh.mesh.network().neighbours(mesh.session.from);
  for (const NodeId relay : own) mesh.kill(relay);
  EXPECT_LT(time_until(SessionState::kInfeasible), 3s);
  EXPECT_THAT(mesh.report().cut, UnorderedElementsAreArray(own));
}

TEST_F(Standing, ARefusalForCutLinksNamesThemAndNoRelay) {
  mesh.run_traffic(1s, 20);
  for (const size_t place : {0, 1}) mesh.mesh.cut(last_relays[place], mesh.session.to);
  expect_doubt_and_then_refusal();
  EXPECT_THAT(mesh.report().cut, IsEmpty());
  EXPECT_THAT(mesh.report().cut_links, UnorderedElementsAre(protocol::LinkEnds{last_relays[0], mesh.session.to},
                                                            protocol::LinkEnds{last_relays[1], mesh.session.to}));
}

TEST_F(Standing, CutLinksAreRefusedNoLaterAfterALull) {
  mesh.run_traffic(1s, 20);
  mesh.mesh.time.run_for(20s);
  for (const size_t place : {0, 1}) mesh.mesh.cut(last_relays[place], mesh.session.to);
  expect_doubt_and_then_refusal();
}

TEST_F(Standing, ACutIsRefusedInTimeJustAfterEveryLinkHasAnsweredLate) {
  const auto set_jitter = [&](Duration most) {
    for (const network::Link& link : mesh.mesh.network().links()) mesh.mesh.set_jitter(link.from, link.to, most);
  };
  set_jitter(300ms);
  mesh.run_traffic(6s, 5);
  set_jitter(0ms);
  for (const size_t place : {0, 1}) mesh.process(last_relays[place]).pause();
  expect_doubt_and_then_refusal();
}

TEST_F(Standing, ARelayThatAnswersLateCannotPutOffARefusal) {
  mesh.misbehave(last_relays[0], adversary::Misbehaviour::kDelay);
  mesh.run_traffic(8s, 5);
  for (const size_t place : {0, 1}) mesh.process(last_relays[place]).pause();
  expect_doubt_and_then_refusal();
  mesh.run_traffic(7s, 1);
  mesh.process(last_relays[1]).resume();
  EXPECT_LT(time_until([&] { return mesh.report().state != SessionState::kInfeasible; }), 2s);
}

TEST_F(Standing, ARelayThatAnswersLateCannotHideSilentLastLinksFromFurtherBack) {
  mesh.misbehave(mesh.mesh.network().neighbours(mesh.session.from).front(), adversary::Misbehaviour::kDelay);
  mesh.run_traffic(8s, 5);
  for (const size_t place : {0, 1}) mesh.mesh.cut(last_relays[place], mesh.session.to);
  expect_doubt_and_then_refusal();
}

TEST_F(Standing, ASessionThatSendsOnlySmallBatchesLeavesEveryDeadRelayOfItsPlanAtOnce) {
  mesh.run_traffic(2s, 50);
  const std::vector<planner::PlanNode> nodes = planner::nodes_of(mesh.report().plan);
  for (const planner::PlanNode& node : nodes) {
    if (!mesh.mesh.network().is_relay(node.id)) continue;
    mesh.kill(node.id);
    EXPECT_LE(time_until([&] { return !mesh.plan_uses(node.id); }), 500ms) << index(node.id);
    mesh.start(node.id);
    mesh.run_traffic(3s, 20);
  }
}

TEST_F(Standing, ASilentRelayIsLeftWithinASecondAndAHalf) {
  mesh.run_traffic(2s, 50);
  for (const planner::PlanNode& node : planner::nodes_of(mesh.report().plan)) {
    if (!mesh.mesh.network().is_relay(node.id)) continue;
    mesh.process(node.id).pause();
    mesh.offer(2'000'000);
    EXPECT_LE(time_until([&] { return !mesh.plan_uses(node.id); }), 1500ms) << index(node.id);
    mesh.process(node.id).resume();
    mesh.run_traffic(5s, 20);
  }
}

TEST_F(Standing, ASessionSaysWhatHoldsItBack) {
  EXPECT_EQ(mesh.report().held_by, Hold::kNone);
  mesh.offer(400'000'000);
  mesh.mesh.time.run_for(500ms);
  EXPECT_EQ(mesh.report().held_by, Hold::kPace);
  mesh.receiver().node.pause();
  mesh.mesh.time.run_for(900ms);
  EXPECT_EQ(mesh.report().held_by, Hold::kWindow);
  mesh.mesh.time.run_for(3s);
  EXPECT_EQ(mesh.report().held_by, Hold::kPeer);
}

/// One gateway's evidence on a mesh that carries nothing.
class Evidence : public ::testing::Test {
 protected:
  [[nodiscard]] bool is_closed() const {
    return health.conditions().closed_links.contains(*mesh.network().find_link(link.from, link.to));
  }
  Instant later() {
    mesh.time.run_for(10ms);
    return node.now();
  }

  VirtualMesh mesh{small_network()};
  NodeId self = small_session(1).from;
  VirtualNode& node = mesh.spawn(self);
  protocol::Keyring keyring{mesh.map(), mesh.credentials(self)};
  protocol::Health health{node, keyring, [] {}};
  protocol::LinkEnds link = [&] {
    const NodeId relay = mesh.network().neighbours(self).front();
    return protocol::LinkEnds{relay, mesh.network().neighbours(relay).front()};
  }();
};

TEST_F(Evidence, AReportClosesALinkButBearsOutNoRefusal) {
  health.on_report(link.from, link.to, true);
  EXPECT_TRUE(is_closed());
  EXPECT_THAT(health.tested(), IsEmpty());
}

/// Tests of `link` fail in every round.
class Proof : public Evidence {
 protected:
  Proof() {
    const std::vector<NodeId> others = mesh.network().neighbours(link.from);
    link.to = *std::ranges::find_if(others, [&](NodeId other) { return mesh.network().is_relay(other); });
  }

  void fail_for(Duration duration, protocol::LinkEnds failing, protocol::LinkFault fault,
                wire::NextLink seen = wire::NextLink::kUp) {
    for (const Instant end = node.now() + duration; node.now() < end; mesh.time.run_for(200ms))
      health.fail(failing, fault, later() - 5ms, seen);
  }
  [[nodiscard]] bool is_proved() const { return health.proved().contains(link); }
};

TEST_F(Proof, OfLostSymbolsTakesOneTest) {
  fail_for(200ms, link, protocol::LinkFault::kLost);
  EXPECT_TRUE(is_proved());
}

TEST_F(Proof, OfASilenceTakesTenSecondsWhateverTheLinksEndSaysAndHoweverLateItHasBeen) {
  for (const wire::NextLink seen : {wire::NextLink::kUp, wire::NextLink::kSilent, wire::NextLink::kOverdue}) {
    health.answered_late(link, 1s);
    fail_for(10s, link, protocol::LinkFault::kSilent, seen);
    EXPECT_FALSE(is_proved());
    fail_for(400ms, link, protocol::LinkFault::kSilent, seen);
    EXPECT_TRUE(is_proved());
  }
}

TEST_F(Proof, OfASilenceEndsWithAnyAnswerThoughTheLinkStaysClosed) {
  const Instant long_ago = later();
  fail_for(11s, link, protocol::LinkFault::kSilent);
  ASSERT_TRUE(is_proved());
  health.answered(link, long_ago);
  EXPECT_TRUE(is_closed());
  fail_for(9s, link, protocol::LinkFault::kSilent);
  EXPECT_FALSE(is_proved());
}

TEST_F(Proof, OfASilenceBeginsAgainAfterAGapInItsTests) {
  fail_for(8s, link, protocol::LinkFault::kSilent);
  mesh.time.run_for(5s);
  fail_for(9s, link, protocol::LinkFault::kSilent);
  EXPECT_FALSE(is_proved());
}

TEST_F(Proof, OfAForgeryIsNotRenewedByAShortSilence) {
  fail_for(200ms, link, protocol::LinkFault::kCorrupt);
  const Instant forged = node.now();
  fail_for(5s, link, protocol::LinkFault::kSilent);
  EXPECT_LT(health.proved().at(link).until, forged);
}

TEST_F(Evidence, ALaterSilenceDoesNotHideAForgery) {
  using protocol::LinkFault;
  const NodeId relay = link.from;
  const std::vector<NodeId> others = mesh.network().neighbours(relay);
  const auto fail_all = [&](LinkFault fault) {
    for (const NodeId other : others) health.fail({relay, other}, fault, later());
  };
  fail_all(LinkFault::kCorrupt);
  mesh.time.run_for(3s);
  fail_all(LinkFault::kSilent);
  const protocol::HealthReport report = health.report();
  ASSERT_EQ(report.suspects.size(), 1U);
  ASSERT_FALSE(report.suspects[0].evidence.empty());
  for (const protocol::LinkEvidence& seen : report.suspects[0].evidence) EXPECT_EQ(seen.fault, LinkFault::kCorrupt);
}

TEST_F(Evidence, AnEndTakesBackOnlyItsOwnReport) {
  health.on_report(link.from, link.to, true);
  health.on_report(link.to, link.from, true);
  health.on_report(link.from, link.to, false);
  EXPECT_TRUE(is_closed());
  health.fail(link, protocol::LinkFault::kLost, later());
  health.on_report(link.to, link.from, false);
  EXPECT_TRUE(is_closed());
  health.pass(link, later());
  EXPECT_FALSE(is_closed());
}

TEST_F(Evidence, ARelayThatReportsManyLinksDownIsNotItselfClosed) {
  for (const NodeId other : mesh.network().neighbours(link.from)) health.on_report(link.from, other, true);
  EXPECT_THAT(health.conditions().closed_relays, IsEmpty());
}

TEST_F(Evidence, ABankThatIsBehindCongestsOnlyTheWayToItself) {
  const NodeId slow = small_session(1).to;
  const NodeId other = small_session(2).to;
  for (int round = 0; round < 2; ++round) {
    health.decoded_late(slow, 1s);
    for (const NodeId relay : mesh.network().neighbours(slow)) health.answered_late({relay, slow}, 1s);
    mesh.time.run_for(600ms * (1 - round));
  }
  EXPECT_TRUE(health.is_congested_to(slow));
  EXPECT_EQ(health.lag_to(other), 0s);
}

TEST_F(Evidence, OneRelayCannotPassForACongestedMeshByAllOfItsLinks) {
  health.decoded_late(small_session(1).to, 1s);
  for (const NodeId other : mesh.network().neighbours(link.from)) {
    health.answered_late({link.from, other}, 1s);
    health.answered_late({other, link.from}, 1s);
  }
  EXPECT_FALSE(health.is_congested());
  for (const NodeId relay : mesh.network().neighbours(self)) health.answered_late({self, relay}, 1s);
  EXPECT_TRUE(health.is_congested());
  mesh.time.run_for(1s);
  EXPECT_FALSE(health.is_congested()) << "one pause explains answers that were all late at once";
}

}  // namespace
}  // namespace relaymesh::testing
