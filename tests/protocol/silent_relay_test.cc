// All times are virtual.

#include <gtest/gtest.h>

#include "protocol/sending/caution.h"
#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

network::Network slow_network() {
  const network::Network& fast = small_network();
  std::vector<network::Link> links(fast.links().begin(), fast.links().end());
  for (network::Link& link : links) link.capacity_mbps = 100;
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

TEST(SilentRelay, HearsayStretchesOnlyThePlansThatHaveTimeToSpare) {
  protocol::Patience patience;
  patience.on_hearsay(Instant(1s), 0s);
  patience.on_hearsay(Instant(1s), 0s);
  EXPECT_EQ(patience.at(Instant(1s), 800ms), 4);
  EXPECT_EQ(patience.at(Instant(1s), 1100ms), 1);
  EXPECT_EQ(patience.at(Instant(1s), 1500ms), 0);
  patience.on_loss(Instant(1s), 0s);
  EXPECT_EQ(patience.at(Instant(1s), 1500ms), 6) << "or a slow mesh would never deliver";
}

}  // namespace
}  // namespace relaymesh::testing
