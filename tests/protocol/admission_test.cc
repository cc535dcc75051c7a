#include "protocol/sending/admission.h"

#include <gmock/gmock.h>

#include "support/virtual_process.h"

namespace relaymesh::protocol {
namespace {

using ::testing::ElementsAre;

constexpr Duration kRoundTrip = 150ms;
constexpr uint64_t kLoadBytes = 40 << 20;

Transit transit_until(Instant ended, Duration queued, uint64_t load_bytes = kLoadBytes) {
  return {ended - queued - kRoundTrip, ended - queued, ended, load_bytes};
}

/// A throttle on a path that carries this much a second, and queues the rest. Returns the last queueing delay.
Duration settle(Throttle& throttle, double bytes_per_second, Instant& now) {
  Duration queued{};
  for (int round = 0; round < 10; ++round) {
    const double load = std::min<double>(throttle.bytes(now), kLoadBytes);
    queued = std::max(from_seconds(load / bytes_per_second) - kRoundTrip, Duration{});
    now += kRoundTrip + queued;
    throttle.on_transit(transit_until(now, queued, static_cast<uint64_t>(load)));
  }
  return queued;
}

TEST(Throttle, KeepsASlowPathFullAndItsQueueShortThenLifts) {
  Throttle throttle;
  Instant now{1h};
  const Duration queued = settle(throttle, 5e6, now);
  EXPECT_GT(queued, 0ms);
  EXPECT_LE(queued, Throttle::kTarget);
  settle(throttle, 1e9, now);
  EXPECT_GT(throttle.bytes(now), kLoadBytes);
}

TEST(Throttle, NarrowsOnceForAllThatWasAlreadyOnItsWay) {
  Throttle throttle;
  const Instant now{1h};
  throttle.on_transit(transit_until(now, 2s));
  const double once = throttle.bytes(now);
  EXPECT_LT(once, kLoadBytes);
  throttle.on_transit(transit_until(now + 1s, 2s));
  EXPECT_EQ(throttle.bytes(now + 1s), once);
}

TEST(Throttle, OnePauseHoldsItOnlyUntilAGenerationIsInTime) {
  Throttle throttle;
  const Instant now{1h};
  throttle.on_transit(transit_until(now, 3s));
  throttle.on_transit(transit_until(now + kRoundTrip, 0s));
  EXPECT_GT(throttle.bytes(now + kRoundTrip), kLoadBytes);
}

TEST(Throttle, ASmallLoadThatIsInTimeSetsNoLimit) {
  Throttle throttle;
  const Instant now{1h};
  throttle.on_transit(transit_until(now, Throttle::kTarget - 10ms, 1000));
  EXPECT_GT(throttle.bytes(now), kLoadBytes);
}

TEST(Throttle, NarrowsFurtherAsAnUnansweredGenerationAges) {
  Throttle throttle;
  const Instant due{1h};
  const Duration just_late = Throttle::kTarget + 10ms;
  throttle.on_transit(transit_until(due + just_late, just_late));
  EXPECT_NEAR(throttle.bytes(due + just_late), kLoadBytes, kLoadBytes / 20.0);
  throttle.on_transit(transit_until(due + 2s, 2s));
  EXPECT_LT(throttle.bytes(due + 2s), kLoadBytes / 3);
}

TEST(Throttle, ALimitOutlastsTheQueueThatSetItAndThenFadesUnasked) {
  Throttle throttle;
  const Instant now{1h};
  throttle.on_transit(transit_until(now, 2s));
  EXPECT_EQ(throttle.bytes(now + 4s), throttle.bytes(now));
  EXPECT_GT(throttle.bytes(now + 8s), kLoadBytes);
  EXPECT_GT(throttle.bytes(now + 24h), kLoadBytes);
}

class Admitting : public ::testing::Test {
 protected:
  void answer(uint16_t peer, Duration queued) {
    time.run_for(10ms);
    admission.on_transit(NodeId{peer}, transit_until(process.now(), queued, admission.load_bytes()));
  }

  testing::VirtualTime time;
  testing::VirtualProcess process{time, 1};
  Admission admission{process};
  std::vector<char> called;
  Admission::Seat a{admission, [this] { called.push_back('a'); }};
  Admission::Seat b{admission, [this] { called.push_back('b'); }};
};

TEST_F(Admitting, SlowPeersInTheMinorityHoldNoOneBack) {
  a.set_load(kLoadBytes);
  for (int round = 0; round < 20; ++round) {
    for (const uint16_t peer : {1, 2, 3, 4}) {
      answer(peer, peer == 1 || peer == 4 ? 3s : 0s);
      ASSERT_TRUE(b.take_turn());
    }
  }
}

TEST_F(Admitting, ASlowPeerThatAnswersMoreOftenThanAllTheRestHoldsNoOneBack) {
  a.set_load(kLoadBytes);
  for (const uint16_t peer : {2, 3}) answer(peer, 0s);
  for (int round = 0; round < 1000; ++round) {
    answer(1, 3s);
    ASSERT_TRUE(b.take_turn());
  }
}

TEST_F(Admitting, SessionsTakeTurnsOnceMostAreSlow) {
  a.set_load(kLoadBytes);
  for (const uint16_t peer : {1, 2, 3}) answer(peer, 1s);
  EXPECT_FALSE(b.take_turn());
  EXPECT_FALSE(a.take_turn());
  a.set_load(0);
  EXPECT_FALSE(a.take_turn());
  EXPECT_TRUE(b.take_turn());
  EXPECT_TRUE(a.take_turn());
  EXPECT_THAT(called, ElementsAre('b', 'a'));
}

TEST_F(Admitting, SlowSessionsHoldNoneThatIsPromptAndStopNoneForOverASecond) {
  a.set_load(kLoadBytes);
  for (const uint16_t peer : {1, 2, 3}) answer(peer, 5s);
  EXPECT_TRUE(b.take_turn({.is_prompt = true, .is_stopped = false}));
  EXPECT_FALSE(b.take_turn({.is_prompt = false, .is_stopped = true}));
  time.run_for(1001ms);
  EXPECT_THAT(called, ElementsAre('b'));
  EXPECT_FALSE(b.take_turn());
  EXPECT_TRUE(b.take_turn({.is_prompt = false, .is_stopped = true}));
}

TEST_F(Admitting, AGatewayKeepsWhatItsDeclaredRateSendsInATenthOfASecond) {
  admission.set_declared_mbps(800);
  a.set_load(9'000'000);
  for (const uint16_t peer : {1, 2, 3}) answer(peer, 3s);
  EXPECT_TRUE(b.take_turn());
  a.set_load(11'000'000);
  EXPECT_FALSE(b.take_turn());
}

TEST_F(Admitting, ASessionThatEndsGivesUpItsLoadAndItsPlace) {
  {
    Admission::Seat ending(admission, [] {});
    ending.set_load(kLoadBytes);
    for (const uint16_t peer : {1, 2, 3}) answer(peer, 1s);
    EXPECT_FALSE(ending.take_turn());
    EXPECT_FALSE(b.take_turn());
  }
  EXPECT_THAT(called, ElementsAre('b'));
  EXPECT_TRUE(b.take_turn());
}

}  // namespace
}  // namespace relaymesh::protocol
