#include "protocol/receiving/credit.h"

#include <gtest/gtest.h>

#include <list>

namespace relaymesh::protocol {
namespace {

TEST(Credit, GrantsTogetherStayWithinThePoolThoughNothingHasArrived) {
  CreditPool pool;
  pool.set_senders(39);
  std::list<Credit> credits;
  for (int sender = 0; sender < 39; ++sender) credits.emplace_back(pool).on_backlog(1ULL << 40);
  for (int round = 0; round < 5; ++round) {
    uint64_t total = 0;
    for (Credit& credit : credits) {
      const uint64_t granted = credit.grant(0);
      EXPECT_GE(granted, CreditPool::kLeastBaseBytes);
      EXPECT_TRUE(credit.covers(granted));
      EXPECT_FALSE(credit.covers(granted + 1));
      total += granted;
    }
    EXPECT_LE(total, CreditPool::kBytes);
    EXPECT_GT(total, CreditPool::kBytes * 9 / 10);
  }
}

TEST(Credit, IsNeverTakenBackAndALoanEndsWithTheBacklog) {
  constexpr uint64_t kBacklog = 1ULL << 30;
  CreditPool pool;
  pool.set_senders(39);
  Credit first(pool);
  Credit second(pool);
  const uint64_t base = first.grant(0);
  first.on_backlog(kBacklog);
  const uint64_t alone = first.grant(0);
  second.on_backlog(kBacklog);
  EXPECT_LT(second.grant(0), alone);
  EXPECT_EQ(first.grant(0), alone);
  for (uint64_t consumed = 0; consumed < kBacklog; consumed += 1 << 20) first.grant(consumed);
  EXPECT_EQ(first.grant(kBacklog), base);
  EXPECT_EQ(second.grant(0), alone);
}

}  // namespace
}  // namespace relaymesh::protocol
