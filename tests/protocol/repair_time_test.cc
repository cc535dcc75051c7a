// All times are virtual.

#include <gtest/gtest.h>

#include "protocol/sending/recovery.h"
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

TEST(RepairTime, DoesNotGrowWithARelayThatHasBeenAnsweringLate) {
  StreamMesh mesh(small_network(), small_session(1), {.replanning = false});
  const NodeId late = mesh.thinnest_cut().front();
  mesh.misbehave(late, adversary::Misbehaviour::kDelay);
  mesh.run_traffic(8s, 20);
  mesh.misbehave(late, std::nullopt);
  ASSERT_TRUE(mesh.drain());
  EXPECT_LT(time_to_repair(mesh), 1s);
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
  // The receiver's deadline and the trace each leave the longest link time to repair.
  Duration repairs{};
  for (const planner::PlanLink& link : mesh.report().plan.links) {
    const network::Network& network = mesh.mesh.network();
    repairs = std::max(repairs,
                       wire::kRepairRoundTrips * 2 * from_ms(network.link(planner::link_id(network, link)).latency_ms));
  }
  EXPECT_LT(mesh.longest_stall, 490ms + 2 * repairs);
}

using Sign = protocol::Recovery::Sign;
constexpr Instant kStart{1h};

Duration wait_for_loss(const protocol::Recovery& recovery, Sign sign = Sign::kNone, Duration lag = {},
                       Instant sent = kStart) {
  return recovery.due({.sendings = 1, .sent = sent, .expected = sent}, sign, lag) - sent;
}

TEST(Recovery, WaitsLongerAfterEachTimeoutUntilAGenerationArrivesAtOnce) {
  protocol::Recovery recovery;
  const Duration first = wait_for_loss(recovery);
  for (int timeout = 0; timeout < 5; ++timeout) recovery.on_timeout();
  EXPECT_GT(wait_for_loss(recovery), 3s);
  EXPECT_LT(wait_for_loss(recovery, Sign::kOvertaken), first) << "what is overtaken was lost, and not slow";
  recovery.on_arrival(100ms, -100ms, kStart);
  EXPECT_EQ(wait_for_loss(recovery), first);
}

TEST(Recovery, AllowsForAQueueThatDoubles) {
  protocol::Recovery recovery;
  EXPECT_GT(wait_for_loss(recovery, Sign::kExplained, 1s), 2s) << "of the mesh, which it has yet to meet";
  for (int arrival = 0; arrival < 50; ++arrival) recovery.on_arrival(1100ms, 1s, kStart);
  EXPECT_GT(wait_for_loss(recovery, Sign::kOvertaken), 2s);
  EXPECT_LT(wait_for_loss(recovery, Sign::kOvertaken, 1s), 2200ms);
}

TEST(Recovery, FollowsASlowMeshAtOnceAndFades) {
  protocol::Recovery recovery;
  const Duration first = wait_for_loss(recovery);
  recovery.on_arrival(1s, 800ms, kStart);
  recovery.on_arrival(100ms, -100ms, kStart);
  EXPECT_GT(wait_for_loss(recovery, Sign::kOvertaken), 1s);
  Instant now = kStart;
  for (int arrival = 0; arrival < 30; ++arrival) recovery.on_arrival(100ms, -100ms, now += 200ms);
  EXPECT_LT(wait_for_loss(recovery, Sign::kNone, {}, now), first + 50ms);
}

}  // namespace
}  // namespace relaymesh::testing
