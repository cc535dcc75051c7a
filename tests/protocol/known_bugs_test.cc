// Open bugs of late answers, thin surplus and dear bills: see docs/known-issues.md. All times are virtual.

#include <gtest/gtest.h>

#include "coding/decoder.h"
#include "planner/allocation.h"
#include "protocol/drawn_network.h"
#include "protocol/hand_mesh.h"
#include "protocol/small_mesh.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using protocol::Intake;

class ThreeRoutes : public ::testing::Test {
 protected:
  ThreeRoutes() { trickle(mesh, 1s); }

  void run_for(Duration time) { mesh.mesh.time.run_for(time); }
  /// At most 30.
  double seconds_until(Intake answer) {
    Duration waited{};
    for (; waited < 30s && mesh.intake() != answer; waited += 200ms) trickle(mesh, 200ms);
    return to_seconds(waited);
  }
  void lag_by(Duration most) {
    for (const network::Link& link : mesh.mesh.network().links()) mesh.mesh.set_jitter(link.from, link.to, most);
  }
  void break_cut_after_a_lag() {
    lag_by(600ms);
    trickle(mesh, 10s);
    lag_by(0s);
    for (const char* relay : {"r4", "r5"}) mesh.misbehave(id[relay], adversary::Misbehaviour::kDrop);
  }

  DrawnNetwork id{"a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b"};
  StreamMesh mesh{id.network(), id.session(), {}, 1, PacketFaults{}};
};

TEST_F(ThreeRoutes, GetBatchesAcceptedAgainInTimeByAGatewayThatSeldomRuns) {
  for (const char* relay : {"r1", "r2"}) mesh.kill(id[relay]);
  trickle(mesh, 3s);
  mesh.sender().node.pause();
  for (const char* relay : {"r1", "r2"}) mesh.start(id[relay]);
  for (int turns = 0; turns < 2; ++turns) {
    mesh.sender().node.pause();
    run_for(1600ms);
    mesh.sender().node.resume();
    run_for(1ms);
  }
  EXPECT_NE(mesh.intake(), Intake::kChecking);
}

TEST_F(ThreeRoutes, AreInDoubtInTimeAfterALag) {
  break_cut_after_a_lag();
  known_bug("seconds_until", [&] { EXPECT_LE(seconds_until(Intake::kChecking), 3); });
}

TEST_F(ThreeRoutes, AreRefusedInTimeAfterALag) {
  break_cut_after_a_lag();
  known_bug("seconds_until", [&] { EXPECT_LE(seconds_until(Intake::kRefusing), 13); });
}

/// At most 7 s.
Duration time_to_doubt_after_a_slight_lag(Duration start) {
  StreamMesh mesh(small_network(), small_session(1));
  const auto lag_by = [&](Duration most) {
    for (const network::Link& link : mesh.mesh.network().links()) mesh.mesh.set_jitter(link.from, link.to, most);
  };
  mesh.mesh.time.run_for(start);
  lag_by(300ms);
  mesh.run_traffic(6s, 5);
  lag_by(0s);
  for (const size_t place : {0, 1}) mesh.process(mesh.mesh.network().neighbours(mesh.session.to)[place]).pause();
  Duration waited{};
  for (; waited < 7s && !mesh.report().checking_routes; waited += 50ms) {
    mesh.offer(3000);
    mesh.mesh.time.run_for(50ms);
  }
  return waited;
}

/// After a lag this slight, the time turns on when the round that first meets the cut happens to leave.
TEST(SmallMesh, IsInDoubtInTimeAfterASlightLagWheneverThatBegan) {
  for (Duration start{}; start < 300ms; start += 37ms) EXPECT_LT(time_to_doubt_after_a_slight_lag(start) / 1ms, 4000);
  known_bug("too late", 100, [](uint64_t run) {
    const Duration waited = time_to_doubt_after_a_slight_lag(37ms * run);
    ASSERT_LT(waited / 1ms, 7000);
    EXPECT_LT(waited / 1ms, 3000) << "too late";
  });
}

