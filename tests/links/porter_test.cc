#include "link/porter.h"

#include <gtest/gtest.h>

#include "links/link_mesh.h"

namespace relaymesh::io {
namespace {

class PorterTest : public testing::Test {
 protected:
  Random random = Random::from_seed(1);
  Porter porter{random};
  Instant now{1003s};
  SocketAddress caller = address_of("127.0.0.1:7400");
};

TEST_F(PorterTest, RecordedKnocksFromEveryHostSoonGetNoAnswerAndShutNoFreshOneOut) {
  int answers = 0;
  for (uint64_t round = 0; round < 1000; ++round, now += 10ms) {
    for (int host = 1; host <= 50; ++host) {
      answers += porter.may_answer(host % 5, address_of(fmt::format("127.0.0.{}:7400", host)), now) ? 1 : 0;
    }
    if (round % 100 == 99) {
      EXPECT_TRUE(porter.may_answer(100 + round, caller, now));
    }
  }
  EXPECT_LT(answers, 150);
}

TEST_F(PorterTest, ACookieServesOneCallerBrieflyAndMakesOneLink) {
  const crypto::ShortMac cookie = porter.cookie_for(7, caller, now);
  EXPECT_TRUE(porter.accepts(cookie, 7, caller, now + 10s));
  EXPECT_FALSE(porter.accepts(cookie, 7, caller, now + 20s));
  EXPECT_FALSE(porter.accepts(cookie, 8, caller, now));
  EXPECT_FALSE(porter.accepts(cookie, 7, caller.with_port(7401), now));
  porter.void_cookies(random);
  EXPECT_FALSE(porter.accepts(cookie, 7, caller, now));
}

}  // namespace
}  // namespace relaymesh::io
