// Honest relays that never stop, but fall many seconds behind with their work. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"

namespace relaymesh::testing {
namespace {

constexpr const char* kThreeTiers = "a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-r7 r5-r8 r6-r9 r7-b r8-b r9-b";

/// The tier shares a slow machine. Counts the refusals and names that come though two of its relays still answer.
size_t wrong_answers(const std::array<const char*, 3>& tier, double cores) {
  const DrawnNetwork id(kThreeTiers);
  VirtualMachine machine{cores};
  StreamMesh mesh(id.network(), id.session());
  VirtualTime& time = mesh.mesh.time;
  trickle(mesh, 1s);
  std::map<NodeId, Instant> answered;
  for (const char* relay : tier) {
    mesh.process(id[relay]).move_to(machine);
    answered[id[relay]] = time.now();
  }
  mesh.mesh.on_arrival = [&](NodeId from, const Buffer& frame) {
    if (answered.contains(from) && std::holds_alternative<wire::TraceReply>(wire::parse_frame(frame).value()))
      time.schedule(time.now() + 100ms, [&, from, when = time.now()] { answered[from] = when; });
  };
  const auto is_quiet = [&](const auto& entry) { return time.now() >= entry.second + 10s; };
  mesh.offer(20'000'000);
  size_t wrong = 0;
  for (Duration done{}; done < 1min; done += 200ms) {
    time.run_for(200ms);
    wrong += mesh.intake() == protocol::Intake::kRefusing && std::ranges::count_if(answered, is_quiet) < 2 ? 1 : 0;
    for (const protocol::Suspect& suspect : mesh.sender().endpoint->health().suspects)
      wrong += answered.contains(suspect.relay) && is_quiet(*answered.find(suspect.relay)) ? 0 : 1;
  }
  EXPECT_GT(mesh.report().doubts, 0U);
  machine.cores = 3;
  EXPECT_TRUE(mesh.drain(1min));
  return wrong;
}

TEST(FarBehind, RelaysAreNeitherRefusedNorNamedHoweverLateTheirAnswersAre) {
  for (const double cores : {0.0015, 0.001, 0.0007, 0.0005}) {
    EXPECT_EQ(wrong_answers({"r1", "r2", "r3"}, cores), 0U) << cores;
    EXPECT_EQ(wrong_answers({"r7", "r8", "r9"}, cores), 0U) << cores;
  }
}

/// Offers 20 MB, and then looks five times a second.
struct Answers {
  Answers(StreamMesh& mesh, Duration time) {
    mesh.offer(20'000'000);
    for (Duration done{}; done < time; done += 200ms) {
      mesh.mesh.time.run_for(200ms);
      refusals += mesh.intake() == protocol::Intake::kRefusing ? 1 : 0;
      names += mesh.sender().endpoint->health().suspects.size();
    }
  }

  size_t refusals = 0;
  size_t names = 0;
};

/// No answer comes for over 10 s at a time, so only the real link's core can tell that they still take something.
TEST(FarBehind, ASessionIsNotRefusedWhileItsRelaysBacklogMoves) {
  const DrawnNetwork id(kThreeTiers);
  VirtualMachine machine{0.0002};
  StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
  trickle(mesh, 1s);
  for (const char* relay : {"r1", "r2", "r3"}) mesh.process(id[relay]).move_to(machine);
  const Answers answers(mesh, 80s);
  EXPECT_EQ(answers.refusals, 0U);
  EXPECT_EQ(answers.names, 0U);
  EXPECT_GT(mesh.report().doubts, 0U);
}

/// With the real link's core.
class HonestRelays : public ::testing::Test {
 protected:
  HonestRelays() { trickle(mesh, 1s); }

  void narrow(const char* relay, double share) {
    for (const NodeId other : mesh.mesh.network().neighbours(id[relay])) {
      mesh.mesh.set_width(other, id[relay], share);
      mesh.mesh.set_width(id[relay], other, share);
    }
  }

  size_t wrong_answers_if_starved(const std::array<const char*, 3>& tier, double cores) {
    machine.cores = cores;
    for (const char* relay : tier) mesh.process(id[relay]).move_to(machine);
    const Answers answers(mesh, 1min);
    return answers.refusals + answers.names;
  }

  DrawnNetwork id{std::string(kThreeTiers) + " r1-r5 r1-r6 r2-r4 r2-r6 r3-r4 r3-r5"};
  VirtualMachine machine;
  StreamMesh mesh{id.network(), id.session(), {}, 1, PacketFaults{}};
};

TEST_F(HonestRelays, OnNarrowLinksBringNoRefusal) {
  for (const char* relay : {"r4", "r5", "r6"}) narrow(relay, 0.001);
  EXPECT_EQ(Answers(mesh, 20s).refusals, 0U);
}

TEST_F(HonestRelays, OnVeryNarrowLinksBringNoRefusal) {
  for (const char* relay : {"r4", "r5", "r6"}) narrow(relay, 0.0003);
  EXPECT_EQ(Answers(mesh, 1min).refusals, 0U);
}

TEST_F(HonestRelays, OnVeryNarrowLinksAreNotNamed) {
  narrow("r4", 0.0001);
  EXPECT_EQ(Answers(mesh, 1min).names, 0U);
}

TEST_F(HonestRelays, ThatAreStarvedAreNeitherRefusedNorNamed) {
  EXPECT_EQ(wrong_answers_if_starved({"r1", "r2", "r3"}, 0.0005), 0U);
}

TEST_F(HonestRelays, AreNeitherRefusedNorNamedIfTheSendersOwnAnswerNoTestAtAll) {
  EXPECT_EQ(wrong_answers_if_starved({"r1", "r2", "r3"}, 0.0002), 0U);
}

TEST_F(HonestRelays, AreNeitherRefusedNorNamedIfTheirNeighboursKeepReportingThem) {
  EXPECT_EQ(wrong_answers_if_starved({"r7", "r8", "r9"}, 0.0002), 0U);
}

TEST_F(HonestRelays, ThatTakeNothingForTenSecondsHaveFailedUntilTheyRunAgain) {
  machine.cores = 0.00001;
  for (const char* relay : {"r1", "r2", "r3"}) mesh.process(id[relay]).move_to(machine);
  EXPECT_EQ(Answers(mesh, 10s).refusals, 0U);
  EXPECT_TRUE(mesh.mesh.time.run_until([&] { return mesh.intake() == protocol::Intake::kRefusing; }, 50s));
  machine.cores = 3;
  EXPECT_TRUE(mesh.drain(1min));
  EXPECT_TRUE(mesh.mesh.time.run_until([&] { return mesh.intake() == protocol::Intake::kOpen; }, 2s));
}

TEST_F(HonestRelays, ThatStopWithABacklogAreRefusedInTime) {
  for (const char* relay : {"r4", "r5", "r6"}) narrow(relay, 0.0003);
  ASSERT_EQ(Answers(mesh, 5s).refusals, 0U);
  for (const char* relay : {"r4", "r5"}) mesh.process(id[relay]).pause();
  EXPECT_GT(Answers(mesh, 13s).refusals, 0U);
}

}  // namespace
}  // namespace relaymesh::testing
