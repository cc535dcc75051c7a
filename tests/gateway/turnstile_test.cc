#include "gateway/turnstile.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "support/virtual_time.h"

namespace relaymesh::gateway {
namespace {

constexpr size_t kInside = 8;

class TurnstileTest : public ::testing::Test {
 protected:
  TurnstileTest() {
    for (size_t i = 0; i < 3 * kInside; ++i) {
      tickets_.try_emplace(i, turnstile_, Turnstile::kBudgetBytes / kInside, [this, i] {
        admitted_.push_back(i);
        tickets_.at(i).begin_client_wait();
      });
    }
    time_.run_for(1ms);
  }

  testing::VirtualTime time_{1};
  Turnstile turnstile_{time_};
  std::map<size_t, Turnstile::Ticket> tickets_;
  std::vector<size_t> admitted_;
};

TEST_F(TurnstileTest, AdmitsTheOldestThatStillWaitsAsOneLeaves) {
  EXPECT_EQ(admitted_.size(), kInside);
  tickets_.erase(kInside);
  tickets_.erase(0);
  time_.run_for(1ms);
  ASSERT_EQ(admitted_.size(), kInside + 1);
  EXPECT_EQ(admitted_.back(), kInside + 1);
}

TEST_F(TurnstileTest, UploadsThatNeverEndHoldUpNoOther) {
  time_.run_for(2 * Turnstile::kLongestClientWait);
  EXPECT_EQ(admitted_.size(), tickets_.size());
  EXPECT_TRUE(std::ranges::is_sorted(admitted_));
}

TEST_F(TurnstileTest, ASlowDiskLetsNoMoreIn) {
  for (const size_t i : admitted_) tickets_.at(i).end_client_wait();
  time_.run_for(1min);
  EXPECT_EQ(admitted_.size(), kInside);
}

TEST_F(TurnstileTest, ShortWaitsForAClientAddUp) {
  for (const size_t i : admitted_) tickets_.at(i).end_client_wait();
  for (int piece = 0; piece < 3; ++piece) {
    EXPECT_EQ(admitted_.size(), kInside);
    tickets_.at(0).begin_client_wait();
    time_.run_for(Turnstile::kLongestClientWait * 2 / 5);
    tickets_.at(0).end_client_wait();
  }
  EXPECT_EQ(admitted_.size(), kInside + 1);
}

}  // namespace
}  // namespace relaymesh::gateway
