#include "admin/measured_rates.h"

#include <gmock/gmock.h>

#include "support/enrolled_network.h"

namespace relaymesh::admin {
namespace {

/// A ledger of 30 whole days, of which only the last has any payload: 1 GB from east to west.
struct MeasuredVolume : ::testing::Test, testing::EnrolledNetwork {
  MeasuredVolume() { before.network = network::Network(before.network.nodes(), before.network.links(), {}); }

  /// The session is in the map on so many of the last days.
  double gb_per_month(int days_in_map) {
    const node::Day last = std::chrono::year(2027) / 1 / 31;
    PayloadByDay payload;
    for (int age = 0; age < 30; ++age) {
      CheckedPage checked{kEast, {.day = last - std::chrono::days(age)}, age < days_in_map ? &newest : &before};
      if (age == 0) checked.page.payload_bytes[kWest] = 1'000'000'000;
      payload.add(newest, checked);
    }
    const WallTime now = last + std::chrono::days(1);
    const double volume = payload.gb_per_month(newest.network, newest, now).at({kEast, kWest});
    const planner::Study study = planner::study(newest.network, {}).value();
    EXPECT_NEAR(payload.beside(newest.network, {}, study, now).at(0).gb_per_month(), volume, 1e-9);
    return volume;
  }

  network::Map before = map(1);
  network::Map newest = map(2);
};

TEST_F(MeasuredVolume, ANewSessionIsMeasuredOverItsOwnDays) {
  EXPECT_NEAR(gb_per_month(1), 30, 1e-9);
  EXPECT_NEAR(gb_per_month(10), 3, 1e-9);
}

TEST_F(MeasuredVolume, TheIdleDaysOfAnOldSessionCount) { EXPECT_NEAR(gb_per_month(30), 1, 1e-9); }

}  // namespace
}  // namespace relaymesh::admin
