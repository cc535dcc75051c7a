// All times are virtual.

#include <gtest/gtest.h>

#include "protocol/small_mesh.h"
#include "wire/frames.h"

namespace relaymesh::testing {
namespace {

network::Network slow_network(double mbps = 100) {
  const network::Network& fast = small_network();
  std::vector<network::Link> links(fast.links().begin(), fast.links().end());
  for (network::Link& link : links) link.capacity_mbps = mbps;
  return {{fast.nodes().begin(), fast.nodes().end()}, std::move(links), {}};
}

Duration time_to_carry(StreamMesh& mesh, uint64_t bytes) {
  const Instant start = mesh.mesh.time.now();
  mesh.offer(bytes);
  EXPECT_TRUE(mesh.mesh.time.run_until([&] { return mesh.delivered_bytes == mesh.offered_bytes; }, 60s));
  return mesh.mesh.time.now() - start;
}

TEST(SilentRelay, DelaysABurstOnceAndNotForEachWindow) {
  constexpr uint64_t kBurstBytes = 30'000'000;
  network::Session session = small_session(1);
  session.mbps = 5;
  StreamMesh mesh(slow_network(), session, {.replanning = false});
  const Duration undisturbed = time_to_carry(mesh, kBurstBytes);
  mesh.misbehave(planner::nodes_of(mesh.report().plan).at(1).id, adversary::Misbehaviour::kDrop);
  const Duration one_wait = time_to_carry(mesh, 1'000'000);
  mesh.mesh.time.run_for(1s);
  const Duration disturbed = time_to_carry(mesh, kBurstBytes);
  EXPECT_LT(disturbed, undisturbed + one_wait * 3 / 2);
}

TEST(SilentRelay, HoldsAGenerationForUnderAFifthOfASecondOnLinksOf200Mbps) {
  StreamMesh mesh(slow_network(200), small_session(1), {.replanning = false});
  time_to_carry(mesh, 30'000'000);
  const Duration undisturbed = time_to_carry(mesh, 2'000'000);
  Duration longest{};
  for (const planner::PlanLink& link : mesh.report().plan.links) {
    if (link.from != mesh.session.from) continue;
    mesh.mesh.time.run_for(5s);
    mesh.misbehave(link.to, adversary::Misbehaviour::kDrop);
    longest = std::max(longest, time_to_carry(mesh, 2'000'000));
    mesh.misbehave(link.to, std::nullopt);
  }
  EXPECT_GT(longest, undisturbed + 30ms) << "no mixer waited, so this shows nothing";
  EXPECT_LT(longest, undisturbed + 200ms);
}

/// Every frame of symbols that leaves the relay arrives marked, and is shown to `seen`.
void claim_congestion(StreamMesh& mesh, NodeId liar, const std::function<void(const wire::SymbolsSummary&)>& seen) {
  mesh.mesh.on_arrival = [liar, seen](NodeId from, Buffer frame) {
    const auto summary = wire::summarise(frame.view());
    if (!summary || from != liar) return;
    frame.writable()[1] |= wire::kMarkCongested;
    seen(*summary);
  };
}

TEST(SilentRelay, CannotLengthenItsHoldByClaimingCongestionFirst) {
  StreamMesh mesh(small_network(), small_session(1), {.replanning = false});
  std::vector<uint8_t> patience;
  claim_congestion(mesh, mesh.thinnest_cut().front(),
                   [&](const wire::SymbolsSummary& summary) { patience.push_back(summary.generation.patience); });
  mesh.run_traffic(2s, 50);
  ASSERT_GT(patience.size(), 10U);
  EXPECT_EQ(std::ranges::max(patience), 0);
}

TEST(SilentRelay, LeavesNoSlowPaceBehindOnceItIsOutOfThePlan) {
  constexpr uint64_t kBurstBytes = 20'000'000;
  StreamMesh mesh(small_network(), small_session(1), {.recoding = false});
  const NodeId liar = mesh.thinnest_cut().front();
  claim_congestion(mesh, liar, [](const wire::SymbolsSummary&) {});
  mesh.run_traffic(600ms, 50);
  mesh.kill(liar);
  mesh.offer(1'000'000);
  ASSERT_TRUE(mesh.mesh.time.run_until([&] { return !mesh.plan_uses(liar); }, 2s));
  ASSERT_TRUE(mesh.drain());
  const Duration at_once = time_to_carry(mesh, kBurstBytes);
  mesh.mesh.time.run_for(10s);
  EXPECT_LT(at_once, time_to_carry(mesh, kBurstBytes) * 6 / 5);
}

}  // namespace
}  // namespace relaymesh::testing
