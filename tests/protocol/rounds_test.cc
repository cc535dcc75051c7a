#include "protocol/blame/rounds.h"

#include <gtest/gtest.h>

namespace relaymesh::protocol {
namespace {

constexpr LinkEnds kFirst{NodeId{0}, NodeId{1}};
constexpr LinkEnds kSecond{NodeId{0}, NodeId{2}};
constexpr LinkEnds kThird{NodeId{0}, NodeId{3}};

/// Any two links break the cut.
class RoundsOfTests : public ::testing::Test {
 protected:
  /// Returns whether a round has now failed.
  bool fail(LinkEnds link, Duration after = 100ms) {
    now += after;
    findings[link] = now - 10ms;
    rounds.advance(
        findings, [](const LinkSet& links) { return links.size() >= 2; }, awake_since, now);
    return rounds.has_failed(awake_since);
  }

  Instant now;
  Instant awake_since;
  Findings findings;
  Rounds rounds;
};

TEST_F(RoundsOfTests, FailOnceEachLinkHasFailedAgainAndStandUntilOneWorks) {
  EXPECT_FALSE(fail(kFirst));
  EXPECT_FALSE(fail(kSecond));
  EXPECT_FALSE(fail(kFirst));
  EXPECT_TRUE(fail(kSecond));
  EXPECT_TRUE(fail(kSecond, 1h));
  findings.erase(kFirst);
  EXPECT_FALSE(fail(kSecond));
}

TEST_F(RoundsOfTests, DoNotFailForAnAttackerThatMovesOnFromALinkThatNoTestReaches) {
  fail(kFirst);
  for (const LinkEnds link : {kSecond, kThird}) {
    for (int test = 0; test < 30; ++test) EXPECT_FALSE(fail(link));
  }
}

TEST_F(RoundsOfTests, AreNotHeldUpForLongByALinkThatNoTestReaches) {
  fail(kFirst);
  int tests = 0;
  while (!fail(tests % 2 == 0 ? kSecond : kThird) && tests < 100) ++tests;
  EXPECT_LE(tests, 3);
}

TEST_F(RoundsOfTests, WaitForSlowTestsThoughOtherLinksComeAndGo) {
  fail(kFirst);
  fail(kSecond);
  const Instant sent = now;
  for (uint16_t relay = 10; relay < 60; ++relay) {
    fail({NodeId{3}, NodeId{relay}});
    findings.erase({NodeId{3}, NodeId{relay}});
  }
  findings = {{kFirst, sent}, {kSecond, sent}};
  EXPECT_TRUE(fail(kThird));
}

TEST_F(RoundsOfTests, CountNoTestFromBeforeTheGatewayHadCaughtUpAfterAPause) {
  for (const LinkEnds link : {kFirst, kSecond, kFirst}) fail(link);
  ASSERT_TRUE(fail(kSecond));
  awake_since = now + 250ms;
  for (const LinkEnds link : {kFirst, kSecond, kFirst}) EXPECT_FALSE(fail(link));
  EXPECT_TRUE(fail(kSecond));
}

}  // namespace
}  // namespace relaymesh::protocol
