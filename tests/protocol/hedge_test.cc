// Resends on suspicion alone. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"
#include "protocol/sending/hedge_policy.h"

namespace relaymesh::testing {
namespace {

constexpr const char* kFiveRoutes = "a-r1 a-r2 a-r3 a-r4 a-r5 r1-b r2-b r3-b r4-b r5-b";

/// Without one it takes over 600 ms.
TEST(Hedge, CompletesABatchThatMoreThanZRelaysHaveThinned) {
  const DrawnNetwork id(kFiveRoutes, 1000, 10);
  StreamMesh mesh(id.network(), id.session());
  mesh.run_traffic(10s, 10);
  ASSERT_TRUE(mesh.drain(1s));
  for (const char* relay : {"r1", "r2"}) mesh.misbehave(id[relay], adversary::Misbehaviour::kDrop);
  mesh.offer(200'000);
  EXPECT_TRUE(mesh.drain(300ms));
  EXPECT_EQ(mesh.report().resent_generations, 1U);
}

TEST(Hedge, IsNotSetOffByZRelays) {
  using enum adversary::Misbehaviour;
  const DrawnNetwork id(kFiveRoutes, 1000, 10);
  for (const adversary::Misbehaviour lie : {kDrop, kDelay, kStall, kFlip}) {
    StreamMesh mesh(id.network(), id.session());
    mesh.run_traffic(2s, 10);
    mesh.misbehave(id["r1"], lie);
    mesh.run_traffic(2s, 10);
    EXPECT_TRUE(mesh.drain(1s));
    EXPECT_EQ(mesh.report().resent_generations, 0U) << static_cast<int>(lie);
  }
}

constexpr size_t kGenerationBytes = 1 << 20;

int spend_all(protocol::HedgePolicy& policy) {
  int hedges = 0;
  for (; policy.has_savings(); ++hedges) policy.spend(kGenerationBytes);
  return hedges;
}

TEST(HedgePolicy, PaysForNoMoreThanThreeInAHundred) {
  protocol::HedgePolicy policy;
  int hedges = 0;
  for (int sent = 0; sent < 10'000; ++sent) {
    policy.earn(kGenerationBytes);
    hedges += spend_all(policy);
  }
  EXPECT_GT(hedges, 10);
  EXPECT_LE(hedges, 301);
}

TEST(HedgePolicy, ALongCalmSavesUpForNoStorm) {
  protocol::HedgePolicy policy;
  for (int sent = 0; sent < 100'000; ++sent) policy.earn(kGenerationBytes);
  EXPECT_LE(spend_all(policy), 16);
}

TEST(HedgePolicy, NeedlessOnesMakeAllWaitLongerForAWhileAndCountOnceIfTheyLeftTogether) {
  protocol::HedgePolicy policy;
  Instant now{1h};
  const Duration least = policy.grace(now);
  for (int hedge = 0; hedge < 100; ++hedge) policy.on_needless(kGenerationBytes, now);
  EXPECT_EQ(policy.grace(now), 2 * least);
  EXPECT_FALSE(policy.has_savings());
  for (int hedge = 0; hedge < 1000; ++hedge) policy.on_needless(kGenerationBytes, now += 100ms);
  EXPECT_GT(policy.grace(now), 2s);
  EXPECT_EQ(policy.grace(now + 1min), least);
}

}  // namespace
}  // namespace relaymesh::testing
