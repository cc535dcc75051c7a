// What a session pays while no relay fails. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"
#include "protocol/small_mesh.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

double share_of_optimum(StreamMesh& mesh, const Task& send) {
  const uint64_t before = mesh.delivered_bytes;
  mesh.dollars = 0;
  send();
  EXPECT_TRUE(mesh.drain(1min));
  return mesh.dollars / static_cast<double>(mesh.delivered_bytes - before) * 1e9 / mesh.report().optimum_per_gb;
}

TEST(SteadyBill, IsNearTheOptimumForSparseSmallBatches) {
  StreamMesh mesh(small_network(), small_session(1));
  trickle(mesh, 5s);
  const double share = share_of_optimum(mesh, [&] {
    for (int batch = 0; batch < 30; ++batch) {
      mesh.offer(2000);
      mesh.mesh.time.run_for(1s);
    }
  });
  known_bug("share", [&] { EXPECT_LE(share, 1.15); });
}

double share_for_a_backlog(double width, uint64_t bytes, Duration longer = {}) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-b r2-b r3-b", 20);
  StreamMesh mesh(id.network(), id.session());
  // Other sessions' backlogs take the rest, which leaves this one far more than it has reserved.
  mesh.mesh.set_width(id["r1"], id["b"], width);
  return share_of_optimum(mesh, [&] {
    mesh.offer(bytes);
    mesh.drain(longer);
  });
}

TEST(SteadyBill, IsNearTheOptimumForAShortBacklog) { EXPECT_LE(share_for_a_backlog(0.2, 30'000'000), 1.15); }

TEST(SteadyBill, IsNearTheOptimumWhileABacklogDrains) {
  const double share = share_for_a_backlog(0.1, 120'000'000, 5min);
  known_bug("share", [&] { EXPECT_LE(share, 1.15); });
}

TEST(SteadyBill, IsNearTheOptimumSoonAfterALinkHasWidened) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-b r2-b r3-b", 20);
  StreamMesh mesh(id.network(), id.session());
  mesh.mesh.set_width(id["r1"], id["b"], 0.1);
  mesh.offer(40'000'000);
  ASSERT_TRUE(mesh.drain(5min));
  mesh.mesh.set_width(id["r1"], id["b"], 1);
  mesh.run_traffic(5s, 4);
  const double share = share_of_optimum(mesh, [&] { mesh.run_traffic(10s, 4); });
  known_bug("share", [&] { EXPECT_LE(share, 1.15); });
}

double share_under_jitter(Duration most, uint64_t seed) {
  const network::Network ocean = network::load_network(RELAYMESH_SOURCE_DIR "/examples/ocean").value();
  network::Session session = *ocean.find_session(*ocean.find_node("london"), *ocean.find_node("newyork"));
  session.z = 2;
  StreamMesh mesh(ocean, session, {}, seed);
  for (const network::Link& link : ocean.links()) mesh.mesh.set_jitter(link.from, link.to, most);
  mesh.run_traffic(10s, 5);
  EXPECT_TRUE(mesh.drain(10min));
  return share_of_optimum(mesh, [&] {
    mesh.run_traffic(20s, 5);
    mesh.drain(10min);
  });
}

TEST(SteadyBill, IsNearTheOptimumThoughLinksLag) {
  known_bug("too dear", 80, [](uint64_t run) {
    const double share = share_under_jitter(800ms, 6 + run);
    ASSERT_LT(share, 1.5);
    EXPECT_LE(share, 1.15) << "too dear";
  });
}

}  // namespace
}  // namespace relaymesh::testing
