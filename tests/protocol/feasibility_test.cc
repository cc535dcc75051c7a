// Which failures count against a session, on networks where most do not. All times are virtual.

#include <gmock/gmock.h>

#include "protocol/blame/health.h"
#include "protocol/drawn_network.h"

namespace relaymesh::testing {
namespace {

using network::FailureUnit;
using protocol::SessionState;
using ::testing::Contains;
using ::testing::IsEmpty;
using ::testing::Not;

constexpr const char* kThreeRelays = "a-r1 a-r2 a-r3 r1-b r2-b r3-b";

struct DrawnMesh : StreamMesh {
  explicit DrawnMesh(const DrawnNetwork& drawn, FailureUnit unit = FailureUnit::kRelay)
      : StreamMesh(drawn.network(), drawn.session(unit)), id(drawn) {
    trickle(*this, 1s);
  }
  explicit DrawnMesh(const char* drawing, FailureUnit unit = FailureUnit::kRelay)
      : DrawnMesh(DrawnNetwork(drawing), unit) {}

  /// One after another, under traffic.
  void kill_all(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      kill(id[name]);
      trickle(*this, 4s);
    }
  }
  void retire(const std::vector<std::string>& names, bool revokes) {
    publish([&](network::Map& map) {
      for (const std::string& name : names) {
        network::Enrolment& enrolment = map.enrolments[index(id[name])];
        revokes ? enrolment.keys.clear() : void(enrolment.draining = true);
      }
    });
    kill_all(names);
  }
  std::vector<std::string> suspects() {
    std::vector<std::string> names;
    for (const protocol::Suspect& suspect : sender().endpoint->health().suspects)
      names.push_back(mesh.network().node(suspect.relay).name);
    return names;
  }
  void expect_prompt_delivery() {
    EXPECT_FALSE(has_refused_or_doubted());
    EXPECT_TRUE(drain(1s));
    EXPECT_LT(longest_stall, 2s);
  }

