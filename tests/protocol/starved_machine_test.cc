// All times are virtual.

#include <gmock/gmock.h>

#include "protocol/small_mesh.h"
#include "support/known_bug.h"
#include "support/virtual_lab.h"

namespace relaymesh::testing {
namespace {

using ::testing::IsEmpty;

/// `small`, whose busiest bank and its uplinks are in London.
class StarvedMachine : public ::testing::Test {
 protected:
  void expect_all_delivered(Duration patience) {
    const lab::Record record = lab.run(patience);
    EXPECT_EQ(std::ranges::count(record.submissions, lab::kNever, &lab::Submission::receipt_ms), 0);
    EXPECT_THAT(lab.honest_relays_named, IsEmpty());
    EXPECT_EQ(lab.shed_frames(), 0U);
  }

  lab::Workload workload = lab::load_workload(RELAYMESH_SOURCE_DIR "/examples/small", std::nullopt).value();
  VirtualLab lab{workload, planner::allocate(workload.network), 1};
};

TEST_F(StarvedMachine, HasItsRelaysNeitherNamedNorProbedToAHalt) {
  lab.crowd({"london"}, 0.03, true);
  expect_all_delivered(10s);
}

TEST_F(StarvedMachine, ABankOnItGetsEverythingInTheEnd) {
  lab.crowd({"london"}, 0.02);
  expect_all_delivered(60s);
}

/// One uplink of each bank carries a tenth of what it did.
TEST_F(StarvedMachine, AFewOfThemHoldNoBatchForASecond) {
  lab.on_second = [&, second = 0]() mutable {
    if (++second != 2) return;
    std::set<NodeId> starved;
    for (const network::Session& session : workload.network.sessions())
      starved.insert(workload.network.neighbours(session.to).front());
    for (const NodeId relay : starved) lab.starve(relay, 0.1);
  };
  double longest_ms = 0;
  for (const lab::Submission& submission : lab.run(60s).submissions) {
    ASSERT_NE(submission.receipt_ms, lab::kNever);
    longest_ms = std::max(longest_ms, submission.receipt_ms - workload.batches[submission.batch].due_ms);
  }
  known_bug("longest_ms", [&] { EXPECT_LT(longest_ms, 1000); });
}

/// One last hop holds symbols for up to 3 s and marks them. Returns the longest time with nothing in flight.
Duration longest_pause() {
  StreamMesh mesh(small_network(), small_session(1), {.recoding = false, .replanning = false});
  const std::vector<NodeId> uplinks = mesh.mesh.network().neighbours(mesh.session.to);
  mesh.mesh.set_jitter(uplinks.front(), mesh.session.to, 3s);
  mesh.mesh.on_arrival = [&](NodeId from, Buffer frame) {
    if (from == uplinks.front() && wire::summarise(frame.view())) frame.writable()[1] |= wire::kMarkCongested;
  };
  mesh.offer(1'000'000'000);
  Duration longest{};
  Instant busy = mesh.mesh.time.now();
  mesh.run_traffic(8s, 0, [&] {
    if (mesh.report().in_flight_bytes > 0) busy = mesh.mesh.time.now();
    longest = std::max(longest, mesh.mesh.time.now() - busy);
  });
  return longest;
}

TEST(SlowestRoute, IsNotWaitedFor) { EXPECT_LT(longest_pause() / 1ms, 300); }

TEST(SlowestRoute, IsNotGivenUpOnWhenABadRelayHasTakenTheSurplus) {
  StreamMesh mesh(small_network(), small_session(1), {.recoding = false, .replanning = false});
  const std::vector<NodeId> uplinks = mesh.mesh.network().neighbours(mesh.session.to);
  mesh.misbehave(uplinks.at(0), adversary::Misbehaviour::kFlip);
  mesh.run_traffic(2s, 5);
  mesh.process(uplinks.at(1)).pause();
  mesh.run_traffic(1200ms, 5);
  mesh.process(uplinks.at(1)).resume();
  EXPECT_TRUE(mesh.drain(2s));
  EXPECT_EQ(mesh.report().resent_generations, 0U);
}

TEST(SlowedSender, ARecordThatIsCutInTwoDoesNotStopIt) {
  StreamMesh mesh(small_network(), small_session(1));
  mesh.mesh.on_arrival = [](NodeId /*from*/, Buffer frame) {
    if (wire::summarise(frame.view())) frame.writable()[1] |= wire::kMarkCongested;
  };
  mesh.sink_keeps_bytes = 10;
  mesh.offer(100'000'000);
  mesh.mesh.time.run_for(5s);
  mesh.mesh.on_arrival = {};
  EXPECT_TRUE(mesh.drain(60s));
}

}  // namespace
}  // namespace relaymesh::testing
