#include "gateway/api/request_budget.h"

#include <gtest/gtest.h>

namespace relaymesh::gateway {
namespace {

using custody::Side;

TEST(RequestBudget, EachPeerGetsHalfOfWhatOthersLeaveOnAnyLoop) {
  constexpr uint64_t kStep = RequestBudget::kBytes / 64;
  const RequestBudget::Count all = RequestBudget::new_count();
  std::array loops{RequestBudget(all), RequestBudget(all)};
  std::vector<std::shared_ptr<const void>> holds;
  const auto fill = [&](size_t loop, NodeId peer, Side side) {
    const size_t before = holds.size();
    while (auto hold = loops[loop].take(peer, side, kStep)) holds.push_back(std::move(hold));
    return holds.size() - before;
  };
  EXPECT_EQ(fill(0, NodeId{1}, Side::kOutbox), 32);
  EXPECT_EQ(fill(0, NodeId{1}, Side::kInbox), 16);
  EXPECT_EQ(fill(1, NodeId{2}, Side::kOutbox), 8);
  for (uint8_t peer = 3; peer < 20; ++peer) fill(1, NodeId{peer}, Side::kOutbox);
  EXPECT_EQ(loops[0].held_bytes(), RequestBudget::kBytes);
  holds.clear();
  EXPECT_EQ(fill(1, NodeId{2}, Side::kOutbox), 32);
}

}  // namespace
}  // namespace relaymesh::gateway