  DrawnNetwork id;
};

TEST(Feasibility, AnUplinkThatLeadsElsewhereHoldsNothingBack) {
  for (const auto& [more, unrelated] : {std::pair("a-r3 r3-c", "r3"), std::pair("b-r3 r3-c", "r3"),
                                        std::pair("a-c", "r1"), std::pair("a-r3 b>r3", "r3")}) {
    SCOPED_TRACE(more);
    DrawnMesh mesh(DrawnNetwork(std::string("a-r1 a-r2 r1-b r2-b ") + more));
    mesh.kill_all({unrelated, "r1"});
    mesh.expect_prompt_delivery();
  }
}

TEST(Feasibility, DeadEndsBehindARelayDoNotCountAgainstIt) {
  DrawnMesh mesh("a-r1 a-r2 a-r3 r1-b r2-b r3-b r1-r4 r1-r5 r4-c r5-c r2-c r3-c");
  mesh.kill_all({"r4", "r5", "r2"});
  mesh.expect_prompt_delivery();
  EXPECT_THAT(mesh.suspects(), Not(Contains("r1")));
}

TEST(Feasibility, TwoLateAnswersByChanceDoNotNameABadRelaysNeighbour) {
  const DrawnNetwork id("a-r1 a-r2 r1-r3 r2-r3 r1-b r2-b r3-b");
  VirtualMesh mesh(id.network());
  const protocol::Keyring keyring(mesh.map(), mesh.credentials(id["a"]));
  protocol::Health health(mesh.time, keyring, [] {});
  for (int round = 0; round <= 15; ++round) {
    mesh.time.run_for(200ms);
    health.fail({id["r1"], id["r3"]}, protocol::LinkFault::kCorrupt, mesh.time.now());
    if (round % 15 != 0) continue;
    health.fail({id["r2"], id["r3"]}, protocol::LinkFault::kSilent, mesh.time.now());
    health.answered_late({id["r2"], id["r3"]}, 10ms);
  }
  EXPECT_THAT(health.report().suspects, IsEmpty());
}

/// The relays are revoked, or else drained, and then stopped.
class Retirement : public ::testing::TestWithParam<bool> {};

TEST_P(Retirement, UsesUpNoneOfZ) {
  for (const FailureUnit unit : {FailureUnit::kRelay, FailureUnit::kCarrier}) {
    DrawnMesh mesh(kThreeRelays, unit);
    mesh.retire({"r1"}, GetParam());
    mesh.kill_all({"r2"});
    mesh.expect_prompt_delivery();
    EXPECT_THAT(mesh.report().cut, ::testing::ElementsAre(mesh.id["r2"]));

    mesh.kill_all({"r3"});
    EXPECT_EQ(mesh.report().state, SessionState::kInfeasible);
  }
}

TEST_P(Retirement, NamesNeitherTheRelaysNorTheirNeighbour) {
  DrawnMesh mesh("a-r1 a-r2 r2-r9 r2-r8$ r1-r3 r1-r4 r1-r5 r1-r6 r1-r7 r1-r8$ r3-b r4-b r5-b r6-b r7-b r8-b$ r9-b");
  mesh.retire({"r3", "r4", "r5", "r6"}, GetParam());
  for (int restart = 0; restart < 2; ++restart) {
    mesh.kill_all({"r7"});
    mesh.start(mesh.id["r7"]);
    trickle(mesh, 6s);
  }
  EXPECT_THAT(mesh.suspects(), IsEmpty());
  mesh.kill_all({"r2"});
  mesh.expect_prompt_delivery();
}

INSTANTIATE_TEST_SUITE_P(, Retirement, ::testing::Bool());

TEST(Feasibility, ARelayThatDrainsAndCannotBeSparedStillCounts) {
  DrawnMesh mesh("a-r1 a-r2 r1-b r2-b");
  mesh.retire({"r1"}, false);
  mesh.expect_prompt_delivery();
  mesh.kill_all({"r2"});
  EXPECT_EQ(mesh.report().state, SessionState::kInfeasible);
}

TEST(Feasibility, AReceiverThatRestartsIsFoundWhileACarrierIsDead) {
  DrawnMesh mesh("a-x1 a-y2 x1-y3 y2-x4 x1-x4$ y2-y3$ y3-b x4-b", FailureUnit::kCarrier);
  mesh.kill_all({"x4", "x1"});
  mesh.kill(mesh.session.to);
  mesh.start(mesh.session.to);
  trickle(mesh, 3s);
  EXPECT_TRUE(mesh.drain(2s));
}

TEST(Feasibility, TwoDeadRelaysThatEachExplainTheShortfallGiveDeliveryOrARefusal) {
  for (const auto& [drawing, unit, dead] : {std::tuple("a-r1 a-r2 r1-r3 r2-r4 r1-r4$ r2-r3$ r3-b r4-b",
                                                       FailureUnit::kRelay, std::vector<std::string>{"r4", "r1"}),
                                            // The one whole route takes two carriers, and leaves none for a second.
                                            std::tuple("a-p1 p1-s2 s2-b a-q3 q3-t4 t4-b p1-t4", FailureUnit::kCarrier,
                                                       std::vector<std::string>{"s2", "q3"})}) {
    DrawnMesh mesh(drawing, unit);
    mesh.kill_all(dead);
    EXPECT_TRUE(mesh.drain(2s) || mesh.report().state == SessionState::kInfeasible) << drawing;
    mesh.start(mesh.id[dead.front()]);
    EXPECT_TRUE(mesh.drain(3s)) << drawing;
  }
}

TEST(Feasibility, BatchesAreSpooledForAPeerThatHangsAndStillAcknowledges) {
  DrawnMesh mesh(kThreeRelays);
  trickle(mesh, 2s);
  for (const NodeId relay : mesh.mesh.network().neighbours(mesh.session.to)) {
    mesh.receiver().node.stall_reading(relay, true);
    mesh.receiver().node.stall_writing(relay, true);
  }
  for (int step = 0; step < 20; ++step) {
    trickle(mesh, 200ms);
    ASSERT_FALSE(mesh.turns_batches_away()) << step;
  }
  EXPECT_EQ(mesh.report().state, SessionState::kPeerDown);
}

TEST(Feasibility, ARefusalForLastLinksEndsWhenThePeerGoesDown) {
  DrawnMesh mesh(kThreeRelays);
  for (const char* relay : {"r1", "r2"}) mesh.misbehave(mesh.id[relay], adversary::Misbehaviour::kFlip);
  trickle(mesh, 8s);
  ASSERT_EQ(mesh.report().state, SessionState::kInfeasible);
  mesh.kill(mesh.session.to);
  for (const char* relay : {"r1", "r2"}) mesh.misbehave(mesh.id[relay], std::nullopt);
  trickle(mesh, 3s);
  EXPECT_EQ(mesh.report().state, SessionState::kPeerDown);

  mesh.sender().states.clear();
  trickle(mesh, 20s);
  mesh.start(mesh.session.to);
  trickle(mesh, 3s);
  EXPECT_TRUE(mesh.drain(2s));
  EXPECT_THAT(mesh.sender().states, Not(Contains(SessionState::kInfeasible)));
}

TEST(Feasibility, ARefusalReturnsWithThePeerIfTheRelaysAreStillBad) {
  DrawnMesh mesh(kThreeRelays);
  for (const char* relay : {"r1", "r2"}) mesh.misbehave(mesh.id[relay], adversary::Misbehaviour::kFlip);
  trickle(mesh, 8s);
  const uint64_t generations = mesh.report().generations;
  mesh.kill_all({"b"});
  mesh.start(mesh.session.to);
  trickle(mesh, 3s);
  EXPECT_EQ(mesh.report().generations, generations);
  EXPECT_EQ(mesh.report().state, SessionState::kInfeasible);
}

TEST(Feasibility, APeerThatReturnsIsNotRefusedForRelaysThatItCanDoWithout) {
  for (const auto& paused : {std::array{"r1", "r2"}, std::array{"r1", "r3"}, std::array{"r3", "r4"}}) {
    for (const Duration down : {200ms, 1000ms, 2000ms, 4000ms}) {
      const DrawnNetwork id("a-r1 a-r2 a-r3 a-r4 r1-b r2-b r3-b r4-b");
      StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
      trickle(mesh, 1s);
      for (const char* relay : paused) mesh.process(id[relay]).pause();
      trickle(mesh, 600ms);
      mesh.kill(mesh.session.to);
      trickle(mesh, down);
      mesh.start(mesh.session.to);
      trickle(mesh, 3s);
      EXPECT_FALSE(mesh.has_refused_or_doubted()) << paused[0] << paused[1] << " " << down / 1ms;
      EXPECT_TRUE(mesh.drain(1s));
    }
  }
}

TEST(Feasibility, APeerThatIsHeardOnlyByALongWayRoundIsNotDown) {
  DrawnMesh mesh("a-r1 a-r2 r1-b r2-r3 r3-b b>r4 r4>r5 r5>r6 r6>r2");
  mesh.kill_all({"r1"});
  mesh.misbehave(mesh.id["r3"], adversary::Misbehaviour::kDrop);
  trickle(mesh, 3s);
  EXPECT_TRUE(mesh.turns_batches_away());
  trickle(mesh, 10s);
  EXPECT_EQ(mesh.report().state, SessionState::kInfeasible);
  EXPECT_THAT(mesh.sender().states, Not(Contains(SessionState::kPeerDown)));
}

TEST(Feasibility, BatchesAreNotFetchedBackAcrossABrokenCut) {
  DrawnMesh mesh(kThreeRelays);
  mesh.kill_all({"r1", "r2"});
  ASSERT_EQ(mesh.report().state, SessionState::kInfeasible);
  bool answered = false;
  bool fetched = false;
  mesh.channel()->ask({1}, 1, [&](ByteView) { answered = true; });
  mesh.channel()->fetch({2}, 1, [&](ByteView) { fetched = true; });
  mesh.mesh.time.run_for(20s);
  EXPECT_TRUE(answered);
  EXPECT_FALSE(fetched);
  mesh.start(mesh.id["r1"]);
  EXPECT_TRUE(mesh.mesh.time.run_until([&] { return fetched; }, 2s));
}

TEST(Feasibility, AGatewayThatStartedBehindABrokenCutSendsSoonAfterTheRepair) {
  for (const Duration outage : {60s, 70s}) {
    DrawnMesh mesh("a-r1 a-r2 r1-r3 r2-r4 r3-r5 r4-r6 r5-r7 r6-r8 r7-b r8-b");
    mesh.kill_all({"r5", "r6", "a"});
    mesh.start(mesh.session.from);
    trickle(mesh, outage);
    ASSERT_EQ(mesh.report().state, SessionState::kInfeasible);
    for (const char* relay : {"r5", "r6"}) mesh.start(mesh.id[relay]);
    EXPECT_TRUE(mesh.drain(2s));
  }
}

TEST(Feasibility, ADeadSpareRelayDoesNotHideACut) {
  for (const char* spares : {"r1-r7$ r7-r4$", "r1-r7$ r7-r4$ r1-r8$ r8-r4$ r2-r8$ r8-r5$"}) {
    DrawnMesh mesh(DrawnNetwork(std::string("a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b b-r8 ") + spares));
    mesh.kill_all({"r8", "r7", "r4"});
    mesh.kill(mesh.id["r5"]);
    trickle(mesh, 3s);
    EXPECT_EQ(mesh.report().state, SessionState::kInfeasible) << spares;
    mesh.start(mesh.id["r4"]);
    EXPECT_TRUE(mesh.drain(2s)) << spares;
  }
}

/// Links between them fail a test while one end still lives, and no test can reach them afterwards.
TEST(Feasibility, ACutIsRefusedThoughItsDeadRelaysAreNeighbours) {
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    const DrawnNetwork id(
        "a-r0$ a-r3 a-r4 a-r5 a-r6$ a-r9 b-r0 b-r2$ b-r4 b-r7$ b-r9 r0-r5 r0-r8 r0-r9 r2-r3$ r2-r5 r2-r7 r2-r8 r2-r9 "
        "r3-r4 "
        "r3-r6 r3-r7 r3-r8 r4-r7 r4-r8 r4-r9 r5-r6 r5-r9 r6-r8 r6-r9 r7-r8 r7-r9 r8-r9");
    network::Session session = id.session();
    session.z = 2;
    StreamMesh mesh(id.network(), session, {}, seed, PacketFaults{});
    for (int round = 0; round < 4; ++round) {
      trickle(mesh, 2500ms);
      for (const char* relay : {"r4", "r9", "r7"}) {
        mesh.kill(id[relay]);
        trickle(mesh, 2s);
      }
      trickle(mesh, 1s);
      ASSERT_EQ(mesh.report().state, SessionState::kInfeasible) << "seed " << seed << ", round " << round;
      for (const char* relay : {"r4", "r9", "r7"}) mesh.start(id[relay]);
    }
  }
}