/// Flippers let half of all traces through, and no generation has shown the session what they do to symbols.
TEST(IdleSession, AcceptsNothingOneLeaseAfterFlippersHaveBrokenItsCut) {
  size_t accepting = 0;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    const DrawnNetwork id("a-r1 r1-b a-r2 r2-b a-r3 r3-b");
    StreamMesh mesh(id.network(), id.session(), {}, seed);
    trickle(mesh, 1s);
    for (const char* relay : {"r1", "r2"}) mesh.misbehave(id[relay], adversary::Misbehaviour::kFlip);
    mesh.mesh.time.run_for(3100ms);
    accepting += mesh.intake() == Intake::kOpen ? 1 : 0;
  }
  EXPECT_LT(accepting, 60U);
  known_bug("accepting", [&] { EXPECT_EQ(accepting, 0U); });
}

/// The bad relay leaves out what only it was sent, and mixes what the mixer has from the other relay already.
TEST(RepeatedCombinations, AreNoticedByTheMixerThatTheyLeaveShort) {
  constexpr NodeId kSender{0};
  constexpr NodeId kHonest{1};
  constexpr NodeId kBad{2};
  constexpr NodeId kMixer{3};
  constexpr NodeId kReceiver{4};
  VirtualMesh mesh(hand_network(
      {"sender", "honest", "bad", "mixer", "receiver"}, kReceiver,
      {{kSender, kHonest}, {kSender, kBad}, {kHonest, kBad}, {kHonest, kMixer}, {kBad, kMixer}, {kMixer, kReceiver}}));
  HandNode sender(mesh, kSender);
  HandNode honest(mesh, kHonest);
  HandNode bad(mesh, kBad);
  HandNode mixer(mesh, kMixer);
  HandPlan plan(sender,
                {.source_symbols = 4,
                 .recoded = true,
                 .vertices = {kSender, kHonest, kBad, kMixer, kReceiver},
                 .edges = {{0, 1, 2}, {0, 2, 2, 50}, {1, 2, 2, 50}, {1, 3, 2, 900}, {2, 3, 2, 900}, {3, 4, 4}}});
  plan.send(0);
  sender.pass_to(honest);
  honest.pass_to(bad);
  honest.pass_to(mixer);
  mesh.time.run_for(200ms);
  const std::vector<wire::Frame> sent = bad.take(kMixer);
  wire::SymbolsFrame repeated = symbols_in(sent).at(0);
  repeated.marks = 0;
  mixer.hear(kBad, sent.front());
  mixer.hear(kBad, wire::encode(repeated));
  const wire::SymbolsFrame mixed = symbols_in(mixer.take(kReceiver)).at(0);
  ASSERT_EQ(coding::rank({&mixed.symbols, 1}), 2U);
  known_bug("kMarkShort", [&] { EXPECT_NE(mixed.marks & wire::kMarkShort, 0); });
}

TEST(StandbySessions, OnLongRoutesRefuseNothingWhenOneRelayDies) {
  known_bug("refused within z", 16, [](uint64_t run) {
    const DrawnNetwork id("a-r1 a-r2$ a-r3$ r1-b r2-b r3-b$", 1000, 1500);
    StreamMesh mesh(id.network(), {id["a"], id["b"], 1, 1, network::FailureUnit::kRelay, network::Surplus::kStandby});
    const auto refusals_in = [&](uint64_t seconds) {
      int refusals = 0;
      for (uint64_t second = 0; second < seconds; ++second) {
        mesh.intake();
        mesh.turns_batches_away() ? void(++refusals) : mesh.offer(2000);
        mesh.mesh.time.run_for(1s);
      }
      return refusals;
    };
    refusals_in(60 + run);
    ASSERT_EQ(refusals_in(12), 0) << "with no fault";
    mesh.kill(id["r1"]);
    EXPECT_EQ(refusals_in(24), 0) << "refused within z";
  });
}

/// 75 Mbit/s for each would fill the uplinks exactly.
TEST(StandbySessions, OnThreeUplinksGetAllThatFits) {
  const DrawnNetwork id("a-r1 a-r2$ a-r3$ r1-b r2-b r3-b$ r1-c r2-c r3-c$", 100);
  std::vector<network::Session> sessions;
  for (const char* peer : {"b", "c"})
    sessions.push_back({id["a"], id[peer], 90, 1, network::FailureUnit::kRelay, network::Surplus::kStandby});
  double reserved_mbps = 0;
  const planner::Allocation allocation = planner::allocate({id.network().nodes(), id.network().links(), sessions}, {});
  for (const planner::Verdict& verdict : allocation.verdicts) reserved_mbps += verdict.advice.value().reserved_mbps;
  known_bug("reserved_mbps", [&] { EXPECT_GT(reserved_mbps, 2 * 74); });
}

}  // namespace
}  // namespace relaymesh::testing
