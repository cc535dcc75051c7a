#include <gtest/gtest.h>

#include "gateway/api/lobby.h"

namespace relaymesh::gateway {
namespace {

constexpr Instant kStart{1h};

TEST(Patience, IsTheUploadsOwnWaitWhileNothingLags) {
  EXPECT_TRUE(Patience(kStart).has_run_out(0s, kStart));
  Patience patience(kStart + 2s);
  EXPECT_FALSE(patience.has_run_out(0s, kStart + 1s));
  EXPECT_TRUE(patience.has_run_out(0s, kStart + 2s));
}

TEST(Patience, AllowsForTheGreatestLagUpToALimit) {
  Patience patience(kStart);
  EXPECT_FALSE(patience.has_run_out(200ms, kStart));
  EXPECT_FALSE(patience.has_run_out(0s, kStart + 1s));
  EXPECT_FALSE(patience.has_run_out(1min, kStart + 4s));
  EXPECT_TRUE(patience.has_run_out(1min, kStart + 5s));
}

TEST(Patience, EndsWhenTheClientLeaves) {
  Patience patience(kStart + 1min);
  patience.on_gone();
  EXPECT_TRUE(patience.has_run_out(1s, kStart));
  EXPECT_EQ(patience.wait_left(kStart), 0s);
}

}  // namespace
}  // namespace relaymesh::gateway
