#include "lab/banks/submitter.h"

#include <gtest/gtest.h>

#include "lab/hand_gateway.h"
#include "lab/small_world.h"
#include "support/virtual_time.h"

namespace relaymesh::lab {
namespace {

TEST(Submitter, ABacklogIsSubmittedWholeAndHoldsOnlyAFewConnections) {
  constexpr size_t kBatches = 100;
  testing::VirtualTime time;
  const Workload workload{three_paths(), std::vector<Batch>(kBatches, {0, 0, 100}), {}};
  const std::unique_ptr<Board> board = Board::create(6, 6).value();
  board->set_trace_start(time.now());
  HandGateway gateway;
  Progress progress;
  WaitingRoom room{.places = 4};
  const Submitter submitter({{workload, *board, PayloadKind::kRandom, 100'000}, time, gateway, progress}, 0, 8, room,
                            {{"a"}, {"b"}});

  for (size_t call = 0; call < gateway.calls.size(); ++call) {
    if (gateway.calls[call].first.ends_with("wait=0.0")) gateway.answer(call, 202);
  }
  EXPECT_EQ(gateway.calls.size(), kBatches);
  EXPECT_EQ(std::ranges::count_if(gateway.calls, [](const auto& call) { return call.second != nullptr; }), 3);

  for (size_t call = 0; call < gateway.calls.size(); ++call) {
    if (gateway.calls[call].second) gateway.answer(call, 200);
  }
  EXPECT_EQ(progress.acknowledged, kBatches);
  EXPECT_EQ(room.taken, 0);
}

}  // namespace
}  // namespace relaymesh::lab
