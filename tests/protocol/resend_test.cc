// Resends on suspicion alone. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"

namespace relaymesh::testing {
namespace {

constexpr const char* kFiveRoutes = "a-r1 a-r2 a-r3 a-r4 a-r5 r1-b r2-b r3-b r4-b r5-b";

/// It does not wait for them to be found, which takes over 600 ms.
TEST(Resend, CompletesABatchThatMoreThanZRelaysHaveThinned) {
  const DrawnNetwork id(kFiveRoutes, 1000, 10);
  StreamMesh mesh(id.network(), id.session());
  mesh.run_traffic(10s, 10);
  ASSERT_TRUE(mesh.drain(1s));
  for (const char* relay : {"r1", "r2"}) mesh.misbehave(id[relay], adversary::Misbehaviour::kDrop);
  mesh.offer(200'000);
  EXPECT_TRUE(mesh.drain(300ms));
  EXPECT_EQ(mesh.report().resent_generations, 1U);
}

TEST(Resend, IsNotSetOffByZRelays) {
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

}  // namespace
}  // namespace relaymesh::testing
