// Promises 4 and 5 under overload, long stalls and relays that lie. All times are virtual.

#include <gmock/gmock.h>

#include "protocol/drawn_network.h"
#include "protocol/hand_mesh.h"
#include "protocol/small_mesh.h"
#include "support/attack_trial.h"
#include "support/virtual_lab.h"

namespace relaymesh::testing {
namespace {

using adversary::Misbehaviour;
using protocol::Intake;
using ::testing::AllOf;
using ::testing::Gt;
using ::testing::Le;

int64_t ms_until(StreamMesh& mesh, Intake intake) {
  const Instant start = mesh.mesh.time.now();
  while (mesh.intake() != intake && mesh.mesh.time.now() < start + 60s) trickle(mesh, 200ms);
  return (mesh.mesh.time.now() - start) / 1ms;
}

void expect_doubt_and_then_refusal(StreamMesh& mesh) {
  const int64_t to_doubt = ms_until(mesh, Intake::kChecking);
  EXPECT_LE(to_doubt, 3000);
  EXPECT_THAT(to_doubt + ms_until(mesh, Intake::kRefusing), AllOf(Gt(10'000), Le(13'000)));
}

TEST(HardTimes, AFloodDoesNotPutOffARefusal) {
  const DrawnNetwork id("a-r0 a-r4 a-r5 r0-r1 r0-r2 r0-r3 r4-r1 r4-r2 r4-r3 r5-r1 r5-r2 r5-r3 r1-b r2-b r3-b", 20);
  StreamMesh mesh(id.network(), id.session());
  mesh.misbehave(id["r0"], Misbehaviour::kFlood);
  trickle(mesh, 8s);
  for (const char* relay : {"r1", "r2"}) mesh.process(id[relay]).pause();
  expect_doubt_and_then_refusal(mesh);
}

TEST(HardTimes, RelaysThatAcknowledgeAndDropDoNotPutOffARefusal) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-b r2-b r3-b");
  StreamMesh mesh(id.network(), id.session());
  trickle(mesh, 1s);
  for (const char* relay : {"r1", "r2"}) mesh.misbehave(id[relay], Misbehaviour::kDrop);
  expect_doubt_and_then_refusal(mesh);
}

TEST(HardTimes, DroppersThatHaveAnsweredLateBeforeDoNotPutOffARefusal) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-b r2-b r3-b");
  StreamMesh mesh(id.network(), id.session());
  for (const char* relay : {"r1", "r2"}) {
    mesh.misbehave(id[relay], Misbehaviour::kDelay);
    trickle(mesh, 3s);
    mesh.misbehave(id[relay], std::nullopt);
    trickle(mesh, 2s);
  }
  for (const char* relay : {"r1", "r2"}) mesh.misbehave(id[relay], Misbehaviour::kDrop);
  expect_doubt_and_then_refusal(mesh);
}

TEST(HardTimes, ADeathIsHardEvidenceThoughTheRelayHadStalledItsLinks) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-b r2-b r3-b");
  StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
  mesh.misbehave(id["r1"], Misbehaviour::kStall);
  trickle(mesh, 1s);
  for (const char* relay : {"r1", "r2"}) mesh.kill(id[relay]);
  EXPECT_LE(ms_until(mesh, Intake::kRefusing), 3000);
}

/// Offers batches as a gateway's API would, and returns when the last was accepted.
Instant accept_until_turned_away(StreamMesh& mesh) {
  const Instant start = mesh.mesh.time.now();
  Instant accepted;
  while (!mesh.turns_batches_away() && mesh.mesh.time.now() < start + 60s) {
    if (mesh.intake() == Intake::kOpen) {
      mesh.offer(3000);
      accepted = mesh.mesh.time.now();
    }
    mesh.mesh.time.run_for(20ms);
  }
  return accepted;
}

