#include "custody/books.h"
#include "custody/exporting.h"
#include "custody/set_aside.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class Vault : public ::testing::Test, public TwoBanks {
 protected:
  Vault() { use({.retention = 1s, .name_retention = 10s}); }

  void use(const custody::Options& options) {
    alpha.options = beta.options = options;
    restart(alpha);
    restart(beta);
    connect();
  }

  /// A refill then skips the names that it has forgotten.
  void turn_off_senders_vault() {
    alpha.options.receipt_retention = 0s;
    restart(alpha);
    connect();
  }

  /// Expects each one's receipt to verify.
  std::vector<std::string> ids_at(Bank& bank, const custody::ReceiptFilter& filter = {}) {
    std::vector<std::string> ids;
    const bool sent = &bank == &alpha;
    for (std::optional after = custody::ReceiptCursor{}; after;) {
      const auto page = await<custody::ReceiptPage>([&](auto reply) {
                          bank->all_receipts(sent ? kBeta : kAlpha, sent, *after, filter, reply);
                        }).value();
      for (const custody::Receipt& receipt : page.receipts) {
        EXPECT_TRUE(custody::verify(receipt, *map)) << receipt.id;
        ids.push_back(receipt.id);
      }
      after = page.next;
    }
    return ids;
  }

  void forget_through(uint64_t seq) {
    ASSERT_TRUE(collect(seq));
    time.run_for(2min);
  }

  /// Each is stored in a period of its own, which is added to `periods`.
  void put_apart(const std::vector<std::string>& ids) {
    for (const std::string& id : ids) {
      const custody::SigningTime at = value_of(put(id)).stored.time;
      periods[id] = {.from = at, .until = at + 1s};
      time.run_for(2s);
    }
  }

  void expect_each_in_its_period() {
    for (Bank* bank : {&alpha, &beta}) {
      for (const auto& [id, period] : periods) ASSERT_THAT(ids_at(*bank, period), ElementsAre(id));
    }
  }

  /// Returns the ids that the receiver's vault has, in several volumes. The first of those cannot be read.
  std::vector<std::string> damage_first_volume() {
    std::vector<std::string> ids = numbered(std::string(100, 'n'), 1200);
    for (auto next = ids.begin(); next != ids.end(); next += 300) {
      put_all({next, next + 300});
      forget_through(beta->inbox_stats(kAlpha).last_seq);
    }
    kill(beta);
    {
      const auto books = custody::Books::load(*beta.disk.mount(), std::make_shared<store::Segments>()).value();
      const store::Extent first = books->all().front().vault().volumes().front().payload->extents().front();
      beta.disk.flip_a_bit(store::segment_name(first.segment), first.offset);
    }
    EXPECT_TRUE(start(beta));
    return ids;
  }

  void keep_senders_names_for(Duration time) {
    alpha.options = {.retention = 1s, .name_retention = time};
    restart(alpha);
    connect(20s);
  }

  std::map<std::string, custody::ReceiptFilter> periods;
};

TEST_F(Vault, BothBanksKeepEveryReceiptPastItsNameAndThroughRestarts) {
  const std::vector<std::string> ids = numbered("batch-", 2500);
  put_all(ids);
  // These end between signed heads.
  for (const uint64_t through : {1, 7, 64, 1500, 2490}) forget_through(through);
  ASSERT_THAT(receipt(ids[2000]), IsRefused(custody::Refusal::Code::kUnknownBatch));
  for (Bank* bank : {&alpha, &beta}) {
    EXPECT_EQ(ids_at(*bank), ids);
    // The first start reads the records, and the second its snapshot.
    restart(*bank);
    restart(*bank);
    EXPECT_EQ(ids_at(*bank), ids);
    EXPECT_THAT(ids_at(*bank, {.id = ids[1499]}), ElementsAre(ids[1499]));
  }
}

TEST_F(Vault, ARestoredOrWipedSenderFilesReceiptsUnderTheirOwnTimes) {
  use({});
  put_apart({"before"});
  const SimulatedDisk::Image backup = alpha.disk.snapshot();
  // So many that they are archived as they come.
  put_apart(numbered("day", 150));
  ASSERT_TRUE(collect(140));
  for (const SimulatedDisk::Image& image : {backup, SimulatedDisk::Image()}) {
    restart(alpha, image);
    connect(10s);
    restart(alpha);
    expect_each_in_its_period();
  }
}

