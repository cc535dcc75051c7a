// What it costs to find that carriers have broken a cut, in the planner's own steps. All times are virtual.

#include <gtest/gtest.h>

#include "planner/budget.h"
#include "protocol/drawn_network.h"
#include "protocol/sending/services.h"

namespace relaymesh::testing {
namespace {

constexpr size_t kCarriers = 8;
constexpr size_t kRelaysOnASide = 48;

/// Two dense sides with all the carriers, and between them two relays each of p, q and s.
std::string two_shores() {
  Random random = Random::from_seed(2);
  const auto relay = [](size_t side, size_t place) {
    return fmt::format("{}{}{:02}", "pqstuvwx"[place % kCarriers], side, place);
  };
  std::string links;
  for (const size_t side : {1, 2}) {
    for (size_t first = 0; first < kRelaysOnASide; ++first) {
      if (first < kCarriers) links += fmt::format("{}-{} ", side == 1 ? 'a' : 'b', relay(side, first));
      for (size_t second = 0; second < first; ++second) {
        if (random.below(10) < (first % kCarriers == second % kCarriers ? 8U : 2U))
          links += fmt::format("{}-{}{} ", relay(side, first), relay(side, second), random.below(2) == 0 ? "$" : "");
      }
    }
    for (size_t middle = 0; middle < 6; ++middle) {
      for (size_t place = middle; place < kRelaysOnASide; place += 9)
        links += fmt::format("{}{}-{} ", "pqs"[middle % 3], middle, relay(side, place));
    }
  }
  return links;
}

TEST(ManyCarriers, ABrokenCutIsProvedWithoutSearchingEveryWayRoundIt) {
  const DrawnNetwork id(two_shores());
  StreamMesh mesh(id.network(), id.session(network::FailureUnit::kCarrier));
  trickle(mesh, 1s);
  const uint64_t before = planner::steps_on_this_thread;
  for (const char* relay : {"p0", "q1", "p3", "q4"}) mesh.kill(id[relay]);
  trickle(mesh, 2s);
  EXPECT_EQ(mesh.report().state, protocol::SessionState::kInfeasible);
  EXPECT_LT(planner::steps_on_this_thread - before, 4'000'000U);
}

TEST(ManyCarriers, ALongRoundOfPlanningDoesNotPutOffTheNext) {
  protocol::DutyLimit planning = protocol::planning_duty();
  const Instant began(1h);
  planning.spend(began, began + 600ms);
  EXPECT_LE(planning.free_at(), began + 800ms);
}

}  // namespace
}  // namespace relaymesh::testing
