#include "protocol/sending/window.h"

#include <gtest/gtest.h>

#include "protocol/sending/rate_controller.h"

#include <list>

namespace relaymesh::protocol {
namespace {

constexpr wire::PlanId kOwn{1};
constexpr wire::PlanId kOther{2};
constexpr uint32_t kGenerationBytes = 100'000;

/// A session that has reserved 1 Mbit/s, on a plan that 2 MB keep busy.
class WindowTest : public ::testing::Test {
 protected:
  void send(wire::PlanId plan, int generations) {
    for (int sent = 0; sent < generations; ++sent) window.on_sent(plan, {numbers[plan]++, {1, kGenerationBytes}}, now);
  }
  Window::Opening opening(wire::PlanId plan = kOwn, bool is_apart = false) {
    return window.opening({plan, 1, 2'000'000, is_apart});
  }
  bool is_open(wire::PlanId plan = kOwn, bool is_apart = false) {
    return opening(plan, is_apart).most_bytes > kGenerationBytes;
  }

  SharedBudget bursts{kBurstBytes, 0};
  Window window{bursts};
  Instant now{1h};
  std::map<wire::PlanId, uint64_t> numbers;
};

TEST_F(WindowTest, OneLandingReleasesAllThatWasSentBeforeIt) {
  send(kOther, 10);
  send(kOwn, 9);
  EXPECT_TRUE(is_open());
  send(kOwn, 1);
  EXPECT_FALSE(is_open());
  window.on_ack({{{kOwn, 9}}}, {});
  EXPECT_EQ(opening().most_bytes, 2'000'000U);
}

TEST_F(WindowTest, ShutsWhileLandingsAreOverdueThoughItIsNotFull) {
  send(kOwn, 2);
  window.on_ack({}, now + 1ms);
  EXPECT_TRUE(is_open());
  window.on_ack({{{kOwn, 0}}}, now + 1ms);
  EXPECT_FALSE(is_open());
  EXPECT_FALSE(is_open(kOther));
  EXPECT_TRUE(is_open(kOther, true));
  window.on_ack({{{kOwn, 1}}}, now + 2ms);
  EXPECT_TRUE(is_open());
}

TEST_F(WindowTest, ALandingOnAnotherPlanProvesNothingOfThisOne) {
  send(kOwn, 20);
  send(kOther, 1);
  window.on_ack({{{kOther, 0}}}, {});
  EXPECT_FALSE(is_open());
  window.write_off([](wire::PlanId plan) { return plan == kOwn; });
  EXPECT_TRUE(is_open());
}

TEST_F(WindowTest, TheReservedRateGoesOnWhileItIsShutUnlessDecodingIsLateToo) {
  send(kOwn, 20);
  const Instant shut = now;
  size_t bytes = 0;
  for (; (now = opening().from) <= shut + 8s; bytes += opening().most_bytes) {
    EXPECT_EQ(window.is_overdrawn(), now > shut + kOverdraftTime);
    window.on_sent(kOwn, {numbers[kOwn]++, {1, static_cast<uint32_t>(opening().most_bytes)}}, now);
  }
  EXPECT_EQ(bytes, 1'000'000U);
  window.on_late(10ms, now);
  EXPECT_LT(opening().from, now + 50ms);
  window.on_late(1s, now);
  EXPECT_GT(opening().from, now + 500ms);
}

TEST(Pace, IsBackWithinSevenRoundTripsOfTheLastMark) {
  protocol::RateController rate;
  rate.set_rates({.floor_mbps = 20, .bottleneck_mbps = 1000});
  const double fastest = rate.bytes_in(1s);
  Instant now(1h);
  for (int trip = 0; trip < 50; ++trip) rate.on_marks(100ms, now += 100ms);
  for (int trip = 1; trip <= 7; ++trip) {
    EXPECT_EQ(rate.bytes_in(1s) < fastest / 30, trip <= 3) << trip;
    rate.on_sent(1, 100ms, now += 100ms);
  }
  EXPECT_EQ(rate.bytes_in(1s), fastest);
}

TEST(SharedBudget, StaysBoundedAndLeavesEveryoneALittle) {
  SharedBudget budget(1000, 10);
  std::list<SharedBudget::Share> shares;
  uint64_t total = 0;
  for (int session = 0; session < 40; ++session) {
    SharedBudget::Share& share = shares.emplace_back(budget);
    EXPECT_GE(share.most_bytes(), 10U);
    total += share.most_bytes();
    share.hold(share.most_bytes());
  }
  EXPECT_LE(total, 1000U + 40 * 10);
  shares.clear();
  EXPECT_EQ(SharedBudget::Share(budget).most_bytes(), 500U);
}

}  // namespace
}  // namespace relaymesh::protocol
