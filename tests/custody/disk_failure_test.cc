#include "custody/recovery/store_check.h"
#include "custody/two_banks.h"
#include "store/segments.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Code = custody::Refusal::Code;

class DiskFailure : public ::testing::Test, public TwoBanks {
 protected:
  std::string refusal_to_start(Bank& bank, const SimulatedDisk::Image& image) {
    kill(bank);
    bank.disk.restore(image);
    const Status started = start(bank);
    return started ? "it started" : started.error().message;
  }

  const std::string first_segment = store::segment_name(1);
};

/// Cuts the power at the very moment of each confirmation, and counts those that were not kept.
int broken_confirmations(bool syncs_are_real) {
  int broken = 0;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    TwoBanks banks(seed);
    const auto cut_power = [&](TwoBanks::Bank& bank) {
      bank.disk.lose_power();
      banks.kill(bank);
      return banks.start(bank).has_value();
    };
    banks.alpha.disk.ignore_syncs(!syncs_are_real);
    banks.beta.disk.ignore_syncs(!syncs_are_real);
    const Bytes bytes = TwoBanks::content("a", seed * 20'000);
    EXPECT_THAT(banks.put({.id = "a"}, bytes, 0s), IsNotYet());
    bool kept = cut_power(banks.alpha) && banks.alpha->knows(TwoBanks::kBeta, "a");
    if (kept) banks.connect(0s);
    kept = kept && banks.time.run_until([&] { return banks.beta->inbox_stats(TwoBanks::kAlpha).last_seq == 1; }, 9s);
    kept = kept && cut_power(banks.beta) && banks.get(1) && value_of(banks.get(1)).bytes == bytes;
    kept = kept && banks.collect(1) && cut_power(banks.beta);
    broken += kept && banks.beta->inbox_stats(TwoBanks::kAlpha).collected_seq == 1 ? 0 : 1;
  }
  return broken;
}

TEST(PowerLoss, NothingIsConfirmedBeforeItsSync) { EXPECT_EQ(broken_confirmations(true), 0); }
TEST(PowerLoss, TheTestCatchesAConfirmationBeforeItsSync) { EXPECT_GT(broken_confirmations(false), 10); }

TEST_F(DiskFailure, NoFlippedBitInTheJournalDropsARecordSilently) {
  for (const char* id : {"a", "b", "c"}) put_all({id});
  ASSERT_TRUE(collect(1));
  const SimulatedDisk::Image sound = beta.disk.snapshot();
  const Bytes& journal = sound.at("journal");
  const size_t used = journal.rend() - std::find_if(journal.rbegin(), journal.rend(), std::identity());
  size_t refusals = 0;
  for (size_t bit = 0; bit < 8 * used; bit += 3) {
    SimulatedDisk::Image image = sound;
    image["journal"][bit / 8] ^= 1 << (bit % 8);
    image["second-journal"] = image["journal"];
    if (refusal_to_start(beta, image).starts_with("journal ")) {
      ++refusals;
      continue;
    }
    ASSERT_THAT(inbox(), ElementsAre("a", "b", "c")) << bit;
    ASSERT_EQ(beta->inbox_stats(kAlpha).collected_seq, 1) << bit;
  }
  EXPECT_GT(refusals, 2 * used);
}

TEST_F(DiskFailure, AFlippedBitInTheInboxIsNeverReleased) {
  put_all({"a", "b"});
  SimulatedDisk::Image image = beta.disk.snapshot();
  image[first_segment][150] ^= 4;
  restart(beta, image);
  EXPECT_EQ(value_of(get(1)).bytes, content("a"));
  EXPECT_THAT(get(2), IsRefused(Code::kDiskFailed));

  kill(beta);
  const custody::StoreReport report = custody::check_store(*beta.disk.mount()).value();
  ASSERT_EQ(report.damage.size(), 1);
  EXPECT_EQ(report.damage[0].batch.id, "b");
}

