#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using Code = custody::Refusal::Code;
using State = custody::SentBatch::State;

class LastingReceipt : public ::testing::Test, public TwoBanks {
 protected:
  void await_catching_up() {
    ASSERT_TRUE(time.run_until([&] { return !alpha->outbox_stats(kBeta).catching_up; }, 1min));
  }

  /// Only the sender's disk can still know of a receipt.
  void lose_power_and_receiver() {
    kill(alpha);
    alpha.disk.lose_power();
    restart(alpha);
    restart(beta, {});
    connect(0s);
    await_catching_up();
  }

  /// The sender's disk from when "a" had long been pending. It has had its receipt since.
  SimulatedDisk::Image disk_before_receipt() {
    channel.reset();
    EXPECT_THAT(put("a", 0s), IsNotYet());
    time.run_for(5s);
    SimulatedDisk::Image image = alpha.disk.snapshot();
    connect();
    EXPECT_THAT(receipt("a"), HasReceipt(1));
    return image;
  }
};

TEST_F(LastingReceipt, OutlivesTheSendersProcessAndTheReceiversDisk) {
  ASSERT_THAT(put("a"), HasReceipt(1));
  lose_power_and_receiver();
  EXPECT_THAT(receipt("a", 0s), HasReceipt(1));
}

TEST_F(LastingReceipt, OutlivesACrashAndTheReceiversDiskThoughOnlyAListShowedIt) {
  ASSERT_THAT(put("a", 0s), IsNotYet());
  ASSERT_TRUE(time.run_until([&] { return alpha->find_sent(kBeta, "a")->state != State::kPending; }, 1min));
  lose_power_and_receiver();
  EXPECT_EQ(alpha->find_sent(kBeta, "a")->state, State::kReceipted);
}

TEST_F(LastingReceipt, OutlivesACrashAndTheReceiversDiskThoughOnlyTheStatusCountedIt) {
  ASSERT_THAT(put("a", 0s), IsNotYet());
  ASSERT_TRUE(time.run_until([&] { return alpha->outbox_stats(kBeta).receipted_seq == 1; }, 1min));
  lose_power_and_receiver();
  EXPECT_EQ(alpha->outbox_stats(kBeta).receipted_seq, 1);
}

TEST_F(LastingReceipt, TheStatusCountsNoBatchAsAcceptedBeforeItIsSynced) {
  channel.reset();
  start_put({.id = "a"}, content("a"), 0s, [](const Answer&) {});
  ASSERT_TRUE(time.run_until([&] { return alpha->outbox_stats(kBeta).last_seq == 1; }, 1min));
  lose_power_and_receiver();
  EXPECT_TRUE(alpha->knows(kBeta, "a"));
}

TEST_F(LastingReceipt, AnOldDiskHasItAgainBeforeItHasCaughtUp) {
  restart(alpha, disk_before_receipt());
  connect(0s);
  await_catching_up();
  EXPECT_EQ(alpha->find_sent(kBeta, "a")->state, State::kReceipted);
  lose_power_and_receiver();
  EXPECT_THAT(receipt("a", 0s), HasReceipt(1));
}

TEST_F(LastingReceipt, AnOldDiskHasNotCaughtUpWhileItsMapLacksTheKeyThatSigned) {
  const SimulatedDisk::Image old_disk = disk_before_receipt();
  const std::shared_ptr<network::Map> old_map = map;
  replace_key(beta);
  const std::shared_ptr<network::Map> new_map = std::exchange(map, old_map);
  restart(alpha, old_disk);
  connect();
  EXPECT_THAT(receipt("a", 0s), IsRefused(Code::kCatchingUp));
  alpha->set_map(new_map, {kAlpha, {key_of(kAlpha)}});
  await_catching_up();
  EXPECT_THAT(receipt("a", 0s), HasReceipt(1));
}

TEST_F(LastingReceipt, ABackupThatFollowsItAtOnceRestoresWithNoFork) {
  alpha.options = beta.options = {.retention = 1s, .name_retention = 1s};
  restart(alpha);
  restart(beta);
  connect();
  put_all({"a", "b"});
  restart(alpha);
  const SimulatedDisk::Image backup = alpha.disk.snapshot();
  connect();
  put_all({"c", "d"});
  ASSERT_TRUE(collect(4));
  time.run_for(5s);
  restart(alpha, backup);
  connect();
  EXPECT_THAT(put("e"), HasReceipt(5));
}

}  // namespace
}  // namespace relaymesh::testing
