#include "protocol/sending/window.h"

#include <gtest/gtest.h>

#include <list>

namespace relaymesh::protocol {
namespace {

TEST(SharedBudget, StaysBoundedAndLeavesEveryoneALittle) {
  SharedBudget budget(1000, 10);
  std::list<SharedBudget::Share> shares;
  uint64_t total = 0;
  for (int session = 0; session < 40; ++session) {
    SharedBudget::Share& share = shares.emplace_back(budget);
    EXPECT_GE(share.most_bytes(), 10U);
    total += share.most_bytes();
    share.hold(share.most_bytes());
  }
  EXPECT_LE(total, 1000U + 40 * 10);
  shares.clear();
  EXPECT_EQ(SharedBudget::Share(budget).most_bytes(), 500U);
}

}  // namespace
}  // namespace relaymesh::protocol