TEST_F(Vault, AWipedSenderFilesReceiptsThatOnlyThePeersVaultHasUnderTheirOwnTimes) {
  alpha.options = {};
  restart(alpha);
  connect();
  put_apart(numbered("day", 10));
  forget_through(9);
  restart(alpha, {});
  connect(10s);
  expect_each_in_its_period();
}

TEST_F(Vault, ARestoredSenderGetsTheSameReceiptForABatchThatItsBackupHasAsPending) {
  channel.reset();
  ASSERT_THAT(put("a", 0s), IsNotYet());
  ASSERT_THAT(put_sized("large", 2'000'000, 0s), IsNotYet());
  const SimulatedDisk::Image backup = alpha.disk.snapshot();
  connect(0s);
  const custody::Receipt first = value_of(receipt("a"));
  channel.reset();
  time.run_for(5s);
  connect();
  ASSERT_GT(value_of(receipt("large")).stored.time, first.stored.time + 1s);
  restart(alpha, backup);
  connect();
  EXPECT_EQ(custody::to_json(value_of(receipt("a"))), custody::to_json(first));
}

TEST_F(Vault, AReceiptThatIsSignedAgainAfterARevocationStaysInItsPeriod) {
  for (Bank* bank : {&alpha, &beta}) {
    put_apart(numbered(bank == &alpha ? "early" : "late", 3));
    replace_key(*bank);
    revoke_former_keys(*bank);
    connect();
    expect_each_in_its_period();
  }
  put_all({"last"});
  forget_through(7);
  expect_each_in_its_period();
  alpha.options = {};
  restart(alpha, {});
  connect(10s);
  expect_each_in_its_period();
}

TEST_F(Vault, ADamagedVolumeCostsOnlyItsOwnReceiptsAndNames) {
  keep_senders_names_for(1h);
  const std::vector<std::string> ids = damage_first_volume();
  EXPECT_THAT(await<custody::ReceiptPage>([&](auto reply) { beta->all_receipts(kAlpha, false, {}, {}, reply); }),
              IsRefused(custody::Refusal::Code::kDiskFailed));
  EXPECT_THAT(beta.log, ::testing::Contains("store_damaged"));
  EXPECT_EQ(beta->disk_stats().failure, std::nullopt);

  restart(alpha, {});
  connect(20s);
  // The sender cannot tell that this is a repeat, and nor could its operator.
  EXPECT_THAT(put(ids[0]), IsRefused(custody::Refusal::Code::kForked));
  EXPECT_THAT(resolve({}), IsRefused(custody::Refusal::Code::kForked));
  EXPECT_TRUE(alpha->fork(kBeta).value_or(custody::Fork{}).ends_by_itself);
  // The first 300 were collected over 8 min ago, and each later 300 about 2 min after those before.
  time.run_for(50min);
  EXPECT_THAT(put(ids[0]), IsRefused(custody::Refusal::Code::kForked));
  EXPECT_TRUE(time.run_until([&] { return !alpha->fork(kBeta); }, 5min));
  time.run_for(2s);
  EXPECT_THAT(put(ids[700]), HasReceipt(701));
  EXPECT_THAT(put("next"), HasReceipt(1201));
}

TEST_F(Vault, ASendersVolumesJoinAnOldInboxToItsChainUnlessOneIsDamaged) {
  beta.options = {};
  restart(beta);
  connect();
  put_all({"kept"});
  forget_through(1);
  const SimulatedDisk::Image receiver = beta.disk.snapshot();
  const std::vector<std::string> ids = numbered(std::string(100, 'n'), 1200);
  for (auto next = ids.begin(); next != ids.end(); next += 300) {
    put_all({next, next + 300});
    forget_through(beta->inbox_stats(kAlpha).last_seq);
  }
  const custody::SigningTime stored_at = beta->proof(kAlpha, 700).value().stored.time;
  restart(beta, receiver);
  connect(20s);
  EXPECT_THAT(inbox(), ElementsAre("kept"));
  EXPECT_LE(beta->proof(kAlpha, 700).value().stored.time - stored_at, 1s);

  kill(alpha);
  const SimulatedDisk::Image sender = alpha.disk.snapshot();
  const auto books = custody::Books::load(*alpha.disk.mount(), std::make_shared<store::Segments>()).value();
  ASSERT_GE(books->all().front().vault().volumes().size(), 3);
  for (const custody::Volume& volume : books->all().front().vault().volumes()) {
    SimulatedDisk::Image image = sender;
    const store::Extent extent = volume.payload->extents().front();
    image[store::segment_name(extent.segment)][extent.offset] ^= 1;
    restart(alpha, image);
    restart(beta, receiver);
    connect(20s);
    EXPECT_THAT(put("next"), HasReceipt(1202)) << volume.last;
    EXPECT_THAT(beta->proof(kAlpha, 1), IsRefused(custody::Refusal::Code::kExpired)) << "the chain skipped ahead";
    EXPECT_THAT(inbox(), ElementsAre("next"));
    EXPECT_THAT(set_aside(*this), ElementsAre("kept"));
  }
}