TEST(Feasibility, ASessionCatchesUpSoonByItsFastRouteThoughItsSlowOneStaysOut) {
  const DrawnNetwork id("a-r1 r1-b a-r2 r2-b");
  std::vector<network::Link> links = id.network().links();
  for (network::Link& link : links) link.latency_ms = link.from == id["r2"] || link.to == id["r2"] ? 80 : 5;
  StreamMesh mesh({id.network().nodes(), links, {}}, id.session());
  trickle(mesh, 3s);
  mesh.process(id["r2"]).pause();
  mesh.kill(id["r1"]);
  for (int batch = 0; batch < 40; ++batch) {
    mesh.offer(3000);
    mesh.mesh.time.run_for(50ms);
  }
  mesh.start(id["r1"]);
  EXPECT_TRUE(mesh.drain(2s));
}

/// Those that the session goes through while it keeps three routes of this rate busy.
std::vector<SessionState> states_on_links_of(double mbps, uint64_t batch_bytes) {
  const DrawnNetwork drawn(kThreeRelays, mbps);
  StreamMesh mesh(drawn.network(), at_rate(drawn.session(), mbps / 2), {}, 1, PacketFaults{});
  mesh.sender().states.clear();
  for (int batch = 0; batch < 4; ++batch) {
    mesh.offer(batch_bytes);
    EXPECT_TRUE(mesh.drain(3000s)) << "on slow links of " << mbps;
  }
  return mesh.sender().states;
}