TEST(HardTimes, RelaysThatAcknowledgeAndDropGetNoBatchAcceptedAfterThreeSeconds) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-b r2-b r3-b");
  for (Duration quiet = 0ms; quiet <= 3200ms; quiet += 100ms) {
    StreamMesh mesh(id.network(), id.session());
    trickle(mesh, 1s);
    for (const char* relay : {"r1", "r2"}) mesh.misbehave(id[relay], Misbehaviour::kDrop);
    const Instant broken = mesh.mesh.time.now();
    mesh.mesh.time.run_for(quiet);
    EXPECT_LE(accept_until_turned_away(mesh), broken + 3s) << quiet / 1ms;
    EXPECT_LE(mesh.mesh.time.now(), broken + quiet + 3s) << quiet / 1ms;
  }
}

/// Its batches still arrive by the third route, and a congested gateway audits none that do.
TEST(HardTimes, DroppersInACongestedMeshGetNoBatchAcceptedAfterThreeSeconds) {
  const DrawnNetwork id("a-r1 a-r2 a-r3$ r1-b r2-b r3-b$");
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    StreamMesh mesh(id.network(), id.session(), {}, seed);
    for (const char* relay : {"r1", "r2", "r3"}) mesh.mesh.set_jitter(id[relay], id["a"], 900ms);
    trickle(mesh, 15s);
    for (const char* relay : {"r1", "r2", "r3"}) mesh.mesh.set_jitter(id[relay], id["a"], 0ms);
    for (const char* relay : {"r2", "r3"}) mesh.misbehave(id[relay], Misbehaviour::kDrop);
    const Instant broken = mesh.mesh.time.now();
    EXPECT_LE(accept_until_turned_away(mesh) - broken, 3s + 900ms) << seed;
  }
}

TEST(HardTimes, OneSuchRelayKeepsNoBatchWaiting) {
  const DrawnNetwork id("a-r1 a-r2 r1-b r2-b");
  StreamMesh mesh(id.network(), id.session());
  trickle(mesh, 1s);
  mesh.misbehave(id["r1"], Misbehaviour::kDrop);
  for (int batch = 0; batch < 50; ++batch) {
    EXPECT_EQ(mesh.intake(), Intake::kOpen);
    trickle(mesh, 200ms);
  }
}

TEST(HardTimes, AnIdleSessionsCheckWaitsForNoDropperWhileOtherRoutesAnswer) {
  std::string drawing = "r6-b r7-b r8-b";
  for (int own = 1; own <= 5; ++own) drawing += fmt::format(" a-r{0} r{0}-r6 r{0}-r7 r{0}-r8", own);
  const DrawnNetwork id(drawing, 1000, 10);
  for (const char* droppers : {"12", "13", "14", "15", "23", "24", "25", "34", "35", "45", "6", "7", "8"}) {
    StreamMesh mesh(id.network(), id.session());
    trickle(mesh, 1s);
    // So that no check in the background finds them first.
    mesh.sender().node.pause();
    mesh.mesh.time.run_for(4s);
    for (const char relay : std::string_view(droppers))
      mesh.misbehave(id[fmt::format("r{}", relay)], Misbehaviour::kDrop);
    mesh.sender().node.resume();
    ASSERT_EQ(mesh.intake(), Intake::kWaiting);
    EXPECT_TRUE(mesh.mesh.time.run_until([&] { return mesh.intake() == Intake::kOpen; }, 200ms)) << droppers;
  }
}

TEST(HardTimes, AnIdleSessionSendsNothingAcrossACutThatBrokeThreeSecondsAgo) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-r7 r5-r8 r6-r9 r7-b r8-b r9-b");
  StreamMesh mesh(id.network(), id.session());
  trickle(mesh, 1s);
  mesh.mesh.time.run_for(60s);
  for (const char* relay : {"r4", "r5"}) mesh.process(id[relay]).pause();
  mesh.mesh.time.run_for(3s);
  const uint64_t generations = mesh.report().generations;
  trickle(mesh, 1s);
  EXPECT_EQ(mesh.report().generations, generations);
}

