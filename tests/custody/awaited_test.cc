// A batch whose client awaits its receipt waits for no company. Others still do.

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

}  // namespace
}  // namespace relaymesh::testing
