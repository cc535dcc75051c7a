#include "lab/judging/flow.h"

#include <gtest/gtest.h>

#include <bit>

#include "base/random.h"

namespace relaymesh::lab {
namespace {

constexpr uint32_t kVertices = 7;
constexpr uint32_t kUnits = 6;

struct Arc {
  uint32_t from;
  uint32_t to;
  double capacity;
  FlowGraph::Unit unit;
};

/// The least cut from the first vertex to the last, by trying every one. `failed` has a bit for each unit.
double least_cut(const std::vector<Arc>& arcs, uint32_t failed) {
  double least = 1e9;
  for (uint32_t side = 1; side < 1U << (kVertices - 1); side += 2) {
    double cut = 0;
    for (const Arc& arc : arcs) {
      const bool works = arc.unit == FlowGraph::kNeverFails || (failed >> arc.unit & 1) == 0;
      if (works && (side >> arc.from & 1) == 1 && (side >> arc.to & 1) == 0) cut += arc.capacity;
    }
    least = std::min(least, cut);
  }
  return least;
}

bool survives_every_failure(const std::vector<Arc>& arcs, double wanted, uint32_t z) {
  for (uint32_t failed = 0; failed < 1U << kUnits; ++failed) {
    if (static_cast<uint32_t>(std::popcount(failed)) <= z && least_cut(arcs, failed) < wanted) return false;
  }
  return true;
}

TEST(FlowGraph, AgreesWithEveryCutOfEveryFailureSet) {
  Random random = Random::from_seed(1);
  const auto below = [&](uint32_t bound) { return static_cast<uint32_t>(random.below(bound)); };
  int held = 0;
  for (int round = 0; round < 1000; ++round) {
    FlowGraph graph(kVertices);
    std::vector<Arc> arcs(20 + below(30));
    for (Arc& arc : arcs) {
      arc = {below(kVertices), below(kVertices), 1.0 + below(9),
             below(4) == 0 ? FlowGraph::kNeverFails : below(kUnits)};
      graph.add_arc(arc.from, arc.to, arc.capacity, arc.unit);
    }
    const double wanted = 1 + below(10);
    const uint32_t z = below(4);
    const FlowGraph::Answer answer = graph.survives(0, kVertices - 1, wanted, z);
    if (answer.outcome == FlowGraph::Outcome::kHolds) {
      ++held;
      for (size_t i = 0; i < arcs.size(); ++i) arcs[i].capacity *= answer.needed[i] ? 1 : 0;
      ASSERT_TRUE(survives_every_failure(arcs, wanted, z)) << round;
      continue;
    }
    uint32_t failed = 0;
    for (const FlowGraph::Unit unit : answer.failed) failed |= 1U << unit;
    ASSERT_LE(answer.failed.size(), z);
    ASSERT_EQ(answer.flow, least_cut(arcs, failed)) << round;
    ASSERT_LT(answer.flow, wanted);
  }
  EXPECT_NEAR(held, 500, 300);
}

}  // namespace
}  // namespace relaymesh::lab
