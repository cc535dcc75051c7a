// All times are virtual.

#include <gtest/gtest.h>

#include "protocol/sending/tardiness.h"
#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

/// Loses one small generation on every route, as an attacker can by moving while it is on its way.
Duration time_to_repair(StreamMesh& mesh) {
  const std::vector<NodeId> last_relays = mesh.mesh.network().neighbours(mesh.session.to);
  const Instant start = mesh.mesh.time.now();
  for (NodeId relay : last_relays) mesh.misbehave(relay, adversary::Misbehaviour::kDrop);
  mesh.offer(1000);
  mesh.mesh.time.run_for(150ms);
  for (NodeId relay : last_relays) mesh.misbehave(relay, std::nullopt);
  EXPECT_TRUE(mesh.mesh.time.run_until([&] { return mesh.delivered_bytes == mesh.offered_bytes; }, 10s));
  return mesh.mesh.time.now() - start;
}

TEST(RepairTime, DoesNotGrowWithEarlierLosses) {
  StreamMesh mesh(small_network(), small_session(1), {.replanning = false});
  for (int loss = 0; loss < 5; ++loss) {
    EXPECT_LT(time_to_repair(mesh), 1s) << loss;
    mesh.mesh.time.run_for(3s);
    mesh.offer(1000);
    mesh.mesh.time.run_for(1s);
  }
  EXPECT_EQ(mesh.report().resent_generations, 5U);
}

TEST(RepairTime, AllowsNoSlackOnceTheLossIsExplained) {
  StreamMesh mesh(small_network(), small_session(1), {.recoding = false});
  mesh.run_traffic(1s, 50);
  ASSERT_TRUE(mesh.drain());
  const std::vector<planner::Stripe> stripes = mesh.report().plan.stripes;
  for (size_t stripe = 0; stripe < 2; ++stripe) mesh.mesh.cut(stripes[stripe].route[1], stripes[stripe].route[2]);
  mesh.longest_stall = {};
  mesh.run_traffic(2s, 200);
  ASSERT_TRUE(mesh.drain());
  EXPECT_GT(mesh.report().resent_generations, 0U);
  EXPECT_LT(mesh.longest_stall, 490ms);
}

TEST(Tardiness, BelievesARepairOnlyUntilAGenerationArrivesAtOnce) {
  protocol::Tardiness tardiness;
  tardiness.on_repair(Instant(1s), 1500ms);
  EXPECT_EQ(tardiness.allowance(), 1500ms);
  tardiness.on_arrival(Instant(3s), -100ms);
  EXPECT_EQ(tardiness.allowance(), 0ms);
  tardiness.on_repair(Instant(2s), 1500ms);
  EXPECT_EQ(tardiness.allowance(), 0ms) << "it was overtaken, so it was lost and not slow";
}

TEST(Tardiness, FollowsASlowMeshAtOnceAndFades) {
  protocol::Tardiness tardiness;
  tardiness.on_arrival(Instant(1s), 800ms);
  EXPECT_EQ(tardiness.allowance(), 1600ms);
  for (int arrival = 0; arrival < 30; ++arrival) tardiness.on_arrival(Instant(2s), -100ms);
  EXPECT_LT(tardiness.allowance(), 50ms);
}

}  // namespace
}  // namespace relaymesh::testing