TEST(Feasibility, SlowLinksAreNoFailure) {
  for (const double mbps : {0.064, 0.128, 0.256}) EXPECT_THAT(states_on_links_of(mbps, 2'000'000), IsEmpty()) << mbps;
}

TEST(Feasibility, LinksOfThirtyTwoKilobitsAreNoFailure) {
  for (const double mbps : {0.032, 0.048}) EXPECT_THAT(states_on_links_of(mbps, 80'000), IsEmpty()) << mbps;
}

TEST(Feasibility, LinksOfTenKilobitsAreNoFailure) {
  for (const double mbps : {0.01, 0.012, 0.016, 0.024})
    EXPECT_THAT(states_on_links_of(mbps, 80'000), IsEmpty()) << mbps;
}

TEST(Feasibility, TwoCarriersThatBreakTheCutOnlyTogetherGiveARefusal) {
  const auto state_without = [](const std::vector<std::string>& dead) {
    // Each two of the last three routes share a carrier, but none is on all three.
    DrawnMesh mesh("a-p1 p1-b a-x1 x1-y1 y1-b a-y2 y2-w2 w2-b a-w3 w3-x3 x3-b", FailureUnit::kCarrier);
    mesh.kill_all(dead);
    trickle(mesh, 3s);
    return mesh.report().state;
  };
  EXPECT_EQ(state_without({"p1"}), SessionState::kProtected);
  EXPECT_EQ(state_without({"x1", "x3"}), SessionState::kProtected);
  EXPECT_EQ(state_without({"p1", "x1", "x3"}), SessionState::kInfeasible);
  EXPECT_EQ(state_without({"x1", "x3", "p1"}), SessionState::kInfeasible);
}

TEST(Feasibility, OneCarrierGivesNoRefusalThoughEachTwoRoutesShareOne) {
  for (const auto& [first, second] : {std::pair("x1", "x3"), std::pair("y1", "y2"), std::pair("w2", "w3")}) {
    SCOPED_TRACE(first);
    DrawnMesh mesh("a-x1 x1-y1 y1-b a-y2 y2-w2 w2-b a-w3 w3-x3 x3-b a-r1 r1-c", FailureUnit::kCarrier);
    mesh.kill_all({"r1", first, second});
    mesh.expect_prompt_delivery();
  }
}

/// Returns once the sender has heard of it, and has begun a new handshake.
bool restart_idle_peer(StreamMesh& mesh) {
  mesh.mesh.time.run_for(4s);
  mesh.kill(mesh.session.to);
  mesh.start(mesh.session.to);
  return mesh.mesh.time.run_until([&] { return mesh.channel() == nullptr; }, 2s);
}

TEST(RestartedPeer, GetsNoBatchAcceptedAcrossABrokenCutDuringItsHandshake) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-r7 r5-r8 r6-r9 r7-b r8-b r9-b");
  // Among many banks, an idle session is seldom traced.
  std::vector<network::Node> nodes = id.network().nodes();
  while (nodes.size() < 300)
    nodes.push_back({fmt::format("bank{}", nodes.size()), network::NodeKind::kSite, "", "", 1e4});
  StreamMesh mesh({nodes, id.network().links(), {}}, id.session());
  trickle(mesh, 1s);
  for (const char* relay : {"r5", "r6"}) mesh.misbehave(id[relay], adversary::Misbehaviour::kDrop);
  ASSERT_TRUE(restart_idle_peer(mesh));
  for (Duration since{}; since < 5s; since += 10ms) {
    ASSERT_NE(mesh.intake(), protocol::Intake::kOpen) << since / 1ms;
    mesh.mesh.time.run_for(10ms);
  }
  EXPECT_TRUE(mesh.turns_batches_away());
}

TEST(RestartedPeer, HoldsUpBatchesOnlyBrieflyIfTheCutIsWhole) {
  DrawnMesh mesh(kThreeRelays);
  ASSERT_TRUE(restart_idle_peer(mesh));
  EXPECT_TRUE(mesh.mesh.time.run_until([&] { return mesh.intake() == protocol::Intake::kOpen; }, 100ms));
}

TEST(RestartedPeer, HasItsBatchesSpooledIfItDiesAgain) {
  DrawnMesh mesh(kThreeRelays);
  ASSERT_TRUE(restart_idle_peer(mesh));
  mesh.kill(mesh.id["b"]);
  EXPECT_TRUE(mesh.mesh.time.run_until([&] { return mesh.intake() == protocol::Intake::kOpen; }, 2500ms));
  EXPECT_FALSE(mesh.has_refused_or_doubted());
}

TEST(Feasibility, AnIdleSessionChecksEveryRouteIfEachTwoShareACarrier) {
  for (const char* relay : {"y1", "w2", "x3"}) {
    SCOPED_TRACE(relay);
    DrawnMesh mesh("a-x1 x1-y1 y1-b a-y2 y2-w2 w2-b a-w3 w3-x3 x3-b", FailureUnit::kCarrier);
    mesh.mesh.time.run_for(20s);
    const auto is_answered = [&] { return mesh.intake() == protocol::Intake::kOpen; };
    EXPECT_TRUE(mesh.mesh.time.run_until(is_answered, 50ms));
    mesh.mesh.time.run_for(20s);
    mesh.process(mesh.id[relay]).pause();
    mesh.mesh.time.run_for(3s);
    EXPECT_EQ(mesh.report().state, SessionState::kDegraded);
  }
}

/// The way into r7 is open for all that tests know, and its only failing input comes from the other closed relay.
TEST(Feasibility, ARelayThatStopsBesideDeadOnesHidesNoBrokenCut) {
  const DrawnNetwork id("a-r6 r6-r5 r5-b a-r8$ r8-r7$ r7-r6 r7>r5$ a-r3$ r3-r4$ r4-r6 r4-r8 a-r1$ r1-b$ a-r2$ r2-b$");
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    StreamMesh mesh(id.network(), id.session(), {}, seed);
    trickle(mesh, 2s);
    mesh.process(id["r4"]).pause();
    mesh.kill(id["r7"]);
    trickle(mesh, 6s);
    mesh.begin_draining(id["r6"]);
    trickle(mesh, 600ms);
    for (const char* relay : {"r6", "r2"}) mesh.kill(id[relay]);
    trickle(mesh, 3s);
    EXPECT_TRUE(mesh.turns_batches_away()) << seed;
    trickle(mesh, 10s);
    EXPECT_EQ(mesh.report().state, SessionState::kInfeasible) << seed;
  }
}

/// The forger alone would explain the shortfall, and no test can reach it to show that it has stopped.
TEST(Feasibility, AnOldFailureBehindNewOnesHidesNoBrokenCut) {
  DrawnMesh mesh("a-r1 r1-b a-r2 r2-r4 r4-r0 a-r7 r7-r0 r0-r5 r5-b");
  mesh.misbehave(mesh.id["r0"], adversary::Misbehaviour::kForge);
  trickle(mesh, 1s);
  mesh.misbehave(mesh.id["r4"], adversary::Misbehaviour::kDrop);
  mesh.kill(mesh.id["r7"]);
  mesh.misbehave(mesh.id["r0"], std::nullopt);
  trickle(mesh, 3s);
  EXPECT_TRUE(mesh.turns_batches_away());
}

/// It is back so soon that no relay reports it.
TEST(Feasibility, AReportDoesNotOutliveThePeerThatMadeIt) {
  DrawnMesh mesh("a-r1 a-r2 a-r3$ r1-b r2-b r3-b$");
  mesh.run_traffic(3s, 10);
  mesh.kill(mesh.id["r1"]);
  mesh.run_traffic(2s, 10);
  mesh.receiver().node.kill(true);
  mesh.start(mesh.id["b"]);
  mesh.run_traffic(3s, 10);
  mesh.start(mesh.id["r1"]);
  mesh.run_traffic(5s, 10);
  EXPECT_THAT(mesh.sender().endpoint->health().failing_links, IsEmpty());
  EXPECT_TRUE(mesh.plan_uses(mesh.id["r1"]));
}

/// The other session is to the peer that comes first in the map.
class BarredUplink : public ::testing::Test {
 protected:
  void add_session_that_avoids_r1() {
    mesh.publish([&](network::Map& map) {
      network::Session other = mesh.session;
      other.to = mesh.id["c"];
      other.policy.avoid = {"carrier:r1"};
      map.network = {map.network.nodes(), map.network.links(), {other, mesh.session}};
    });
    trickle(mesh, 3s);
  }
  bool r1_seems_to_fail() {
    const std::vector<protocol::LinkEvidence> links = mesh.sender().endpoint->health().failing_links;
    return std::ranges::count(links, mesh.id["r1"], &protocol::LinkEvidence::to) > 0;
  }

  DrawnMesh mesh{"a-r1 a-r2 a-r3$ r2-c r3-c r1-b r2-b r3-b$"};
};

TEST_F(BarredUplink, IsReopenedForTheSessionsThatMayUseIt) {
  add_session_that_avoids_r1();
  mesh.kill_all({"r1"});
  ASSERT_TRUE(r1_seems_to_fail());
  mesh.start(mesh.id["r1"]);
  trickle(mesh, 5s);
  EXPECT_FALSE(r1_seems_to_fail());
  EXPECT_TRUE(mesh.plan_uses(mesh.id["r1"]));
}

TEST_F(BarredUplink, DoesNotSeemToFailForEverIfNoneMay) {
  mesh.publish([&](network::Map& map) {
    network::Session barred = mesh.session;
    barred.policy.avoid = {"carrier:r1"};
    map.network = {map.network.nodes(), map.network.links(), {barred}};
  });
  mesh.kill_all({"r1"});
  mesh.start(mesh.id["r1"]);
  trickle(mesh, 5s);
  EXPECT_FALSE(r1_seems_to_fail());
}

TEST(Feasibility, PathsThatCarryOnlyTinyPacketsDeliverOrStayRefused) {
  const DrawnNetwork drawn(kThreeRelays);
  const auto is_settled_at = [&](size_t mtu) {
    StreamMesh mesh(drawn.network(), drawn.session(), {}, 1, PacketFaults{.mtu = mtu});
    mesh.offer(3000);
    if (mesh.drain(30s)) return true;
    mesh.sender().states.clear();
    mesh.mesh.time.run_for(40s);
    return mesh.report().state == SessionState::kInfeasible && mesh.sender().states.empty();
  };
  // A smaller one carries no greeting.
  for (const size_t mtu : {576, 552, 296, 256}) EXPECT_TRUE(is_settled_at(mtu)) << mtu;
}

}  // namespace
}  // namespace relaymesh::testing