/// What a batch that is offered now, with no wait, is told.
Intake next_answer(StreamMesh& mesh) {
  const auto is_answered = [&] { return mesh.channel() != nullptr && mesh.intake() != Intake::kWaiting; };
  EXPECT_TRUE(mesh.mesh.time.run_until(is_answered, 6s));
  return mesh.intake();
}

/// The same for one that waits for as long as it takes.
bool next_batch_is_refused(StreamMesh& mesh) {
  if (next_answer(mesh) == Intake::kOpen) return false;
  EXPECT_TRUE(mesh.mesh.time.run_until([&] { return mesh.intake() != Intake::kChecking; }, 12s));
  return mesh.intake() == Intake::kRefusing;
}

TEST(HardTimes, NoBatchIsAcceptedAcrossAnOldCutJustAfterTheSenderStartsOrResumes) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-r7 r5-r8 r6-r9 r7-b r8-b r9-b");
  for (const bool restarts : {true, false}) {
    StreamMesh mesh(id.network(), id.session());
    for (const char* relay : {"r4", "r5"}) mesh.process(id[relay]).pause();
    trickle(mesh, 4s);
    restarts ? mesh.kill(id["a"]) : mesh.sender().node.pause();
    mesh.mesh.time.run_for(3s);
    restarts ? mesh.start(id["a"]) : mesh.sender().node.resume();
    EXPECT_TRUE(next_batch_is_refused(mesh)) << restarts;
  }
}

void pause_sender(StreamMesh& mesh) {
  mesh.sender().node.pause();
  mesh.mesh.time.run_for(700ms);
  mesh.sender().node.resume();
}

TEST(HardTimes, NoBatchIsAcceptedAcrossAnOldCutAfterASecondPause) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-b r2-b r3-b");
  StreamMesh mesh(id.network(), id.session());
  for (const char* relay : {"r1", "r2"}) mesh.kill(id[relay]);
  trickle(mesh, 4s);
  for (const Duration gap : {0s, 7s, 3s, 10s}) {
    mesh.mesh.time.run_for(gap);
    pause_sender(mesh);
    EXPECT_TRUE(next_batch_is_refused(mesh)) << gap / 1s;
  }
}

TEST(HardTimes, APauseOfTheSenderDoesNotJoinTwoStallsIntoOneProof) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b");
  for (const Duration pause : {700ms, 3000ms, 6000ms}) {
    StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
    const auto set_cut = [&](bool is_cut) {
      mesh.mesh.cut(id["r1"], id["r4"], is_cut);
      mesh.mesh.cut(id["r2"], id["r5"], is_cut);
    };
    trickle(mesh, 1s);
    for (int stall = 0; stall < 2; ++stall) {
      set_cut(true);
      mesh.sender().node.resume();
      trickle(mesh, 8s);
      mesh.sender().node.pause();
      set_cut(false);
      mesh.mesh.time.run_for(pause);
    }
    EXPECT_EQ(std::ranges::count(mesh.sender().states, protocol::SessionState::kInfeasible), 0) << pause / 1ms;
  }
}

/// It never runs for a whole round, so it is in doubt for 20 s, and then refuses in each of its turns.
void expect_doubt_through_pauses(StreamMesh& mesh, Instant broken) {
  const auto check = [&](Intake least_in_the_end) {
    const Duration since = mesh.mesh.time.now() - broken;
    EXPECT_GE(mesh.intake(), since < 25s ? Intake::kChecking : least_in_the_end) << since / 1ms;
    EXPECT_LE(mesh.intake(), since < 20s ? Intake::kChecking : Intake::kRefusing) << since / 1ms;
  };
  for (int pauses = 0; pauses < 40; ++pauses) {
    pause_sender(mesh);
    check(Intake::kChecking);
    mesh.mesh.time.run_for(100ms);
    check(Intake::kRefusing);
  }
  EXPECT_LE(ms_until(mesh, Intake::kRefusing), 1000);
}