TEST_F(Vault, AStoreWithOneCanBecomeAGroupsAndStillTellsOfIt) {
  keep_senders_names_for(1h);
  const std::vector<std::string> ids = damage_first_volume();
  beta.options.commons = custody::make_commons();
  beta.options.is_member = true;
  restart(beta, exported(beta.disk, "alpha"));
  const auto page_after = [&](uint64_t seq) {
    return await<custody::ReceiptPage>([&](auto reply) { beta->all_receipts(kAlpha, false, {0, seq}, {}, reply); });
  };
  EXPECT_THAT(page_after(0), IsRefused(custody::Refusal::Code::kDiskFailed));
  EXPECT_THAT(beta.log, ::testing::Contains("store_damaged"));
  EXPECT_EQ(page_after(700).value().receipts.at(0).id, ids[700]);
  restart(alpha, {});
  connect(20s);
  EXPECT_THAT(put(ids[0]), IsRefused(custody::Refusal::Code::kForked));
  EXPECT_EQ(beta->disk_stats().failure, std::nullopt);
}

TEST_F(Vault, ASenderThatKeepsNamesForLessTimeNeedNotWaitForThose) {
  keep_senders_names_for(1h);
  const std::vector<std::string> ids = damage_first_volume();
  restart(alpha, {});
  connect(20s);
  ASSERT_TRUE(alpha->fork(kBeta));
  keep_senders_names_for(7min);
  EXPECT_THAT(put(ids[700]), HasReceipt(701));
  EXPECT_THAT(put("next"), HasReceipt(1201));
}

TEST_F(Vault, NoOtherForkIsResolvedPastThemEither) {
  keep_senders_names_for(1h);
  put_all({"of another chain"});
  const SimulatedDisk::Image stranger = alpha.disk.snapshot();
  restart(alpha, {});
  restart(beta, {});
  connect();
  const std::vector<std::string> ids = damage_first_volume();
  for (const bool is_signed : {true, false}) {
    if (!is_signed) {
      replace_key(alpha);
      revoke_former_keys(alpha);
    }
    restart(alpha, stranger);
    connect(20s);
    EXPECT_FALSE(alpha->fork(kBeta).value_or(custody::Fork{.ends_by_itself = true}).ends_by_itself);
    for (int tries = 0; tries < 2; ++tries) EXPECT_THAT(resolve({}), IsRefused(custody::Refusal::Code::kForked));
    EXPECT_THAT(put(ids[0]), IsRefused(custody::Refusal::Code::kForked));
  }
  time.run_for(1h);
  // The first answer lists the batch whose receipt the chain contradicts.
  EXPECT_TRUE(resolve({}) || resolve({}));
  EXPECT_THAT(put("next"), HasReceipt(1201));
}

TEST_F(Vault, ASenderThatCannotLearnTheNamesBeforeADamagedVolumeRepeatsNoneOfThem) {
  alpha.options = {};
  restart(alpha);
  connect();
  const std::vector<std::string> ids = numbered(std::string(100, 'n'), 1200);
  for (auto next = ids.begin(); next != ids.end(); next += 300) {
    put_all({next, next + 300});
    forget_through(beta->inbox_stats(kAlpha).last_seq);
  }
  const SimulatedDisk::Image sender = alpha.disk.snapshot();
  put_all({"last"});
  const SimulatedDisk::Image receiver = beta.disk.snapshot();
  kill(beta);
  const auto books = custody::Books::load(*beta.disk.mount(), std::make_shared<store::Segments>()).value();
  ASSERT_GE(books->all().front().vault().volumes().size(), 3);
  for (const custody::Volume& volume : books->all().front().vault().volumes()) {
    SimulatedDisk::Image image = receiver;
    const store::Extent extent = volume.payload->extents().front();
    image[store::segment_name(extent.segment)][extent.offset] ^= 1;
    restart(beta, image);
    restart(alpha, {});
    connect(20s);
    EXPECT_THAT(put(ids[0]), IsRefused(custody::Refusal::Code::kForked)) << volume.last;
    // One that has those names itself needs no operator.
    restart(alpha, sender);
    connect(20s);
    EXPECT_THAT(put(ids[0]), HasReceipt(1));
    EXPECT_THAT(put("next"), HasReceipt(1202));
  }
}