TEST_F(DiskFailure, AFlippedBitInTheSpoolIsNeverSent) {
  channel.reset();
  EXPECT_THAT(put("a", 0s), IsNotYet());
  SimulatedDisk::Image image = alpha.disk.snapshot();
  image[first_segment][50] ^= 4;
  restart(alpha, image);
  for (int attempt = 0; attempt < 2; ++attempt) {
    connect();
    EXPECT_EQ(channel->stream_bytes, 0);
  }
  EXPECT_THAT(receipt("a"), IsRefused(Code::kForked));
  EXPECT_TRUE(alpha->fork(kBeta).value_or(custody::Fork{}).ends_if_sent_again);
}

TEST_F(DiskFailure, AFullSpoolTakesTheBatchThatMendsIt) {
  alpha.options.spool_bytes = 1'000'000;
  restart(alpha);
  connect();
  channel.reset();
  ASSERT_THAT(put_sized("a", 700'000, 0s), IsNotYet());
  SimulatedDisk::Image image = alpha.disk.snapshot();
  image[first_segment][50'000] ^= 4;
  restart(alpha, image);
  connect();
  connect();
  ASSERT_THAT(receipt("a"), IsRefused(Code::kForked));
  EXPECT_THAT(put_sized("a", 700'000), HasReceipt(1));
  EXPECT_EQ(alpha->outbox_stats(kBeta).stored_bytes, 700'000);
}

TEST_F(DiskFailure, AMissingJournalIsNotAFreshStart) {
  SimulatedDisk::Image image = alpha.disk.snapshot();
  image.erase("journal");
  image.erase("second-journal");
  EXPECT_THAT(refusal_to_start(alpha, image), HasSubstr("journal is missing"));
  EXPECT_THAT(refusal_to_start(alpha, {{first_segment, {}}}), HasSubstr("journal is missing"));
  EXPECT_THAT(refusal_to_start(alpha, {{"journal", {}}}), HasSubstr("is not a journal"));
}

TEST_F(DiskFailure, AMissingOrShortSegmentIsReportedAndOnlyAMemberRefusesIt) {
  put_all({"a"});
  restart(beta);
  connect();
  put_all({"sound"});
  SimulatedDisk::Image image = beta.disk.snapshot();
  image[first_segment].resize(99);
  for (const char* cause : {"cut short", "is missing"}) {
    beta.options.commons = custody::make_commons();
    beta.options.is_member = true;
    EXPECT_THAT(refusal_to_start(beta, image), HasSubstr(cause));
    beta.options.commons = nullptr;
    beta.options.is_member = false;
    beta.log.clear();
    restart(beta, image);
    EXPECT_THAT(beta.log, ElementsAre("store_damaged"));
    EXPECT_THAT(get(1), IsRefused(Code::kDiskFailed));
    EXPECT_EQ(value_of(get(2)).bytes, content("sound"));
    image.erase(first_segment);
  }
}

TEST_F(DiskFailure, AnotherBanksStoreOrAnotherVersionIsRefused) {
  SimulatedDisk::Image image = beta.disk.snapshot();
  EXPECT_THAT(refusal_to_start(alpha, image), HasSubstr("belongs to beta"));
  image["journal"][8] = image["second-journal"][8] = 5;
  EXPECT_THAT(refusal_to_start(beta, image), HasSubstr("format version 5"));
}

/// Fails the nth write or sync of one batch's way to the disk, with much room or little.
class FailingStep : public DiskFailure, public ::testing::WithParamInterface<std::tuple<bool, bool, int>> {
 protected:
  void break_disk(Bank& bank) {
    const auto [has_room, sync, after] = GetParam();
    if (!has_room) bank.disk.set_capacity(900'000'000);
    put_all({"a"});
    time.run_for(2s);
    sync ? bank.disk.fail_sync(after) : bank.disk.fail_write(after);
  }

  /// A kill leaves unsaved bytes readable, and the power loss then shows whether they were trusted.
  void repair(Bank& bank) {
    restart(bank);
    bank.disk.lose_power();
    restart(bank);
    connect();
  }
};

TEST_P(FailingStep, ARetryAtTheSenderIsNotDroppedAsADuplicate) {
  break_disk(alpha);
  EXPECT_THAT(put("b", 0s), IsRefused(Code::kDiskFailed));
  EXPECT_THAT(put("b", 0s), IsRefused(Code::kDiskFailed));
  EXPECT_THAT(receipt("b"), IsRefused(Code::kDiskFailed));
  EXPECT_THAT(receipt("a"), HasReceipt(1));
  time.run_for(2s);
  EXPECT_THAT(inbox(), ElementsAre("a"));
  repair(alpha);
  EXPECT_THAT(put("b"), HasReceipt(2));
  EXPECT_THAT(inbox(), ElementsAre("a", "b"));
}

TEST_P(FailingStep, TheReceiverConfirmsNothingMore) {
  break_disk(beta);
  EXPECT_THAT(put("b", 5s), IsNotYet());
  connect();
  EXPECT_THAT(put("c", 5s), IsNotYet());
  EXPECT_THAT(get(2), IsRefused(Code::kDiskFailed));
  EXPECT_THAT(collect(1), IsRefused(Code::kDiskFailed));
  repair(beta);
  EXPECT_THAT(receipt("c"), HasReceipt(3));
  EXPECT_THAT(inbox(), ElementsAre("a", "b", "c"));
}

INSTANTIATE_TEST_SUITE_P(DataThenJournal, FailingStep,
                         ::testing::Combine(::testing::Bool(), ::testing::Bool(), ::testing::Values(0, 1, 2)));

TEST_F(DiskFailure, AFailureIsLoggedOnce) {
  beta.disk.fail_sync();
  EXPECT_THAT(put("a", 5s), IsNotYet());
  EXPECT_THAT(beta.log, ElementsAre("disk_failed"));
}

TEST_F(DiskFailure, AMomentWithoutSpaceOrDescriptorsOnlyDelays) {
  const std::array<std::function<void(bool)>, 2> shortages{
      [&](bool has) { beta.disk.set_has_descriptors(has); },
      [&](bool has) { beta.disk.set_capacity(has ? 1 << 30 : beta.disk.used_bytes() + 100'000); }};
  uint64_t seq = 0;
  for (const auto& supply : shortages) {
    const std::string id = std::to_string(++seq);
    beta.log.clear();
    beta.disk.set_capacity(1 << 30);
    restart(beta);
    connect(1100ms);
    supply(false);
    EXPECT_THAT(put_sized(id, 250'000, 5s), IsNotYet());
    EXPECT_TRUE(beta->disk_stats().shortage);
    EXPECT_THAT(collect(seq - 1), IsRefused(Code::kCatchingUp));
    supply(true);
    EXPECT_THAT(receipt(id), HasReceipt(seq));
    EXPECT_THAT(beta.log, ElementsAre("store_waiting", "store_resumed"));
  }
  beta.disk.lose_power();
  restart(beta);
  beta.disk.set_has_descriptors(false);
  time.schedule(time.now() + 3s, [&] { beta.disk.set_has_descriptors(true); });
  EXPECT_THAT(inbox(), ElementsAre("1", "2"));
  EXPECT_FALSE(beta->disk_stats().failure);
}

TEST_F(DiskFailure, AGatewayStartsOnAFullDiskAndItsBankCanMakeRoom) {
  beta.options.retention = 1s;
  ASSERT_THAT(put_sized("a", 2'000'000), HasReceipt(1));
  kill(beta);
  beta.disk.set_capacity(beta.disk.used_bytes());
  ASSERT_TRUE(start(beta));
  EXPECT_THAT(inbox(), ElementsAre("a"));
  ASSERT_TRUE(collect(1));
  time.run_for(5s);
  EXPECT_LT(beta.disk.used_bytes(), 10'000);
  beta.disk.lose_power();
  restart(beta);
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 1);
}

/// A simulated disk holds nothing aside, like one whose 60 MiB another program has taken too.
TEST_F(DiskFailure, ABankCanMakeRoomOnAFullDiskWithNoRestartThoughAWriteWasUnderWay) {
  put_all({"a"});
  beta.disk.set_capacity(beta.disk.used_bytes());
  ASSERT_THAT(put_sized("b", 100'000, 5s), IsNotYet());
  const custody::Outcome<void> collected = collect(1);
  known_bug("No space", [&] { EXPECT_TRUE(collected) << collected.error().message; });
  restart(beta);
  EXPECT_TRUE(collect(1));
}

TEST_F(DiskFailure, ALongRefillWaitsForRoomAndDoesNotStopTheStore) {
  const std::vector<std::string> ids = numbered(std::string(240, 'n'), 5000);
  put_all({"first"});
  time.run_for(2s);
  const SimulatedDisk::Image early = beta.disk.snapshot();
  put_all(ids);
  ASSERT_TRUE(collect(5001));
  time.run_for(2s);
  for (const bool skips : {false, true}) {
    if (skips) {
      // It learns only the last 4,000 names, so the refill skips to a checkpoint.
      alpha.options.max_names = 5000;
      restart(alpha, {});
      connect(20s);
      ASSERT_GT(alpha->outbox_stats(kBeta).forgotten_seq, 1);
    }
    restart(beta, early);
    ASSERT_TRUE(collect(1));
    kill(beta);
    beta.disk.set_capacity(beta.disk.used_bytes() + (1 << 20));
    ASSERT_TRUE(start(beta));
    connect(20s);
    EXPECT_EQ(beta->disk_stats().shortage, std::nullopt);
    EXPECT_TRUE(collect(1));
    EXPECT_TRUE(beta->inbox_stats(kAlpha).full);

    beta.disk.set_capacity(1 << 30);
    time.run_for(20s);
    EXPECT_FALSE(beta->inbox_stats(kAlpha).full);
    EXPECT_EQ(beta->find_received(kAlpha, ids[2000]).value().seq, 2002);
  }
}

TEST_F(DiskFailure, TheNamesThatAnOldSenderLearnsWaitForRoomAndDoNotStopTheStore) {
  put_all({"first"});
  const SimulatedDisk::Image early = alpha.disk.snapshot();
  const std::vector<std::string> ids = numbered(std::string(240, 'n'), 5000);
  put_all(ids);
  ASSERT_TRUE(collect(5001));
  restart(alpha, early);
  kill(alpha);
  alpha.disk.set_capacity(alpha.disk.used_bytes() + (1 << 20));
  ASSERT_TRUE(start(alpha));
  connect(20s);
  EXPECT_EQ(alpha->disk_stats().shortage, std::nullopt);
  EXPECT_THAT(alpha->outbox_stats(kBeta).problem, ::testing::HasSubstr("too full"));

  alpha.disk.set_capacity(1 << 30);
  time.run_for(20s);
  EXPECT_THAT(put(ids[0]), HasReceipt(2));
}

TEST_F(DiskFailure, AFillingDiskRefusesBatchesBeforeAWriteFails) {
  alpha.disk.set_capacity((128 << 20) + 1'000'000);
  time.run_for(2s);
  EXPECT_THAT(put({.id = "large"}, content("large", 3'000'000)), IsRefused(Code::kSpoolFull));
  EXPECT_THAT(inbox(), IsEmpty());
  alpha.disk.set_capacity(200 << 20);
  time.run_for(2s);
  EXPECT_THAT(put({.id = "large"}, content("large", 3'000'000)), HasReceipt(1));
}

}  // namespace
}  // namespace relaymesh::testing
