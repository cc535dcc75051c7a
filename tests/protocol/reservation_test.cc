#include <gtest/gtest.h>

#include "protocol/sending/rate_controller.h"
#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

/// The pace that is left after marks in twenty round trips.
double mbps_under_marks(protocol::RateController& rate, double floor_mbps, Instant& now) {
  rate.set_rates({.floor_mbps = floor_mbps, .bottleneck_mbps = 80});
  for (int mark = 0; mark < 20; ++mark) rate.on_marks(100ms, now += 100ms);
  rate.on_sent(1'000'000, 100ms, now);
  return 8 / to_seconds(rate.next_sending() - now);
}

TEST(Reservation, IsAFloorThatMarksCannotBreak) {
  Instant now{1h};
  protocol::RateController reserved;
  EXPECT_NEAR(mbps_under_marks(reserved, 40, now), 40, 1);
  protocol::RateController unreserved;
  EXPECT_LT(mbps_under_marks(unreserved, 0, now), 5);
}

TEST(Reservation, ANewPlanStartsAtFullPaceWithoutWaitingOutTheOldGap) {
  Instant now{1h};
  protocol::RateController rate;
  mbps_under_marks(rate, 0, now);
  rate.start_afresh(now);
  EXPECT_LE(rate.next_sending(), now);
  rate.on_sent(1'000'000, 100ms, now);
  EXPECT_NEAR(8 / to_seconds(rate.next_sending() - now), 72, 3);
}

}  // namespace
}  // namespace relaymesh::testing
