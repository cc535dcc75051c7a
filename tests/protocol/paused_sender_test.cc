// A cut is broken, and its sender is never awake for a whole round of tests. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using protocol::Intake;

class PausedSender : public ::testing::Test {
 protected:
  explicit PausedSender(double latency_ms = 1)
      : id("a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b", 1000, latency_ms) {
    trickle(mesh, 1s);
  }

  void pause_for(Duration time) {
    mesh.sender().node.pause();
    mesh.mesh.time.run_for(time);
    mesh.sender().node.resume();
  }
  /// It runs for 100 ms between pauses.
  bool refuses_within_a_minute(Duration pause) {
    for (Duration done{}; done < 1min; done += pause + 100ms) {
      pause_for(pause);
      mesh.mesh.time.run_for(100ms);
      if (mesh.intake() == Intake::kRefusing) return true;
    }
    return false;
  }
  void kill(std::initializer_list<const char*> relays) {
    for (const char* relay : relays) mesh.kill(id[relay]);
  }

  DrawnNetwork id;
  StreamMesh mesh{id.network(), id.session(), {}, 1, PacketFaults{}};
};

TEST_F(PausedSender, RefusesInTheEndIfItsOwnRelaysAreDead) {
  kill({"r1", "r2"});
  EXPECT_TRUE(refuses_within_a_minute(700ms));
}

TEST_F(PausedSender, RefusesInTheEndIfItsOwnRelaysAreSilent) {
  for (const char* relay : {"r1", "r2"}) mesh.process(id[relay]).pause();
  EXPECT_TRUE(refuses_within_a_minute(700ms));
}

TEST_F(PausedSender, RefusesInTheEndIfFurtherRelaysAreDeadHoweverLongThePauses) {
  kill({"r4", "r5"});
  EXPECT_TRUE(refuses_within_a_minute(8s));
}

TEST_F(PausedSender, RefusesForItsOwnRelaysThoughThePausesAreLong) {
  kill({"r1", "r2"});
  known_bug("refuses_within_a_minute", [&] { EXPECT_TRUE(refuses_within_a_minute(3s)); });
}

TEST_F(PausedSender, RefusesThoughAllItsOwnRelaysAreDead) {
  kill({"r1", "r2", "r3"});
  EXPECT_TRUE(refuses_within_a_minute(700ms));
}

class PausedFarSender : public PausedSender {
 protected:
  PausedFarSender() : PausedSender(80) {}
};

TEST_F(PausedFarSender, RefusesThoughATurnIsShorterThanARoundTrip) {
  kill({"r1", "r2"});
  EXPECT_TRUE(refuses_within_a_minute(700ms));
}

TEST_F(PausedSender, RefusesNothingOnceTheCutWasMendedInALongPause) {
  for (const std::array relays : {std::array{"r1", "r2"}, std::array{"r4", "r5"}}) {
    kill({relays[0], relays[1]});
    ASSERT_TRUE(refuses_within_a_minute(700ms));
    mesh.sender().node.pause();
    for (const char* relay : relays) mesh.start(id[relay]);
    pause_for(2s);
    EXPECT_FALSE(mesh.mesh.time.run_until([&] { return mesh.intake() == Intake::kRefusing; }, 2s)) << relays[0];
    EXPECT_EQ(mesh.intake(), Intake::kOpen);
  }
}

}  // namespace
}  // namespace relaymesh::testing