TEST_F(Vault, AReceiptComesBackAsItWasGiven) {
  const custody::Receipt given = value_of(put({.id = "a", .name = "a.xml"}, content("a")));
  put_all({"b"});
  forget_through(2);
  const auto page = await<custody::ReceiptPage>([&](auto reply) { beta->all_receipts(kAlpha, false, {}, {}, reply); });
  EXPECT_EQ(to_json(page.value().receipts.at(0)), to_json(given));
}

TEST_F(Vault, AnIdThatIsUsedAgainHasBothReceiptsAndAPeriodOnlyItsOwn) {
  put_all({"a", "b"});
  forget_through(2);
  const custody::SigningTime between = value_of(put("a")).stored.time;
  EXPECT_THAT(ids_at(alpha, {.id = "a"}), ElementsAre("a", "a"));
  EXPECT_THAT(ids_at(alpha, {.until = between}), ElementsAre("a", "b"));
  EXPECT_THAT(ids_at(alpha, {.from = between}), ElementsAre("a"));
}

TEST_F(Vault, KeepsWhatAFullInboxForgetsEarly) {
  beta.options = {.max_names = 10};
  restart(beta);
  connect();
  const std::vector<std::string> ids = numbered("a", 30);
  for (size_t i = 0; i < ids.size(); ++i) {
    put_all({ids[i]});
    ASSERT_TRUE(collect(i + 1));
  }
  EXPECT_EQ(ids_at(beta), ids);
}

TEST_F(Vault, AnOldDiskKeepsItsReceiptsWhenItsChainSkipsAhead) {
  turn_off_senders_vault();
  put_all({"a", "b"});
  ASSERT_TRUE(collect(2));
  const SimulatedDisk::Image old = beta.disk.snapshot();
  put_all({"c", "d", "e"});
  forget_through(5);
  restart(beta, old);
  connect(10s);
  ASSERT_THAT(put("f"), HasReceipt(6));
  ASSERT_THAT(beta->proof(kAlpha, 1), IsRefused(custody::Refusal::Code::kExpired));
  EXPECT_THAT(ids_at(beta), ElementsAre("a", "b", "e", "f"));
}

TEST_F(Vault, AnOldDiskGetsTheReceiptsThatItsChainSkipsBackFromTheSendersVault) {
  put_all({"a", "b"});
  ASSERT_TRUE(collect(2));
  const SimulatedDisk::Image old = beta.disk.snapshot();
  put_all({"c", "d", "e"});
  forget_through(5);
  restart(beta, old);
  connect(10s);
  ASSERT_THAT(put("f"), HasReceipt(6));
  for (Bank* bank : {&alpha, &beta}) EXPECT_THAT(ids_at(*bank), ElementsAre("a", "b", "c", "d", "e", "f"));
}

TEST_F(Vault, AnOldDiskMovesItsReceiptsThereAFewInEachTurn) {
  for (Bank* bank : {&alpha, &beta}) {
    const bool sends = bank == &alpha;
    use({});
    const std::vector<std::string> ids = numbered(sends ? "a" : "b", 3000);
    put_all(ids);
    forget_through(alpha->outbox_stats(kBeta).last_seq);
    const SimulatedDisk::Image old = bank->disk.snapshot();
    use({.retention = 1s, .name_retention = 10s});
    if (!sends) turn_off_senders_vault();
    for (const char* id : {"x", "y", "z"}) put_all({ids.back() + id});
    const uint64_t last = alpha->outbox_stats(kBeta).last_seq;
    forget_through(last);

    // So that a sender does not learn the names in between from its peer's vault.
    time.run_for(2h);
    bank->options = {.retention = 1h, .name_retention = 1h};
    restart(*bank, old);
    const auto names = [&] { return (sends ? alpha->disk_stats().spool_names : beta->disk_stats().inbox_names).used; };
    uint64_t before = names();
    ASSERT_GE(before, 3000);
    connect(0s);
    EXPECT_TRUE(time.run_until(
        [&] {
          EXPECT_LE(before, names() + 600);
          before = names();
          return sends ? before < 10 : beta->inbox_stats(kAlpha).last_seq == last;
        },
        1min));
    EXPECT_TRUE(sends || beta->proof(kAlpha, last - 9).error().code == custody::Refusal::Code::kExpired);
    time.run_for(5s);
    EXPECT_THAT(put(ids.back() + "next"), HasReceipt(last + 1));
    EXPECT_THAT(ids_at(*bank, {.id = ids[1234]}), ElementsAre(ids[1234]));
  }
}

