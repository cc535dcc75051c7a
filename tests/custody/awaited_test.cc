// A batch whose client awaits its receipt skips the batching delay. Others still have it.

#include <numeric>

#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

class AwaitedBatches : public ::testing::Test, public TwoBanks {
 protected:
  void offer(Duration wait) {
    const std::string id = fmt::format("batch-{}", ++offered);
    start_put({.id = id}, content(id), wait, [](const auto&) {});
  }
  void put_in_turn(const std::vector<std::string>& ids) {
    for (const std::string& id : ids) put_all({id});
  }

  int offered = 0;
};

TEST_F(AwaitedBatches, AreHurriedBothWaysFromTheThirdInTurn) {
  put_in_turn({"a", "b"});
  EXPECT_EQ(channel->hurries + channel->awaited_statuses, 0);
  put_in_turn({"c", "d", "e"});
  EXPECT_EQ(channel->hurries, 3);
  EXPECT_EQ(channel->awaited_statuses, 3);
}

TEST_F(AwaitedBatches, StopBeingHurriedOnceTheirClientPauses) {
  put_in_turn({"a", "b", "c"});
  time.run_for(100ms);
  put_in_turn({"d", "e"});
  EXPECT_EQ(channel->hurries, 1);
}

TEST_F(AwaitedBatches, AreRareAmongBatchesThatComeAtRandom) {
  Random random = Random::from_seed(3);
  while (offered < 1000) {
    offer(60s);
    time.run_for(from_seconds(-std::log(1 - random.fraction()) / 25));
  }
  EXPECT_LT(channel->hurries, 20);
}

TEST_F(AwaitedBatches, AreNoneIfNoRequestWaitsForReceipts) {
  while (offered < 10) {
    offer(0s);
    ASSERT_TRUE(time.run_until([&] { return std::cmp_equal(alpha->outbox_stats(kBeta).receipted_seq, offered); }, 1s));
  }
  EXPECT_EQ(channel->hurries, 0);
}

TEST_F(AwaitedBatches, AreAllThoseOfAnInstantChannel) {
  set_sessions({{.from = kAlpha, .to = kBeta, .channels = {"pay"}, .stoppable = {"pay"}, .instant = {"pay"}}});
  time.run_for(2s);
  in_channel = "pay";
  while (offered < 10) {
    offer(0s);
    time.run_for(1s);
  }
  EXPECT_EQ(channel->awaited_statuses, 10);
}

using ReceiptWaits = AwaitedBatches;

TEST_F(ReceiptWaits, AreCountedAndTheOldestPendingBatchKeepsItsAgeAcrossARestart) {
  put_all({"prompt"});
  kill(beta);
  offer(0s);
  time.run_for(20s);
  offer(0s);
  time.run_for(5s);
  EXPECT_NEAR(to_seconds(alpha->outbox_stats(kBeta).oldest_pending_for), 25, 0.5);
  restart(beta);
  connect();
  custody::OutboxStats stats = alpha->outbox_stats(kBeta);
  EXPECT_EQ(stats.oldest_pending_for, 0s);
  EXPECT_EQ(std::reduce(stats.waits.batches.begin(), stats.waits.batches.end()), 3);
  EXPECT_NEAR(stats.waits.seconds, 30, 2);

  kill(beta);
  offer(0s);
  time.run_for(20s);
  restart(alpha);
  EXPECT_NEAR(to_seconds(alpha->outbox_stats(kBeta).oldest_pending_for), 20, 0.5);
}

}  // namespace
}  // namespace relaymesh::testing
