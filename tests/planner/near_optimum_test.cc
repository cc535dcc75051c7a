// Promise 5 as planned, on maps where whole symbols fit badly.

#include <gmock/gmock.h>

#include "network/network_files.h"
#include "planner/allocation.h"
#include "planner/brute_force.h"
#include "planner/exact_lp.h"
#include "support/known_bug.h"

namespace relaymesh::planner {
namespace {

using network::FailureUnit;

double plan_over_optimum(const network::Network& network, const network::Session& session) {
  const Advice advice = allocate(with_sessions(network, {session}), {.threads = 1}).verdicts.front().advice.value();
  return cost_per_gb(network, advice.plans.front()) / advice.optimum_per_gb;
}

/// For a session that declares a random share of all that a random map could carry for it.
double on_a_tight_map(uint64_t seed) {
  Random random = Random::from_seed(seed);
  const network::Network network = random_network(random, {.relays = 6 + random.below(4),
                                                           .carriers = 4 + random.below(5),
                                                           .link_mbps = {20, 30, 50, 100, 100},
                                                           .node_mbps = {150, 300, 1000}});
  network::Session session{NodeId{0}, NodeId{1}, 0, random.below(3) == 0 ? 2U : 1U,
                           random.below(2) == 0 ? FailureUnit::kCarrier : FailureUnit::kRelay};
  session.mbps = exact_most_mbps(network, session) * (0.3 + 0.7 * random.fraction());
  return plan_over_optimum(network, session);
}

TEST(NearOptimum, ASessionThatFillsAnUplinkStillRecodes) {
  const network::Network ocean = network::load_network(RELAYMESH_SOURCE_DIR "/examples/ocean").value();
  for (const double mbps : {1900, 1950, 2000})
    EXPECT_LT(plan_over_optimum(ocean, {id_of(ocean, "london"), id_of(ocean, "newyork"), mbps, 2}), 1.05) << mbps;
}

TEST(NearOptimum, APlanForSmallGenerationsIsNotPutBeforeCheaperStripes) {
  for (const uint64_t seed : {1737, 1883, 2424}) EXPECT_LT(on_a_tight_map(seed), 1.05) << seed;
}

TEST(NearOptimum, ACountOfSymbolsThatFitsIsFoundThoughItLookedPoor) {
  for (const uint64_t seed : {362, 3400, 4572, 7058}) EXPECT_LE(on_a_tight_map(seed), 1.15) << seed;
}

TEST(NearOptimum, ARecodedOptimumThatNoWholePlanFitsIsStillApproached) {
  for (const uint64_t seed : {2094, 3443, 4186, 7396}) EXPECT_LE(on_a_tight_map(seed), 1.15) << seed;
}

TEST(NearOptimum, ARecodedOptimumThatFillsItsCutIsStillApproached) {
  const double ratio = on_a_tight_map(22954);
  known_bug("the plan is too dear", [&] { EXPECT_LE(ratio, 1.15) << "the plan is too dear"; });
}

/// No two routes are apart by carrier, and the cheapest copies cross one pair of relays in opposite directions.
TEST(Copies, AreFoundThoughTheCheapestFormACycle) {
  const network::Network network = network_of({{"bank-a>oak-3", 8},
                                               {"bank-a>fir-6", 1},
                                               {"elm-2>bank-b", 1},
                                               {"oak-5>bank-b", 6},
                                               {"oak-1>elm-2", 2},
                                               {"oak-3>oak-1", 1},
                                               {"oak-3>fir-4", 1},
                                               {"fir-6>oak-1", 1},
                                               {"fir-6>fir-4", 50},
                                               {"fir-4>elm-2", 70},
                                               {"fir-4>oak-5", 2},
                                               {"oak-1>oak-3", 2}});
  const network::Session session{id_of(network, "bank-a"), id_of(network, "bank-b"), 1, 1, FailureUnit::kCarrier};
  const auto plan = plan_stripes(network, session);
  ASSERT_TRUE(plan.has_value());
  EXPECT_GE(fewest_symbols(network, session, *plan), plan->source_symbols);
}

}  // namespace
}  // namespace relaymesh::planner