TEST_F(Vault, AnOldSenderAtTheDefaultRetentionHasEveryReceiptOnceAndEveryName) {
  use({});
  std::vector<std::string> ids = numbered("a", 3000);
  put_all(ids);
  forget_through(3000);
  const SimulatedDisk::Image old = alpha.disk.snapshot();
  use({.retention = 1s, .name_retention = 10s});
  for (const char* id : {"x", "y", "z"}) put_all({ids.emplace_back(id)});
  forget_through(3003);

  alpha.options = {};
  restart(alpha, old);
  connect(1min);
  for (const size_t i : {0, 1234, 3000, 3001}) EXPECT_THAT(put(ids[i]), HasReceipt(i + 1));
  EXPECT_THAT(put(ids.emplace_back("next")), HasReceipt(3004));
  EXPECT_EQ(ids_at(alpha), ids);
}

TEST_F(Vault, KeepsTheReceiptsThatAForkContradicts) {
  put_all({"a"});
  time.run_for(2s);
  const SimulatedDisk::Image old_alpha = alpha.disk.snapshot();
  const SimulatedDisk::Image old_beta = beta.disk.snapshot();
  put_all({"b", "c"});
  time.run_for(2s);
  const SimulatedDisk::Image with_receipts = alpha.disk.snapshot();
  restart(alpha, old_alpha);
  restart(beta, old_beta);
  connect();
  put_all({"x"});
  restart(alpha, with_receipts);
  connect();
  ASSERT_TRUE(resolve({}));
  put_all({"y", "z"});
  EXPECT_THAT(ids_at(alpha), ElementsAre("b", "c", "a", "x", "y", "z"));
  forget_through(4);
  EXPECT_THAT(ids_at(alpha), ElementsAre("b", "c", "a", "x", "y", "z"));
}

TEST_F(Vault, GoesWithALoneGatewaysStoreIntoAGroup) {
  const std::vector<std::string> ids = numbered("a", 1000);
  put_all(ids);
  forget_through(990);
  forget_through(995);
  restart(alpha, exported(alpha.disk, "beta"));
  EXPECT_EQ(ids_at(alpha), ids);
}

TEST_F(Vault, HasEachReceiptOnceThoughNamesAreForgottenBetweenTwoPassesOfAnExport) {
  const std::vector<std::string> ids = numbered("a", 1000);
  Exporting exporting("beta");
  put_all({ids.begin(), ids.begin() + 900});
  forget_through(300);
  exporting.pass(alpha.disk.snapshot());
  put_all({ids.begin() + 900, ids.end()});
  forget_through(850);
  exporting.pass(alpha.disk.snapshot());
  restart(alpha, exporting.finish());
  EXPECT_EQ(ids_at(alpha), ids);
  connect();
  forget_through(990);
  EXPECT_EQ(ids_at(alpha), ids);
}

TEST_F(Vault, TakesTheRoomThatTheManualStates) {
  const auto stored_bytes = [&] {
    restart(alpha);
    connect();
    time.run_for(2min);
    return alpha.disk.used_bytes();
  };
  const uint64_t empty = stored_bytes();
  for (const std::string& id : numbered("alone-", 500)) {
    forget_through(value_of(put(id)).seq);
  }
  const uint64_t after_lone_batches = stored_bytes();
  EXPECT_LT((after_lone_batches - empty) / 500, 680);
  put_all(numbered("stream-", 5000));
  forget_through(5500);
  EXPECT_LT((stored_bytes() - after_lone_batches) / 5000, 60);
}

TEST_F(Vault, LetsGoAfterItsOwnRetention) {
  use({.retention = 1s, .name_retention = 10s, .receipt_retention = 10min});
  put_all(numbered("a", 1000));
  put_all({"last"});
  forget_through(1001);
  EXPECT_EQ(ids_at(alpha).size(), 1001);
  time.run_for(10min);
  restart(alpha);
  EXPECT_THAT(ids_at(alpha), ElementsAre("last"));
  EXPECT_THAT(ids_at(alpha, {.id = "a1"}), IsEmpty());
}

}  // namespace
}  // namespace relaymesh::testing
