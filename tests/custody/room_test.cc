#include "custody/messages.h"
#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using Code = custody::Refusal::Code;

constexpr uint64_t kReserveBytes = 128 << 20;

/// Retention is as long as by default, so no test here can wait for it.
class Room : public ::testing::Test, public TwoBanks {
 protected:
  void use(const custody::Options& options) {
    alpha.options = beta.options = options;
    restart(alpha);
    restart(beta);
    connect();
  }

  void give_disk(Bank& bank, uint64_t bytes) {
    bank.disk.set_capacity(kReserveBytes + bytes);
    time.run_for(4s);
  }

  /// Three have receipts, and the inbox has no room for the fourth.
  void fill_inbox_and_restart() {
    use({.inbox_bytes = 1'200'000});
    for (const std::string& id : numbered("a", 5)) EXPECT_TRUE(put_sized(id, 300'000, 2s));
    restart(beta);
    connect();
    ASSERT_TRUE(beta->inbox_stats(kAlpha).full);
  }
};

TEST_F(Room, ARefusedCollectionChangesNothing) {
  fill_inbox_and_restart();
  for (const uint64_t through : {4, 5, 4711}) EXPECT_THAT(collect(through), IsRefused(Code::kInvalid));
  time.run_for(5s);
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 0);
  EXPECT_THAT(inbox(), ElementsAre("a1", "a2", "a3"));
}

TEST_F(Room, AFullInboxLetsItsBankReadToTheEndAfterARestart) {
  fill_inbox_and_restart();
  EXPECT_THAT(get(4), IsNotYet());
  EXPECT_TRUE(alpha->outbox_stats(kBeta).peer_full);
  EXPECT_THAT(beta.log, Contains("inbox_full"));
  ASSERT_TRUE(collect(3));
  EXPECT_THAT(receipt("a5"), HasReceipt(5));
}

TEST_F(Room, AFullInboxLetsItsBankReadToTheEndAfterBothGatewaysRestart) {
  fill_inbox_and_restart();
  restart(alpha);
  restart(beta);
  connect();
  EXPECT_THAT(get(4), IsNotYet());
}

TEST_F(Room, AFullInboxNeverDeniesABatchWhoseReceiptCameJustBeforeTheSenderFailed) {
  use({.inbox_bytes = 400'000});
  ASSERT_THAT(put_sized("a", 300'000), HasReceipt(1));
  ASSERT_THAT(put_sized("b", 300'000, 5s), IsNotYet());
  const SimulatedDisk::Image early = beta.disk.snapshot();
  beta.options.inbox_bytes = 1'000'000;
  restart(beta);
  connect(0s);
  ASSERT_THAT(receipt("b"), HasReceipt(2));
  beta.options.inbox_bytes = 400'000;
  restart(alpha);
  ASSERT_EQ(alpha->outbox_stats(kBeta).receipted_seq, 2);
  restart(beta, early);
  connect();
  EXPECT_THAT(get(2), IsRefused(Code::kCatchingUp));
}

TEST_F(Room, ABankThatReadBatchesWhoseReceiptsWereLostWithTheDiskCanStillCollect) {
  ASSERT_THAT(put_sized("a", 300'000), HasReceipt(1));
  channel->loses_statuses = true;
  for (const char* id : {"b", "c"}) ASSERT_THAT(put_sized(id, 300'000, 1s), IsNotYet());
  ASSERT_THAT(inbox(), ElementsAre("a", "b", "c"));
  channel.reset();
  ASSERT_THAT(put("never read", 0s), IsNotYet());
  beta.options.inbox_bytes = 400'000;
  restart(beta, {});
  connect();
  EXPECT_FALSE(collect(4));
  ASSERT_TRUE(collect(3));
  EXPECT_THAT(receipt("never read"), HasReceipt(4));
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 3);
}

TEST_F(Room, ACollectionOfBatchesThatBothDisksLostNeverCountsForThoseThatTakeTheirNumbers) {
  for (const char* id : {"a", "b", "c"}) ASSERT_TRUE(put_sized(id, 300'000));
  beta.options.inbox_bytes = 400'000;
  restart(beta, {});
  connect();
  channel.reset();
  ASSERT_TRUE(collect(3));
  restart(alpha, {});
  connect(0s);
  // The receiver fails at the first moment at which the sender would number a batch.
  time.run_until([&] { return !alpha->outbox_stats(kBeta).catching_up; }, 1min);
  restart(beta);
  for (const char* id : {"x", "y"}) ASSERT_THAT(put(id, 0s), IsNotYet());
  time.run_for(1s);
  restart(alpha);
  connect();
  EXPECT_THAT(receipt("y"), HasReceipt(3));
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 1);
}

TEST_F(Room, OnlyTheTrueChainShowsThatAnInboxLostBatchesWhichHadNoReceipt) {
  use({.inbox_bytes = 400'000});
  ASSERT_THAT(put_sized("a", 300'000), HasReceipt(1));
  const SimulatedDisk::Image early = beta.disk.snapshot();
  channel->loses_statuses = true;
  ASSERT_TRUE(collect(1));
  ASSERT_THAT(put_sized("b", 300'000, 1s), IsNotYet());
  const crypto::Digest chain = value_of(get(2)).info.chain;
  restart(beta, early);
  connect();
  EXPECT_THAT(get(3, 3s, crypto::Digest{}), IsNotYet());
  EXPECT_THAT(collect(2), IsRefused(Code::kInvalid));
  EXPECT_THAT(get(3, 3s, chain), IsRefused(Code::kCatchingUp));
  ASSERT_TRUE(collect(2));
  EXPECT_THAT(receipt("b"), HasReceipt(2));
}

TEST_F(Room, AFullInboxAlwaysReachesTheSendersNextSignature) {
  use({.inbox_bytes = 100'000});
  channel.reset();
  for (const std::string& id : numbered("a", 400)) start_put({.id = id}, content(id, 1000), 0s, [](const Answer&) {});
  time.run_for(1s);
  connect();
  for (int round = 0; round < 10; ++round) {
    EXPECT_LE(beta->inbox_stats(kAlpha).stored_bytes, 100'000);
    ASSERT_TRUE(collect(beta->inbox_stats(kAlpha).last_seq));
    time.run_for(1s);
  }
  EXPECT_THAT(receipt("a400", 0s), HasReceipt(400));
}

TEST_F(Room, RetainedCopiesGiveWayAsSoonAsThePeerHasCollected) {
  use({.spool_bytes = 1'000'000, .inbox_bytes = 1'000'000});
  for (uint64_t seq = 1; seq <= 5; ++seq) {
    ASSERT_THAT(put_sized(std::to_string(seq), 600'000, 2s), HasReceipt(seq));
    ASSERT_TRUE(collect(seq));
  }
  EXPECT_THAT(inbox(), ElementsAre("5"));
}

TEST_F(Room, RetainedCopiesGiveWayOnASmallDisk) {
  give_disk(alpha, 3'000'000);
  give_disk(beta, 3'000'000);
  for (uint64_t seq = 1; seq <= 20; ++seq) {
    ASSERT_THAT(put_sized(std::to_string(seq), 1'000'000, 5s), HasReceipt(seq));
    ASSERT_TRUE(collect(seq));
  }
  time.run_for(2s);
  EXPECT_LT(std::max(alpha.disk.used_bytes(), beta.disk.used_bytes()), 3'100'000);
}

TEST_F(Room, OnlyAsManyCopiesGoAsMustAndNoneForARefusal) {
  use({.spool_bytes = 1'000'000});
  for (const std::string& id : numbered("a", 7)) ASSERT_TRUE(put_sized(id, 100'000));
  ASSERT_TRUE(collect(4));
  EXPECT_THAT(put_sized("large", 600'000), IsRefused(Code::kSpoolFull));
  EXPECT_EQ(alpha->outbox_stats(kBeta).stored_bytes, 700'000);
  EXPECT_THAT(put_sized("small", 200'000), HasReceipt(8));
  EXPECT_EQ(alpha->outbox_stats(kBeta).stored_bytes, 800'000);
}

TEST_F(Room, CollectedNamesGiveWayInAnInbox) {
  beta.options.max_names = 10;
  restart(beta);
  connect();
  for (uint64_t seq = 1; seq <= 30; ++seq) {
    ASSERT_THAT(put(std::to_string(seq), 2s), HasReceipt(seq));
    ASSERT_TRUE(collect(seq));
  }
}

TEST_F(Room, ABatchThatThePeersDiskCouldNeverTakeIsRefusedAtOnce) {
  give_disk(beta, 40'000'000);
  EXPECT_THAT(put({.id = "a", .bytes = 39'000'000}, content("a")), IsRefused(Code::kTooLarge));
  give_disk(beta, 500'000);
  EXPECT_THAT(put_sized("a", 600'000), IsRefused(Code::kSpoolFull));
  EXPECT_THAT(put_sized("b", 300'000), HasReceipt(1));
  give_disk(beta, 2'000'000);
  EXPECT_THAT(put_sized("a", 600'000), HasReceipt(2));
}

/// As when the smallest member of a group is away.
TEST(LargestBatch, IsToldToThePeerThoughAnyBatchWouldFitWhatIsFree) {
  const Bytes told = encode(custody::Progress{.largest_batch = {.ever = 200'000'000}});
  EXPECT_EQ(custody::decode_progress(told).value().largest_batch.ever, 200'000'000);
}

TEST_F(Room, ABatchOfTheSizeThatARefusalNamesFitsADiskThatNoOtherProgramUses) {
  use({.retention = 1s});
  uint64_t seq = 0;
  for (Bank* bank : {&alpha, &beta}) {
    // What the rest of its data directory takes.
    bank->disk.set_others_bytes(100'000);
    give_disk(*bank, 30'000'000);
    const std::string id = std::to_string(++seq);
    const Answer refused = put({.id = id, .bytes = 40'000'000}, content(id));
    ASSERT_THAT(refused, IsRefused(Code::kTooLarge));
    const std::string& message = refused.error().message;
    const uint64_t most = std::stoull(message.substr(message.find("at most ") + 8));
    EXPECT_GT(most, 20'000'000);
    ASSERT_THAT(put_sized(id, most), HasReceipt(seq));
    ASSERT_TRUE(collect(seq));
    give_disk(*bank, 1'000'000'000);
  }
}

TEST_F(Room, ADisksOwnNamesAndReceiptsDoNotMakeTheSizeThatARefusalNamesTooLarge) {
  use({.retention = 1s, .name_retention = 10s});
  give_disk(beta, 30'000'000);
  put_all(numbered(std::string(240, 'n'), 12'000));
  ASSERT_TRUE(collect(6'000));
  time.run_for(2min);
  ASSERT_TRUE(collect(12'000));
  time.run_for(5s);
  const Answer refused = put({.id = "a", .bytes = 40'000'000}, content("a"));
  ASSERT_THAT(refused, IsRefused(Code::kTooLarge));
  const std::string& message = refused.error().message;
  EXPECT_THAT(put_sized("a", std::stoull(message.substr(message.find("at most ") + 8))), HasReceipt(12'001));
}

TEST_F(Room, ABatchThatWouldFitButForAnotherProgramsFilesOnlyWaits) {
  uint64_t seq = 0;
  for (Bank* bank : {&alpha, &beta}) {
    const std::string id = std::to_string(++seq);
    bank->disk.set_others_bytes(100'000'000);
    give_disk(*bank, 30'000'000);
    EXPECT_THAT(put({.id = id, .bytes = 60'000'000}, content(id)), IsRefused(Code::kSpoolFull));
    EXPECT_THAT(put({.id = id, .bytes = 140'000'000}, content(id)), IsRefused(Code::kTooLarge));
    give_disk(*bank, 1'000'000'000);
    EXPECT_THAT(put(id), HasReceipt(seq));
  }
}

TEST_F(Room, ASpoolLeavesAsMuchOfTheDiskAsItTakesIfItsBankReceivesToo) {
  give_disk(alpha, 2'000'000);
  give_disk(beta, 2'000'000);
  set_sessions({{.from = kAlpha, .to = kBeta}, {.from = kBeta, .to = kAlpha}});
  EXPECT_THAT(put_sized("a", 1'100'000), IsRefused(Code::kSpoolFull));
  EXPECT_THAT(put_sized("a", 900'000), HasReceipt(1));
}

TEST_F(Room, SpaceThatOneBatchWasGivenIsNotGivenToAnother) {
  give_disk(beta, 2'000'000);
  set_sessions({{.from = kAlpha, .to = kBeta}, {.from = kBeta, .to = kAlpha}});
  auto upload = beta->begin_upload(kAlpha, {.id = "outbound", .bytes = 900'000});
  ASSERT_THAT(upload, IsRefused(Code::kCatchingUp));
  const FakeChannel back(time, beta->source_for(kAlpha), alpha->sink_for(kBeta));
  time.run_for(1s);
  upload = beta->begin_upload(kAlpha, {.id = "outbound", .bytes = 900'000});
  ASSERT_TRUE(upload);
  EXPECT_THAT(put_sized("a", 1'200'000, 5s), IsNotYet());
  upload->reset();
  EXPECT_THAT(receipt("a"), HasReceipt(1));
}

}  // namespace
}  // namespace relaymesh::testing
