#include "lab/tap.h"

#include <gtest/gtest.h>

#include "lab/small_world.h"
#include "support/virtual_time.h"

namespace relaymesh::lab {
namespace {

class Nowhere final : public wire::Links {
 public:
  bool writable(NodeId) override { return true; }
  void send(NodeId, wire::Frame) override {}
  void close(NodeId, std::string_view) override {}
};

/// The tap in bank a.
class TapTest : public ::testing::Test {
 protected:
  wire::Plan new_plan() {
    wire::Plan plan{.reserved_kbps = ++plans, .source_symbols = 1, .vertices = {kA, relay_id(1), relay_id(2), kB}};
    plan.edges = {{0, 1, 1}, {0, 2, 1}, {1, 3, 1}, {2, 3, 1}};
    return plan;
  }

  wire::PlanId send_new_plan() {
    const wire::Plan plan = new_plan();
    tap.send(relay_id(1), wire::encode(wire::SignedPlan{plan}));
    return wire::id_of(wire::hash_of(plan));
  }

  /// Sends a symbol on the plan, and tells whether the tap knew whose it was.
  bool counts_symbols_of(wire::PlanId plan) {
    const coding::Geometry geometry{1, 100};
    tap.send(relay_id(1), wire::encode(wire::SymbolsFrame{
                              .plan = plan, .generation = {.geometry = geometry}, .symbols = {geometry, 1}}));
    return !tap.take_sending().empty();
  }

  /// Other plans keep coming meanwhile.
  void let_pass(Duration duration) {
    for (Duration passed{}; passed < duration; passed += 1s) {
      board->set_trace_start(board->instant(0) - 1s);
      send_new_plan();
    }
  }

  testing::VirtualTime time;
  network::Network network = three_paths();
  std::unique_ptr<Board> board = Board::create(6, 6).value();
  Nowhere links;
  Shaper shaper{time, *board, network, kA};
  Witness witness{time, *board, Descriptor()};
  Tap tap{links, shaper, witness, network};
  uint32_t plans = 0;
};

TEST_F(TapTest, NoNumberOfOtherPlansPushesOneOut) {
  const wire::PlanId quiet = send_new_plan();
  for (int i = 0; i < 10'000; ++i) send_new_plan();
  EXPECT_TRUE(counts_symbols_of(quiet));
}

/// A node sends a plan again once it has not used it for half the idle time.
TEST_F(TapTest, KeepsAPlanForAsLongAsTheNodeMayUseItWithoutSendingItAgain) {
  const wire::PlanId plan = send_new_plan();
  for (int i = 0; i < 10; ++i) {
    let_pass(wire::kPlanIdleTime / 2 + i * 7s);
    EXPECT_TRUE(counts_symbols_of(plan));
  }
}

TEST_F(TapTest, ForgetsAPlanThatIsNoLongerUsed) {
  const wire::PlanId plan = send_new_plan();
  ASSERT_TRUE(counts_symbols_of(plan));
  let_pass(wire::kPlanIdleTime + 12s);
  EXPECT_FALSE(counts_symbols_of(plan));
}

TEST_F(TapTest, SymbolsAheadOfTheirPlanCountOnlyIfItFollowsThemInTime) {
  board->header().sample_one_in = 1;
  for (const auto& [wait, neighbour, crossings] :
       {std::tuple(500ms, relay_id(1), 1U), std::tuple(1500ms, relay_id(1), 0U), std::tuple(0ms, relay_id(2), 0U)}) {
    const wire::Plan plan = new_plan();
    counts_symbols_of(wire::id_of(wire::hash_of(plan)));
    EXPECT_TRUE(witness.notes().crossings.empty());
    board->set_trace_start(board->instant(0) - wait);
    for (int copy = 0; copy < 2; ++copy) tap.send(neighbour, wire::encode(wire::SignedPlan{plan}));
    EXPECT_EQ(std::exchange(witness.notes().crossings, {}).size(), crossings);
  }
}

TEST_F(TapTest, SymbolsOfAPlanThatWentElsewhereUseUpTheNeighboursLimits) {
  const wire::Plan elsewhere = new_plan();
  tap.send(relay_id(2), wire::encode(wire::SignedPlan{elsewhere}));
  for (int sent = 0; sent < 200; ++sent) counts_symbols_of(wire::id_of(wire::hash_of(elsewhere)));
  board->header().sample_one_in = 1;
  const wire::Plan plan = new_plan();
  for (int sent = 0; sent < 15; ++sent) counts_symbols_of(wire::id_of(wire::hash_of(plan)));
  tap.send(relay_id(1), wire::encode(wire::SignedPlan{plan}));
  EXPECT_LT(witness.notes().crossings.size(), 15U);
}

TEST_F(TapTest, NoMoreSymbolsAheadOfTheirPlanCountThanTheNeighbourHolds) {
  const auto counted = [&](int unsampled, int sampled, uint32_t symbol_bytes) {
    const wire::Plan plan = new_plan();
    const coding::Geometry geometry{1, symbol_bytes};
    const wire::SymbolsFrame frame{
        .plan = wire::id_of(wire::hash_of(plan)),
        .generation = {.geometry = geometry},
        .symbols = {.geometry = geometry, .count = 1, .payload = Buffer::allocate(symbol_bytes)}};
    for (int sent = 0; sent < unsampled + sampled; ++sent) {
      board->header().sample_one_in = sent < unsampled ? 0 : 1;
      tap.send(relay_id(1), wire::encode(frame));
    }
    tap.send(relay_id(1), wire::encode(wire::SignedPlan{plan}));
    return std::exchange(witness.notes().crossings, {}).size();
  };
  // With their heads, one fewer than sixteen of the largest fit.
  EXPECT_EQ(counted(0, 20, coding::kMaxSymbolBytes), 15U);
  EXPECT_EQ(counted(0, 15, 100), 15U);
  EXPECT_LT(counted(200, 15, 100), 15U);
}

}  // namespace
}  // namespace relaymesh::lab
