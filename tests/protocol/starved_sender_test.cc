// A sender that is never awake for long enough to catch up in one go. All times are virtual.

#include <gmock/gmock.h>

#include "protocol/drawn_network.h"

namespace relaymesh::testing {
namespace {

using protocol::Intake;

/// Each pause, and each run between two.
class StarvedSender : public ::testing::TestWithParam<std::pair<Duration, Duration>> {
 protected:
  StarvedSender() { trickle(mesh, 1s); }

  void take_turn() {
    mesh.sender().node.pause();
    mesh.mesh.time.run_for(GetParam().first);
    mesh.sender().node.resume();
    mesh.mesh.time.run_for(GetParam().second);
  }
  /// A batch waits for as long as the intake is one of these, and is then told this.
  Intake answer_after(const std::set<Intake>& waits) {
    for (int turns = 0; turns < 13 && waits.contains(mesh.intake()); ++turns) take_turn();
    return mesh.intake();
  }

  /// A round trip takes 8 ms. With less between two long pauses, every answer is read after its lease has ended.
  static bool can_hold_a_lease() { return GetParam().first < 2700ms || GetParam().second > 8ms; }
  void expect_no_acceptance_until_it_runs_freely() {
    for (int turns = 0; turns < 13; ++turns) {
      take_turn();
      EXPECT_THAT(mesh.intake(), ::testing::AnyOf(Intake::kWaiting, Intake::kChecking)) << turns;
    }
    EXPECT_TRUE(mesh.mesh.time.run_until([&] { return mesh.intake() == Intake::kOpen; }, 2s));
  }

  const DrawnNetwork id{"a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b"};
  StreamMesh mesh{id.network(), id.session(), {}, 1, PacketFaults{}};
};

TEST_P(StarvedSender, AcceptsNoBatchWhileTheCutIsBrokenAndRefusesNoneOnceItIsMended) {
  for (const char* relay : {"r1", "r5"}) mesh.kill(id[relay]);
  trickle(mesh, 4s);
  for (int batch = 0; batch < 4; ++batch) {
    take_turn();
    EXPECT_GE(mesh.intake(), Intake::kChecking) << batch;
  }
  mesh.sender().node.pause();
  for (const char* relay : {"r1", "r5"}) mesh.start(id[relay]);
  take_turn();
  if (!can_hold_a_lease()) return expect_no_acceptance_until_it_runs_freely();
  EXPECT_EQ(answer_after({Intake::kWaiting, Intake::kChecking}), Intake::kOpen);
}

TEST_P(StarvedSender, RefusesNoneIfTheCutIsSound) {
  mesh.kill(id["r1"]);
  trickle(mesh, 1s);
  if (!can_hold_a_lease()) return expect_no_acceptance_until_it_runs_freely();
  for (int batch = 0; batch < 20; ++batch) {
    take_turn();
    EXPECT_EQ(answer_after({Intake::kWaiting}), Intake::kOpen) << batch;
    mesh.offer(3000);
  }
  EXPECT_TRUE(mesh.drain());
}

TEST_P(StarvedSender, GetsItsBacklogAcross) {
  mesh.offer(5'000'000);
  mesh.mesh.time.run_for(1ms);
  for (int turns = 0; turns < 400 && mesh.delivered_bytes < mesh.offered_bytes; ++turns) take_turn();
  EXPECT_EQ(mesh.delivered_bytes, mesh.offered_bytes);
}

INSTANTIATE_TEST_SUITE_P(, StarvedSender,
                         ::testing::Values(std::pair(700ms, 100ms), std::pair(700ms, 1ms), std::pair(3000ms, 20ms),
                                           std::pair(8000ms, 400ms), std::pair(4000ms, 1ms)));

}  // namespace
}  // namespace relaymesh::testing
