#include "protocol/sending/admission.h"

#include <gmock/gmock.h>

#include "protocol/shared_budget.h"

namespace relaymesh::protocol {
namespace {

using ::testing::ElementsAre;

constexpr Duration kRoundTrip = 150ms;
constexpr uint64_t kLoadBytes = 40 << 20;

/// A window on a path that carries this much a second, and queues the rest. Returns the last queueing delay.
Duration settle(Window& window, double bytes_per_second, Instant& now) {
  Duration queued{};
  for (int round = 0; round < 100; ++round) {
    const double load = std::min<double>(window.bytes(), kLoadBytes);
    queued = std::max(from_seconds(load / bytes_per_second) - kRoundTrip, Duration{});
    const Instant sent = std::exchange(now, now + kRoundTrip + queued);
    window.on_delay({sent, queued}, static_cast<uint64_t>(load), now);
  }
  return queued;
}

TEST(Window, KeepsASlowPathFullAndItsQueueShortThenLifts) {
  Window window;
  Instant now{1h};
  const Duration queued = settle(window, 5e6, now);
  EXPECT_GT(queued, 0ms);
  EXPECT_LE(queued, Window::kTarget + 1ms);
  settle(window, 1e9, now);
  EXPECT_FALSE(window.has_limit());
}

TEST(Window, NarrowsOnceForAllThatWasAlreadyOnItsWay) {
  Window window;
  const Instant sent{1h};
  window.on_delay({sent, 2s}, kLoadBytes, sent + 2s);
  const double once = window.bytes();
  window.on_delay({sent + 1s, 2s}, kLoadBytes, sent + 3s);
  EXPECT_EQ(window.bytes(), once);
}

TEST(Window, OnePauseIsNotAQueue) {
  Window window;
  const Instant sent{1h};
  window.on_delay({sent, 300ms}, kLoadBytes, sent + 450ms);
  window.on_delay({sent + 100ms, 210ms}, kLoadBytes, sent + 460ms);
  window.on_delay({sent + 500ms, 0ms}, kLoadBytes, sent + 650ms);
  window.on_delay({sent + 700ms, 200ms}, kLoadBytes, sent + 1050ms);
  EXPECT_FALSE(window.has_limit());
  window.on_delay({sent + 1100ms, 200ms}, kLoadBytes, sent + 1450ms);
  EXPECT_TRUE(window.has_limit()) << "what was sent after the lateness was seen is late too";
  window.on_delay({sent + 2400ms, 0ms}, kLoadBytes, sent + 2550ms);
  EXPECT_FALSE(window.has_limit());
}

TEST(Window, NarrowsFurtherAsAnUnansweredGenerationAges) {
  Window window;
  const Instant sent{1h};
  window.on_delay({sent, 110ms}, kLoadBytes, sent + 260ms);
  window.on_delay({sent + 300ms, 110ms}, kLoadBytes, sent + 560ms);
  EXPECT_NEAR(window.bytes(), kLoadBytes, kLoadBytes / 20.0);
  window.on_delay({sent + 300ms, 2s}, kLoadBytes, sent + 2450ms);
  EXPECT_LT(window.bytes(), kLoadBytes / 3);
}

class Admitting : public ::testing::Test {
 protected:
  void answer(uint16_t peer, Duration queued) {
    now += 10ms;
    admission.on_delay(NodeId{peer}, {now - kRoundTrip - queued, queued}, now);
  }

  Instant now{1h};
  Admission admission;
  std::vector<char> called;
  Admission::Seat a{admission, [this] { called.push_back('a'); }};
  Admission::Seat b{admission, [this] { called.push_back('b'); }};
};

TEST_F(Admitting, SlowPeersInTheMinorityHoldNoOneBack) {
  a.set_load(kLoadBytes);
  for (int round = 0; round < 20; ++round) {
    answer(1, 3s);
    answer(2, 0s);
    answer(3, 0s);
    answer(4, 3s);
  }
  EXPECT_FALSE(admission.has_limit());
  EXPECT_TRUE(b.take_turn());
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
