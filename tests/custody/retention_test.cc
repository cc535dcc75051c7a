#include "custody/books.h"
#include "custody/room/quota.h"
#include "custody/two_banks.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using Code = custody::Refusal::Code;

/// The same books as 0.4.0 stores them: its record of the clock has only the time.
class EarlierBooks : public store::Journaled {
 public:
  explicit EarlierBooks(custody::Books& books) {
    Writer clock;
    custody::write_record(clock, custody::RecordKind::kClock,
                          [&](Writer& fields) { fields.varint(books.clock().count()); });
    books.copy_clock(custody::Books(std::make_shared<store::Segments>(), std::make_shared<custody::BothTotals>()));
    records_ = books.snapshot();
    for (const auto byte : std::move(clock).take()) records_.push_back(byte);
  }

  Bytes take_changes() override { return {}; }
  [[nodiscard]] Bytes snapshot() const override { return records_; }
  [[nodiscard]] uint64_t rough_snapshot_bytes() const override { return records_.size(); }

 private:
  Bytes records_;
};

class Retention : public ::testing::Test, public TwoBanks {
 protected:
  Retention() { use({.retention = 10s, .name_retention = 100s}); }

  void use(const custody::Options& options) {
    alpha.options = beta.options = options;
    restart(alpha);
    restart(beta);
    connect();
  }

  void stop_as_an_earlier_release() {
    kill(alpha);
    const store::DiskPtr disk = alpha.disk.mount();
    const auto segments = std::make_shared<store::Segments>();
    const auto books = custody::Books::load(*disk, segments).value();
    ASSERT_TRUE(books->survey(*disk));
    EarlierBooks earlier(*books);
    ASSERT_TRUE(store::Store::open(time, disk, segments, earlier, [] {}));
  }
};

TEST_F(Retention, OneThatIsRaisedClaimsNoNameThatHasAlreadyGone) {
  put_all({"a", "b"});
  ASSERT_TRUE(collect(2));
  time.run_for(110s);
  ASSERT_FALSE(alpha->knows(kBeta, "a"));
  EXPECT_EQ(alpha->outbox_stats(kBeta).names_kept_for, 100s);
  for (int start = 0; start < 2; ++start) use({.retention = 10s, .name_retention = 1000s});
  EXPECT_LT(alpha->outbox_stats(kBeta).names_kept_for, 110s);
  time.run_for(1000s);
  EXPECT_EQ(alpha->outbox_stats(kBeta).names_kept_for, 1000s);
}

TEST_F(Retention, OneThatIsRaisedWithAnUpgradeClaimsNoNameThatHasAlreadyGone) {
  put_all({"a", "b"});
  ASSERT_TRUE(collect(2));
  time.run_for(110s);
  stop_as_an_earlier_release();
  use({.retention = 10s, .name_retention = 1000s});
  ASSERT_FALSE(alpha->knows(kBeta, "a"));
  EXPECT_LT(alpha->outbox_stats(kBeta).names_kept_for / 1s, 110);
  EXPECT_GT(alpha->outbox_stats(kBeta).names_kept_for / 1s, 75);
  time.run_for(1000s);
  EXPECT_EQ(alpha->outbox_stats(kBeta).names_kept_for, 1000s);
}

TEST_F(Retention, APlainUpgradeClaimsHalfTheRetentionThoughNoCollectedNameIsLeft) {
  put_all({"a", "uncollected"});
  ASSERT_TRUE(collect(1));
  time.run_for(110s);
  stop_as_an_earlier_release();
  restart(alpha);
  ASSERT_FALSE(alpha->knows(kBeta, "a"));
  EXPECT_GT(alpha->outbox_stats(kBeta).names_kept_for / 1s, 50);
}

TEST_F(Retention, AnUpgradeWithNoVaultClaimsHalfTheRetention) {
  custody::Options options{.retention = 10s, .name_retention = 100s};
  options.receipt_retention = 0s;
  use(options);
  put_all({"a", "uncollected"});
  ASSERT_TRUE(collect(1));
  time.run_for(110s);
  stop_as_an_earlier_release();
  restart(alpha);
  ASSERT_FALSE(alpha->knows(kBeta, "a"));
  known_bug("it claims too little",
            [&] { EXPECT_GT(alpha->outbox_stats(kBeta).names_kept_for / 1s, 50) << "it claims too little"; });
}

