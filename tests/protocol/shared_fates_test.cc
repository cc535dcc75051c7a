// A whole carrier fails, or only some of its relays. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"

namespace relaymesh::testing::shared_fates_test {
namespace {

constexpr int kRelays = 40;

std::string relay_of_x(int number) { return fmt::format("x{}", number); }

/// Carrier x has all the cheap ways across, and the other carriers three dear ones.
std::string ocean() {
  std::string links = "a-r1 a-r2 a-r3 r4-b r5-b r6-b r1-r7$ r7-r4$ r2-r8$ r8-r5$ r3-r9$ r9-r6$";
  for (int number = 0; number < kRelays; ++number) {
    for (int side = 1; side <= 6; ++side) links += fmt::format(" r{}-{}", side, relay_of_x(number));
  }
  return links;
}

class WholeCarrier : public ::testing::Test {
 protected:
  WholeCarrier() { trickle(mesh, 1s); }

  void rewrite(bool is_on) {
    for (int number = 0; number < kRelays; ++number)
      mesh.misbehave(id[relay_of_x(number)], is_on ? std::optional(adversary::Misbehaviour::kFlip) : std::nullopt);
  }
  std::vector<NodeId> its_relays_in_the_plan() {
    std::vector<NodeId> relays;
    for (int number = 0; number < kRelays; ++number) {
      if (mesh.plan_uses(id[relay_of_x(number)])) relays.push_back(id[relay_of_x(number)]);
    }
    return relays;
  }

  DrawnNetwork id{ocean(), 1000, 10};
  StreamMesh mesh{id.network(), id.session()};
};

TEST_F(WholeCarrier, ThatRewritesIsLeftBeforeEachRelayIsTriedAndIsUsedAgainOnceItStops) {
  ASSERT_FALSE(its_relays_in_the_plan().empty());
  rewrite(true);
  trickle(mesh, 2s);
  EXPECT_TRUE(its_relays_in_the_plan().empty());
  const uint64_t resent = mesh.report().resent_generations;
  trickle(mesh, 8s);
  EXPECT_EQ(mesh.report().resent_generations, resent);
  rewrite(false);
  trickle(mesh, 5s);
  EXPECT_FALSE(its_relays_in_the_plan().empty());
  EXPECT_TRUE(mesh.drain(1s));
}

TEST_F(WholeCarrier, ThatRewritesDrawsFewProbes) {
  rewrite(true);
  trickle(mesh, 5s);
  const uint64_t before = mesh.billed_bytes;
  mesh.mesh.time.run_for(10s);
  const double declared_bytes = 10 * mesh.session.mbps * 1e6 / 8;
  // Each byte of a batch crosses four links, with half as much again of surplus.
  EXPECT_LT(static_cast<double>(mesh.billed_bytes - before), 0.03 * 6 * declared_bytes);
}

TEST_F(WholeCarrier, IsNotAvoidedForAFewOfItsRelaysThatAreDead) {
  for (int dead = 0; dead < 2; ++dead) {
    for (const NodeId relay : its_relays_in_the_plan()) mesh.kill(relay);
    trickle(mesh, 5s);
    EXPECT_FALSE(its_relays_in_the_plan().empty());
  }
  EXPECT_TRUE(mesh.drain(1s));
}

}  // namespace
}  // namespace relaymesh::testing::shared_fates_test
