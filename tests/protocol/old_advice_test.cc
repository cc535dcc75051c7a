// A new map comes, and no advice for it. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"

namespace relaymesh::testing {
namespace {

class OldAdvice : public ::testing::Test {
 protected:
  OldAdvice() { trickle(mesh, 1s); }

  void change_links(const std::function<void(network::Link&)>& change) {
    mesh.publish([&](network::Map& map) {
      std::vector<network::Link> links = map.network.links();
      std::ranges::for_each(links, change);
      map.network = {map.network.nodes(), links, map.network.sessions()};
    });
    mesh.mesh.time.run_for(1s);
  }

  DrawnNetwork id{"a-r1 a-r2 a-r3 a-r4 a-r5 r1-b r2-b r3-b r4-b r5-b"};
  StreamMesh mesh{id.network(), id.session()};
};

TEST_F(OldAdvice, IsDroppedIfALinkOfItHasBecomeTooNarrow) {
  ASSERT_TRUE(mesh.plan_uses(id["r1"]));
  change_links([&](network::Link& link) { link.capacity_mbps = link.to == id["r1"] ? 0.01 : link.capacity_mbps; });
  mesh.offer(5'000'000);
  EXPECT_TRUE(mesh.drain(1s));
  EXPECT_FALSE(mesh.plan_uses(id["r1"]));
}

TEST_F(OldAdvice, IsDroppedOnceSmallRisesInPriceHaveAddedUp) {
  for (int map = 0; map < 100; ++map)
    change_links([&](network::Link& link) { link.price_per_gb *= link.to == id["r1"] ? 1.03 : 1; });
  const double dollars = mesh.dollars;
  mesh.offer(50'000'000);
  ASSERT_TRUE(mesh.drain());
  const double on_the_other_four = 0.02 * 4 / 3;
  EXPECT_LT((mesh.dollars - dollars) / 0.05, 1.15 * on_the_other_four);
  EXPECT_NEAR(mesh.report().optimum_per_gb, on_the_other_four, 1e-6);
}

TEST_F(OldAdvice, IsKeptAtItsNewPriceIfAllPricesMoveTogether) {
  const planner::Plan dear =
      planner::plan_of_stripes(1, {{{id["a"], id["r4"], id["b"]}, 1}, {{id["a"], id["r5"], id["b"]}, 1}});
  ASSERT_TRUE(mesh.sender().endpoint->advise({id["a"], id["b"], 10, 0.04, 4, {dear}}).has_value());
  change_links([](network::Link& link) { link.price_per_gb *= 2; });
  EXPECT_EQ(mesh.report().plan, dear);
  EXPECT_NEAR(mesh.report().optimum_per_gb, 0.08, 1e-6);
}

/// The cheapest route is longer than a plan may be, so the gateway's own search finds none.
TEST(AdviceAlone, GivesAPlanFromTheMomentOfANewMap) {
  std::string drawing = "a-x1 x1-b a-y1 y1-b a-r0";
  for (size_t relay = 0; relay < planner::kMaxPlanRelays; ++relay) drawing += fmt::format(" r{}-r{}", relay, relay + 1);
  const DrawnNetwork id(drawing + fmt::format(" r{}-b", planner::kMaxPlanRelays));
  StreamMesh mesh(id.network(), id.session());
  mesh.publish([](network::Map& map) {
    std::vector<network::Link> links = map.network.links();
    for (network::Link& link : std::span(links).subspan(8)) link.price_per_gb = 1e-9;
    map.network = {map.network.nodes(), links, map.network.sessions()};
  });
  EXPECT_TRUE(mesh.plan_uses(id["x1"]));
  trickle(mesh, 1s);
  EXPECT_TRUE(mesh.drain());
}

}  // namespace
}  // namespace relaymesh::testing