TEST(HardTimes, ASenderThatKeepsBeingPausedHoldsACutInDoubtAndRefusesItInTheEnd) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-b r2-b r3-b");
  StreamMesh mesh(id.network(), id.session());
  for (const char* relay : {"r1", "r2"}) mesh.kill(id[relay]);
  const Instant broken = mesh.mesh.time.now();
  trickle(mesh, 4s);
  expect_doubt_through_pauses(mesh, broken);
}

TEST(HardTimes, ACutIsInDoubtAndThenRefusedThroughPausesThatBeganBeforeItBroke) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-b r2-b r3-b");
  StreamMesh mesh(id.network(), id.session());
  trickle(mesh, 1s);
  for (const char* relay : {"r1", "r2"}) mesh.kill(id[relay]);
  const Instant broken = mesh.mesh.time.now();
  for (int pauses = 0; pauses < 2; ++pauses) {
    pause_sender(mesh);
    mesh.mesh.time.run_for(100ms);
  }
  expect_doubt_through_pauses(mesh, broken);
}

TEST(HardTimes, NoBatchIsAcceptedAcrossACutThatBrokeWhileASenderWithABacklogWasPaused) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b", 20);
  for (const bool breaks : {true, false}) {
    StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
    mesh.offer(30'000'000);
    mesh.mesh.time.run_for(500ms);
    mesh.sender().node.pause();
    mesh.mesh.time.run_for(1s);
    if (breaks) {
      for (const char* relay : {"r4", "r5"}) mesh.process(id[relay]).pause();
    }
    mesh.mesh.time.run_for(6s);
    mesh.sender().node.resume();
    EXPECT_EQ(next_batch_is_refused(mesh), breaks);
  }
}

TEST(HardTimes, NoBatchIsAcceptedAcrossACutThatBrokeInTheSecondOfTwoPausesOfABusySender) {
  const auto is_refused_after_a_turn_of = [](Duration turn) {
    const DrawnNetwork id("a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b", 20);
    StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
    mesh.offer(30'000'000);
    mesh.mesh.time.run_for(500ms);
    mesh.sender().node.pause();
    mesh.mesh.time.run_for(3s);
    mesh.sender().node.resume();
    mesh.mesh.time.run_for(turn);
    mesh.sender().node.pause();
    mesh.mesh.time.run_for(1s);
    for (const char* relay : {"r4", "r5"}) mesh.process(id[relay]).pause();
    mesh.mesh.time.run_for(6s);
    mesh.sender().node.resume();
    return next_batch_is_refused(mesh);
  };
  for (const Duration turn : {1ms, 20ms, 100ms, 200ms, 300ms, 450ms, 700ms})
    EXPECT_TRUE(is_refused_after_a_turn_of(turn)) << to_seconds(turn);
}

TEST(HardTimes, NoBatchIsAcceptedAcrossAnOldCutAfterAStartIfOneFailureIsALastLink) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b a-r7 r7-r8 r8-b");
  for (const uint32_t z : {1, 2}) {
    network::Session session = id.session();
    session.z = z;
    StreamMesh mesh(id.network(), session, {}, 1, PacketFaults{});
    trickle(mesh, 2s);
    mesh.kill(id["r7"]);
    mesh.process(id["r5"]).pause();
    mesh.mesh.cut(id["r4"], id["b"]);
    mesh.mesh.cut(id["b"], id["r4"]);
    trickle(mesh, 6s);
    mesh.kill(id["a"]);
    mesh.mesh.time.run_for(100ms);
    mesh.start(id["a"]);
    EXPECT_TRUE(next_batch_is_refused(mesh)) << z;
  }
}