TEST_F(Retention, BytesGoOnlyAfterCollectionAndNamesLater) {
  EXPECT_THAT(put_sized("a", 2'000'000), HasReceipt(1));
  put_all({"b"});
  time.run_for(1h);
  ASSERT_TRUE(collect(2));
  time.run_for(9s);
  EXPECT_THAT(inbox(), ElementsAre("a", "b"));
  time.run_for(5s);
  EXPECT_THAT(get(1), IsRefused(Code::kExpired));
  // Nothing is left but the journals, two at each bank.
  for (const Bank* bank : {&alpha, &beta})
    EXPECT_EQ(bank->disk.used_bytes(), 2 * bank->disk.snapshot().at("journal").size());
  EXPECT_LT(alpha.disk.used_bytes() + beta.disk.used_bytes(), 13'000);
  EXPECT_THAT(put_sized("a", 2'000'000), HasReceipt(1));
  time.run_for(100s);
  EXPECT_THAT(receipt("a"), IsRefused(Code::kUnknownBatch));
  EXPECT_THAT(put({.id = "c", .after = "b"}, content("c")), HasReceipt(3));
}

TEST_F(Retention, CountsOnlyTimeThatTheGatewayRan) {
  use({.retention = 10min});
  put_all({"a"});
  ASSERT_TRUE(collect(1));
  time.run_for(6min);
  kill(beta);
  time.run_for(1h);
  restart(beta);
  time.run_for(3min);
  EXPECT_THAT(inbox(), ElementsAre("a"));
  time.run_for(3min);
  EXPECT_THAT(get(1), IsRefused(Code::kExpired));
}

TEST_F(Retention, LostNewsOfACollectionIsAskedForAgain) {
  put_all({"a"});
  channel->loses_statuses = true;
  time.run_for(45s);
  ASSERT_TRUE(collect(1));
  time.run_for(2min);
  EXPECT_EQ(alpha->outbox_stats(kBeta).stored_bytes, 0);
}

TEST_F(Retention, ADownloadOutlastsItsBatch) {
  EXPECT_THAT(put_sized("a", 2'000'000), HasReceipt(1));
  restart(beta);
  const auto download =
      await<std::unique_ptr<custody::Download>>([&](auto reply) { beta->read(kAlpha, 1, {}, 0s, reply); }).value();
  ASSERT_TRUE(collect(1));
  time.run_for(5min);
  const Buffer first = await<Buffer>([&](auto reply) { download->next(reply); }).value();
  EXPECT_TRUE(to_bytes(first.view()) == content("a", first.size()));
}

TEST_F(Retention, TheDiskStopsGrowingUnderSteadyTraffic) {
  alpha.recent_names = beta.recent_names = custody::Options().recent_names;
  use({.retention = 1s, .name_retention = 2s, .receipt_retention = 0s});
  uint64_t peak_bytes = 0;
  for (uint64_t round = 1; round <= 120; ++round) {
    put_all(numbered(fmt::format("{:0200}-", round), 400));
    ASSERT_TRUE(collect(400 * round));
    time.run_for(1s);
    peak_bytes = std::max({peak_bytes, alpha.disk.used_bytes(), beta.disk.used_bytes()});
  }
  // Without reclaiming there would be 17 MB.
  EXPECT_LT(peak_bytes, 11'000'000);
  restart(alpha);
  restart(beta);
  connect();
  EXPECT_THAT(put("last"), HasReceipt(48'001));
}

TEST_F(Retention, AFullSpoolRefusesUntilThereIsRoom) {
  use({.retention = 1s, .spool_bytes = 1'000'000});
  EXPECT_THAT(put_sized("huge", 1'000'001), IsRefused(Code::kTooLarge));
  EXPECT_THAT(put_sized("a", 600'000), HasReceipt(1));
  EXPECT_THAT(put_sized("b", 600'000), IsRefused(Code::kSpoolFull));
  EXPECT_THAT(put_sized("a", 600'000), HasReceipt(1));
  ASSERT_TRUE(collect(1));
  time.run_for(5s);
  EXPECT_THAT(put_sized("b", 600'000), HasReceipt(2));
}

TEST_F(Retention, BatchesThatWaitForAnotherGiveUpTheirRoomToIt) {
  use({.spool_bytes = 1'000'000});
  std::optional<Answer> waiting;
  start_put({.id = "b", .after = "a"}, content("b", 600'000), 60s, [&](Answer answer) { waiting = std::move(answer); });
  time.run_for(100ms);
  EXPECT_THAT(put_sized("a", 600'000), HasReceipt(1));
  EXPECT_THAT(waiting, ::testing::Optional(IsRefused(Code::kSpoolFull)));
}

TEST_F(Retention, ARefillThatFillsTheInboxIsFreedByABankThatHadReadFurther) {
  use({.retention = 1s});
  for (const std::string& id : numbered("a", 4)) EXPECT_TRUE(put_sized(id, 300'000));
  beta.options.inbox_bytes = 500'000;
  restart(beta, {});
  connect();
  ASSERT_TRUE(beta->inbox_stats(kAlpha).full);
  EXPECT_THAT(collect(5), IsRefused(Code::kCatchingUp));
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 0);
  ASSERT_TRUE(collect(4));
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 4);
  restart(beta);
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 4);
  connect(10s);
  EXPECT_EQ(alpha->outbox_stats(kBeta).collected_seq, 4);
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 4);
}

TEST_F(Retention, NamesAreBoundedToo) {
  use({.retention = 1s, .name_retention = 1s, .max_names = 10});
  for (const std::string& id : numbered("a", 8)) put_all({id});
  EXPECT_THAT(put("b"), IsRefused(Code::kSpoolFull));
  ASSERT_TRUE(collect(8));
  time.run_for(5s);
  EXPECT_THAT(put("b"), HasReceipt(9));
}

TEST_F(Retention, AFullInboxHoldsTheSenderBackAndLosesNothing) {
  use({.retention = 1s, .inbox_bytes = 500'000});
  EXPECT_THAT(put_sized("a", 600'000), HasReceipt(1));
  EXPECT_THAT(put_sized("b", 2'000'000, 5s), IsNotYet());
  EXPECT_TRUE(beta->inbox_stats(kAlpha).full);
  EXPECT_LT(channel->stream_bytes, 1'000'000);
  ASSERT_TRUE(collect(1));
  EXPECT_THAT(receipt("b"), HasReceipt(2));
  EXPECT_THAT(inbox(), ElementsAre("b"));
}

TEST(Share, OneSessionLeavesRoomForTheOthers) {
  std::atomic<uint64_t> total = 0;
  custody::Share stuck(total);
  custody::Share healthy(total);
  while (stuck.fits(10, 1000)) stuck.add(10);
  EXPECT_EQ(stuck.used(), 800);
  EXPECT_TRUE(healthy.fits(200, 1000));
  EXPECT_FALSE(healthy.fits(201, 1000));
}

}  // namespace
}  // namespace relaymesh::testing
