#include "protocol/receiving/credit.h"

#include <gtest/gtest.h>

#include <list>

namespace relaymesh::protocol {
namespace {

TEST(Credit, GrantsTogetherStayWithinThePoolThoughNothingHasArrived) {
  CreditPool pool;
  pool.change_senders(0, 39);
  std::list<Credit> credits;
  for (int sender = 0; sender < 39; ++sender) credits.emplace_back(pool).on_backlog(1ULL << 40);
  for (int round = 0; round < 5; ++round) {
    uint64_t total = 0;
    for (Credit& credit : credits) {
      const uint64_t granted = credit.grant(0);
      EXPECT_GE(granted, CreditPool::kAssumedBytes);
      EXPECT_TRUE(credit.covers(granted));
      EXPECT_FALSE(credit.covers(granted + 1));
      total += granted;
    }
    EXPECT_LE(total, CreditPool::kBytes);
    EXPECT_GT(total, CreditPool::kBytes * 9 / 10);
  }
}

TEST(Credit, AHubsGrantsStayWithinThePoolThoughEverySenderOverdraws) {
  for (const size_t senders : {61, 299, 1000}) {
    CreditPool pool;
    pool.change_senders(0, senders);
    std::list<Credit> credits;
    while (credits.size() < senders) {
      credits.emplace_back(pool).on_backlog(1ULL << 40);
      credits.back().grant(0);
    }
    EXPECT_TRUE(credits.back().admit(CreditPool::kAssumedBytes, 0)) << "though all the loans are out";
    EXPECT_FALSE(credits.back().admit(CreditPool::kAssumedBytes + 1, 0));
    uint64_t total = 0;
    for (Credit& credit : credits) {
      const bool is_admitted = credit.admit(CreditPool::kAssumedBytes, 0);
      EXPECT_EQ(is_admitted, credit.covers(CreditPool::kAssumedBytes));
      total += credit.grant(0);
    }
    EXPECT_LE(total, CreditPool::kBytes) << senders;
  }
}

TEST(Credit, IsNeverTakenBackAndALoanEndsWithTheBacklog) {
  constexpr uint64_t kBacklog = 1ULL << 30;
  CreditPool pool;
  pool.change_senders(0, 39);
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