TEST(HardTimes, NoBatchIsAcceptedAcrossAnOldCutWhileTheSenderOnlyAwaitsAStatus) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b");
  StreamMesh mesh(id.network(), id.session());
  for (const char* relay : {"r4", "r5"}) mesh.process(id[relay]).pause();
  trickle(mesh, 4s);
  mesh.kill(id["a"]);
  mesh.offered_bytes = mesh.delivered_bytes;
  mesh.start(id["a"]);
  ASSERT_TRUE(mesh.mesh.time.run_until([&] { return mesh.channel() != nullptr; }, 5s));
  mesh.channel()->await_status(true);
  EXPECT_TRUE(next_batch_is_refused(mesh));
}

/// The receiver counts r4 as a second failure, and the sender, whose only way to it has been drained, does not.
TEST(HardTimes, AWarningThatTestsDoNotBearOutHoldsBatchesOnlyOnce) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b");
  StreamMesh mesh(id.network(), id.session());
  mesh.publish([&](network::Map& map) { map.enrolments[index(id["r1"])].draining = true; });
  trickle(mesh, 1s);
  for (const char* relay : {"r4", "r5"}) mesh.kill(id[relay]);
  mesh.mesh.time.run_for(3s);
  for (int batch = 0; batch < 10; ++batch) {
    mesh.offer(1000);
    EXPECT_TRUE(mesh.drain(batch < 2 ? 6s : 1s)) << batch;
    mesh.mesh.time.run_for(1500ms);
  }
  EXPECT_EQ(mesh.report().state, protocol::SessionState::kDegraded);
}

TEST(HardTimes, AStandbySessionUnderAttackStaysNearTheOptimum) {
  network::Session session = small_session(1);
  session.surplus = network::Surplus::kStandby;
  const AttackOutcome outcome = run_attack(small_network(), session, {.misbehaviour = Misbehaviour::kFlip});
  EXPECT_TRUE(outcome.delivered);
  EXPECT_LE(outcome.bill_ratio, 1.15);
}

/// Each relay takes in a whole generation before it passes it on, and a link that is cold or lossy is slower still.
TEST(HardTimes, AStandbySessionKeepsToALongSlowRouteThatHasNoFault) {
  for (const auto& [mbps, loss] : {std::pair{25.0, 0.0}, {100.0, 0.001}}) {
    const DrawnNetwork id("a-x1 x1-x2 x2-b a-y1 y1-y2 y2-b a-z1 z1-z2 z2-b", mbps);
    std::vector<network::Link> links = id.network().links();
    for (network::Link& link : links) link.latency_ms = 40;
    const network::Session session{id["a"], id["b"], 20, 1, network::FailureUnit::kRelay, network::Surplus::kStandby};
    for (uint64_t seed = 1; seed <= 4; ++seed) {
      StreamMesh mesh({id.network().nodes(), links, {}}, session, {}, seed, PacketFaults{.loss = loss});
      for (int batch = 0; batch < 15; ++batch) {
        mesh.offer(1'000'000);
        mesh.mesh.time.run_for(400ms);
      }
      EXPECT_TRUE(mesh.drain());
      EXPECT_EQ(mesh.report().resent_generations, 0U) << mbps << " Mbit/s, seed " << seed;
      EXPECT_TRUE(mesh.report().standing_by);
    }
  }
}

TEST(HardTimes, ACongestedGatewayStaysNearTheOptimum) {
  const network::Network ocean = network::load_network(RELAYMESH_SOURCE_DIR "/examples/ocean").value();
  network::Session session = *ocean.find_session(*ocean.find_node("london"), *ocean.find_node("newyork"));
  session.z = 2;
  StreamMesh mesh(ocean, session);
  for (const network::Link& link : ocean.links()) mesh.mesh.set_jitter(link.from, link.to, 400ms);
  mesh.run_traffic(10s, 5);
  ASSERT_TRUE(mesh.drain(1min));
  const double dollars = mesh.dollars;
  const uint64_t delivered_bytes = mesh.delivered_bytes;
  mesh.run_traffic(20s, 5);
  ASSERT_TRUE(mesh.drain(1min));
  ASSERT_GT(mesh.delivered_bytes, delivered_bytes);
  const double per_gb = (mesh.dollars - dollars) * 1e9 / static_cast<double>(mesh.delivered_bytes - delivered_bytes);
  EXPECT_LE(per_gb / mesh.report().optimum_per_gb, 1.15);
}

