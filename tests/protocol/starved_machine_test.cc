// All times are virtual.

#include <gmock/gmock.h>

#include "protocol/blame/slow_nodes.h"
#include "protocol/small_mesh.h"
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

TEST_F(StarvedMachine, ItsRelaysAreNeitherNamedNorProbedToAHalt) {
  lab.crowd({"london"}, 0.03, true);
  expect_all_delivered(10s);
}

TEST_F(StarvedMachine, ABankOnItGetsEverythingInTheEnd) {
  lab.crowd({"london"}, 0.02);
  expect_all_delivered(60s);
}

/// One last hop holds symbols for up to 3 s and marks them. Returns the longest time with nothing in flight.
Duration longest_pause(Duration delay_on_other_routes) {
  StreamMesh mesh(small_network(), small_session(1), {.recoding = false, .replanning = false});
  const std::vector<NodeId> uplinks = mesh.mesh.network().neighbours(mesh.session.to);
  for (NodeId uplink : uplinks)
    mesh.mesh.set_jitter(uplink, mesh.session.to, uplink == uplinks.front() ? 3s : delay_on_other_routes);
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

TEST(SlowestRoute, IsWaitedForOnlyWhileTheOthersAreLateToo) {
  EXPECT_GT(longest_pause(500ms) / 1ms, 700);
  EXPECT_LT(longest_pause(0ms) / 1ms, 300);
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

class SlowNodes : public ::testing::Test {
 protected:
  static NodeId relay(size_t place) { return small_network().neighbours(small_session(2).to).at(place); }
  [[nodiscard]] Duration lag_at(uint32_t z) const { return slow.lag_at(small_network(), {&bank, 1}, z, now); }

  protocol::SlowNodes slow;
  NodeId bank = small_session(2).to;
  Instant now{1h};
};

TEST_F(SlowNodes, GetOneTestInTheTimeThatAnAnswerTakesUntilTheyArePrompt) {
  const std::array route{bank, relay(0)};
  slow.on_answer(small_network(), {bank, relay(0)}, 500ms, now);
  EXPECT_TRUE(slow.admit_test(route, now));
  EXPECT_FALSE(slow.admit_test(route, now + 400ms));
  EXPECT_TRUE(slow.admit_test(std::array{bank, relay(1)}, now + 400ms));
  EXPECT_TRUE(slow.admit_test(route, now + 500ms));
  slow.on_answer(small_network(), {bank, relay(0)}, 0ms, now + 500ms);
  EXPECT_TRUE(slow.admit_test(route, now + 500ms));
}

TEST_F(SlowNodes, OneRelayCannotStretchASessionsTimeoutsByAllOfItsLinks) {
  for (NodeId neighbour : small_network().neighbours(relay(0))) {
    slow.on_answer(small_network(), {relay(0), neighbour}, 1s, now);
    slow.on_answer(small_network(), {neighbour, relay(0)}, 1s, now);
  }
  EXPECT_EQ(lag_at(1), 0s);
  slow.on_answer(small_network(), {relay(1), bank}, 400ms, now);
  EXPECT_EQ(lag_at(1), 400ms);
  EXPECT_EQ(lag_at(2), 0s);
}

}  // namespace
}  // namespace relaymesh::testing