TEST(HardTimes, AGatewayThatStallsForFifteenSecondsLosesNoSymbols) {
  for (const std::optional<PacketFaults> packets : {std::optional<PacketFaults>(), std::optional(PacketFaults{})}) {
    SCOPED_TRACE(packets ? "real links" : "ideal links");
    StreamMesh mesh(small_network(), small_session(1), {}, 1, packets);
    mesh.offer(20'000'000);
    mesh.mesh.time.run_for(100ms);
    mesh.receiver().node.pause();
    mesh.mesh.time.run_for(15s);
    mesh.receiver().node.resume();
    EXPECT_TRUE(mesh.drain());
    // One goes again in any long silence, to find out.
    EXPECT_LE(mesh.report().resent_generations, 1U);
    for (const NodeId relay : mesh.mesh.network().neighbours(mesh.session.to)) {
      for (const char* cause : {"shed", "link_down"})
        EXPECT_EQ(mesh.counters(relay).dropped_frames.at(cause), 0U) << cause;
    }
  }
}

TEST(HardTimes, RelaysWithAlmostNoProcessorTimeAreNotNamed) {
  const lab::Workload workload = lab::load_workload(RELAYMESH_SOURCE_DIR "/examples/small", std::nullopt).value();
  const planner::Allocation allocation = planner::allocate(workload.network);
  size_t named = 0;
  for (uint64_t seed = 1; seed <= 5 && named == 0; ++seed) {
    VirtualLab lab(workload, allocation, seed);
    lab.crowd({"london"}, 0.005, true);
    lab.run(10s);
    named = lab.honest_relays_named.size();
  }
  EXPECT_EQ(named, 0U);
}

/// Of a mixer's four inputs one is prompt, two are late, and one is withheld. Any three would do.
TEST(HardTimes, AMixerPassesOnEveryLateInputThoughABadRelayWithholdsAnother) {
  const std::vector<NodeId> ids{NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}, NodeId{6}};
  VirtualMesh mesh(hand_network({"sender", "prompt", "late", "later", "bad", "mixer", "receiver"}, ids[6],
                                {{ids[0], ids[1]},
                                 {ids[0], ids[2]},
                                 {ids[0], ids[3]},
                                 {ids[0], ids[4]},
                                 {ids[1], ids[5]},
                                 {ids[2], ids[5]},
                                 {ids[3], ids[5]},
                                 {ids[4], ids[5]},
                                 {ids[5], ids[6]}}));
  std::deque<HandNode> nodes;
  for (const NodeId id : ids) nodes.emplace_back(mesh, id);
  HandNode& mixer = nodes[5];
  HandNode& receiver = nodes[6];
  wire::Plan laid{.source_symbols = 3, .recoded = true, .vertices = ids};
  for (uint8_t input = 1; input <= 4; ++input) laid.edges.push_back({0, input, 1});
  for (uint8_t input = 1; input <= 4; ++input) laid.edges.push_back({input, 5, 1, 200});
  laid.edges.push_back({5, 6, 3, 400});
  HandPlan plan(nodes[0], laid);
  plan.send(0);
  for (size_t input = 1; input <= 3; ++input) {
    nodes[0].pass_to(nodes[input]);
    nodes[input].pass_to(mixer);
    mesh.time.run_for(300ms);
    mixer.pass_to(receiver);
    ASSERT_EQ(receiver.top_ups, 1);
  }
  mesh.time.run_for(2s);
  mixer.pass_to(receiver);
  EXPECT_EQ(receiver.decodable.size(), 1U);
}

}  // namespace
}  // namespace relaymesh::testing
