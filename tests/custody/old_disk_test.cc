// Disks that come back after names were forgotten, or from another chain.

#include "custody/two_banks.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Code = custody::Refusal::Code;

const custody::Options kBrief{.retention = 1s, .name_retention = 1s};
const custody::Options kBriefWithNoVault{.retention = 1s, .name_retention = 1s, .receipt_retention = 0s};

class OldDisk : public ::testing::Test, public TwoBanks {
 protected:
  void use(const custody::Options& sender, const custody::Options& receiver) {
    alpha.options = sender;
    beta.options = receiver;
    restart(alpha);
    restart(beta);
    connect();
  }

  SimulatedDisk::Image backup(Bank& bank) {
    time.run_for(2s);
    return bank.disk.snapshot();
  }

  void deliver_and_collect(const std::vector<std::string>& ids) {
    put_all(ids);
    ASSERT_TRUE(collect(beta->inbox_stats(kAlpha).last_seq));
    time.run_for(8s);
  }

  /// Returns the bank's disk from a trial of 20 batches. Both banks have started afresh since.
  SimulatedDisk::Image run_trial(Bank& bank) {
    deliver_and_collect(numbered("trial", 20));
    SimulatedDisk::Image image = backup(bank);
    restart(alpha, {});
    restart(beta, {});
    connect();
    return image;
  }

  /// The sender has "b" and "c" as collected, and the receiver has "x" in their place, collected too.
  void make_fork_of_collected_batches() {
    put_all({"b", "c"});
    ASSERT_TRUE(collect(2));
    const SimulatedDisk::Image sender = backup(alpha);
    restart(alpha, {});
    restart(beta, {});
    connect();
    put_all({"x"});
    ASSERT_TRUE(collect(1));
    restart(alpha, sender);
    connect();
    ASSERT_TRUE(alpha->outbox_stats(kBeta).forked);
  }

  std::vector<std::string> resendable() {
    std::vector<std::string> ids;
    for (const custody::Doubt& doubt : alpha->fork(kBeta).value_or(custody::Fork{}).in_doubt) {
      if (doubt.can_resend) ids.push_back(doubt.batch.id);
    }
    return ids;
  }
};

TEST_F(OldDisk, ARestoredSenderKeepsNamesThatOnlyItsPeerHasForgotten) {
  use({}, kBrief);
  put_all({"a"});
  const SimulatedDisk::Image early = backup(alpha);
  deliver_and_collect({"b", "c", "d"});
  restart(alpha, early);
  connect();
  EXPECT_THAT(put("a"), HasReceipt(1));
  EXPECT_THAT(put("b"), HasReceipt(2));
  EXPECT_THAT(put("e"), HasReceipt(5));
}

TEST_F(OldDisk, AWipedSenderLearnsThemFromSeveralVolumes) {
  use({}, kBrief);
  const std::vector<std::string> ids = numbered(std::string(100, 'n'), 2400);
  for (auto next = ids.begin(); next != ids.end(); next += 300) deliver_and_collect({next, next + 300});
  restart(alpha, {});
  connect(20s);
  for (size_t i = 0; i < ids.size(); i += 7) ASSERT_THAT(put(ids[i]), HasReceipt(i + 1));
}

TEST_F(OldDisk, AWipedSenderLearnsThoseThatItsPeerHadNoRoomFor) {
  use({}, {.receipt_retention = 10s, .max_names = 5});
  for (const std::string& id : numbered("pay", 10)) deliver_and_collect({id});
  restart(beta);
  restart(alpha, {});
  connect();
  EXPECT_THAT(put("pay1"), HasReceipt(1));
}

TEST_F(OldDisk, AReceiversShortVaultLetsNoNameGoBeforeTheSenderWould) {
  use({}, {.retention = 1s, .name_retention = 1s, .receipt_retention = 2s, .max_names = 5});
  for (const std::string& id : numbered("pay", 10)) deliver_and_collect({id});
  restart(alpha, {});
  connect();
  EXPECT_THAT(put("pay1"), HasReceipt(1));
}

TEST_F(OldDisk, PendingBatchesOnAnOldDiskPushOutNoNames) {
  use({.max_names = 20}, {});
  channel.reset();
  for (const std::string& id : numbered("stranded", 5)) ASSERT_THAT(put(id, 0s), IsNotYet());
  const SimulatedDisk::Image stranded = backup(alpha);
  restart(alpha, {});
  connect();
  deliver_and_collect(numbered("pay", 15));
  restart(alpha, stranded);
  connect();
  EXPECT_THAT(put("pay1"), HasReceipt(1));
}

TEST_F(OldDisk, ARefillDropsNoNamesThatTheReceiverHasNoRoomFor) {
  use({}, {.max_names = 5});
  for (const std::string& id : numbered("pay", 10)) deliver_and_collect({id});
  restart(beta, {});
  connect();
  EXPECT_LE(beta->disk_stats().inbox_names.used, 5);
  restart(alpha, {});
  connect();
  EXPECT_THAT(put("pay1"), HasReceipt(1));
}

TEST_F(OldDisk, ARefillAndThenAWipeReviveNoName) {
  use({.retention = 1s, .name_retention = 1min}, {.retention = 1s, .name_retention = 1min});
  deliver_and_collect({"rent", "last"});
  time.run_for(30s);
  restart(beta, {});
  connect(30s);
  ASSERT_FALSE(alpha->knows(kBeta, "rent"));
  restart(alpha, {});
  connect();
  EXPECT_THAT(put("rent"), HasReceipt(3));
}

TEST_F(OldDisk, AStopOfTheReceiverRevivesNoNameAndEachNameLastsItsTime) {
  use({.retention = 1s, .name_retention = 1min}, {.retention = 1s, .name_retention = 1min});
  deliver_and_collect({"forgotten"});
  time.run_for(30s);
  deliver_and_collect({"rent", "last"});
  kill(beta);
  time.run_for(30s);
  ASSERT_TRUE(start(beta));
  connect();
  // It has stored the dates.
  restart(beta);
  restart(beta);
  restart(alpha, {});
  connect();
  EXPECT_THAT(put("forgotten"), HasReceipt(4));
  time.run_for(12s);
  EXPECT_THAT(put("rent"), HasReceipt(2));
  time.run_for(12s);
  EXPECT_THAT(put("rent"), HasReceipt(5));
}

TEST_F(OldDisk, TheSendersDatesDoNotShortenTheReceiversOwnRetention) {
  use(kBrief, {.retention = 1min, .name_retention = 1min});
  deliver_and_collect({"a", "b"});
  kill(beta);
  time.run_for(2min);
  ASSERT_TRUE(start(beta));
  connect(10s);
  EXPECT_EQ(value_of(get(1)).bytes, content("a"));
}

TEST_F(OldDisk, APeerWithNoVaultMakesItWaitForRoomInstead) {
  use({.retention = 1s, .name_retention = 2min},
      {.retention = 1s, .name_retention = 2min, .receipt_retention = 0s, .max_names = 5});
  uint64_t seq = 0;
  while (++seq < 10 && put(fmt::format("pay{}", seq), 2s).value()) ASSERT_TRUE(collect(seq));
  restart(alpha, {});
  connect();
  EXPECT_THAT(put("pay1"), HasReceipt(1));
  EXPECT_THAT(put("next", 3min), HasReceipt(seq));
}

TEST_F(OldDisk, AWipedSenderLearnsNoneThatAreLongPastItsOwnRetention) {
  use({.retention = 1s, .name_retention = 1min}, kBrief);
  deliver_and_collect({"a", "b"});
  time.run_for(2min);
  restart(alpha, {});
  connect();
  EXPECT_THAT(put("a"), HasReceipt(3));
}

TEST_F(OldDisk, PendingBatchesThatWereDeliveredAndForgottenAreNotInDoubt) {
  use(kBrief, kBrief);
  channel.reset();
  ASSERT_THAT(put("p", 0s), IsNotYet());
  const SimulatedDisk::Image with_pending = backup(alpha);
  connect();
  deliver_and_collect({"x", "y"});
  restart(alpha, with_pending);
  connect();
  EXPECT_THAT(put("z"), HasReceipt(4));
}

TEST_F(OldDisk, AReceiverFromAnEarlierChainErasesNothing) {
  use(kBrief, kBrief);
  const SimulatedDisk::Image trial = run_trial(beta);
  put_all({"a", "b"});
  restart(beta, trial);
  connect(1min);
  EXPECT_THAT(resendable(), ElementsAre("a", "b"));
  restart(beta, {});
  connect();
  EXPECT_THAT(inbox(), ElementsAre("a", "b"));
}

TEST_F(OldDisk, AReceiverThatCannotShowWhichChainItHasErasesNothing) {
  use(kBriefWithNoVault, kBriefWithNoVault);
  const SimulatedDisk::Image trial = run_trial(beta);
  put_all({"a", "b"});
  restart(beta, trial);
  connect(1min);
  EXPECT_THAT(resendable(), ElementsAre("a", "b"));
  ASSERT_TRUE(resolve({"b"}));
  EXPECT_THAT(receipt("b"), HasReceipt(21));
}

TEST_F(OldDisk, ASenderFromAnEarlierChainStaysForkedWhateverIsCollected) {
  use(kBrief, kBrief);
  const SimulatedDisk::Image trial = run_trial(alpha);
  put_all({"a", "b"});
  restart(alpha, trial);
  connect();
  EXPECT_THAT(inbox(), ElementsAre("a", "b"));
  ASSERT_TRUE(collect(2));
  connect(1min);
  EXPECT_THAT(alpha->fork(kBeta).value_or(custody::Fork{}).reason, HasSubstr("contradicts"));
  ASSERT_TRUE(resolve({}));
  EXPECT_THAT(put("b"), HasReceipt(2));
}

TEST_F(OldDisk, ASoundSenderCannotBeResolvedBackToItsPeersOldBackup) {
  use(kBrief, kBrief);
  put_all({"a"});
  const SimulatedDisk::Image early = backup(beta);
  deliver_and_collect({"b", "c"});
  put_all({"read"});
  time.run_for(5s);
  restart(beta, early);
  connect();
  EXPECT_THAT(alpha->fork(kBeta).value_or(custody::Fork{.in_doubt = {{}}}).in_doubt, IsEmpty());
  EXPECT_THAT(resolve({"read"}), IsRefused(Code::kForked));
  EXPECT_THAT(resolve({}), IsRefused(Code::kForked));
  ASSERT_TRUE(collect(1));
  time.run_for(1min);
  EXPECT_EQ(value_of(get(4)).info.id, "read");
}

TEST_F(OldDisk, AResolvedSenderCountsAsCollectedOnlyWhatItsPeerStillSignsFor) {
  use({.retention = 1s}, {});
  put_all({"a"});
  const SimulatedDisk::Image early_sender = backup(alpha);
  const SimulatedDisk::Image early_receiver = backup(beta);
  deliver_and_collect({"lost"});
  const SimulatedDisk::Image later_sender = backup(alpha);
  restart(alpha, early_sender);
  restart(beta, early_receiver);
  connect();
  put_all({"b"});
  restart(alpha, later_sender);
  connect();
  ASSERT_TRUE(resolve({}));
  time.run_for(5s);
  EXPECT_EQ(alpha->outbox_stats(kBeta).collected_seq, 0);
  restart(beta, {});
  connect();
  EXPECT_THAT(inbox(), ElementsAre("a", "b"));
}

TEST_F(OldDisk, ALongRefillCostsALaterWipedSenderNoName) {
  deliver_and_collect({"pay"});
  const SimulatedDisk::Image early = backup(beta);
  deliver_and_collect(numbered("later", 500));
  restart(beta, early);
  connect(10s);
  restart(alpha, {});
  connect();
  EXPECT_THAT(put("pay"), HasReceipt(1));
}

TEST_F(OldDisk, ARefillAtAReceiverWithNoVaultCostsALaterWipedSenderNoName) {
  use({}, {.receipt_retention = 0s});
  deliver_and_collect({"pay"});
  const SimulatedDisk::Image early = backup(beta);
  deliver_and_collect(numbered("later", 500));
  restart(beta, early);
  connect(10s);
  restart(alpha, {});
  connect();
  EXPECT_THAT(put("pay"), HasReceipt(1));
}

TEST_F(OldDisk, ALongRefillKeepsTheOldBatchesWhereverItIsCutShort) {
  deliver_and_collect({"old"});
  const SimulatedDisk::Image early = backup(beta);
  deliver_and_collect(numbered("later", 1000));
  ASSERT_THAT(put_sized("empty", 0), HasReceipt(1002));
  put_all({"unread"});
  bool was_cut_part_way = false;
  for (Duration cut_after = 50ms; cut_after < 10s; cut_after = cut_after * 3 / 2) {
    restart(beta, early);
    connect(cut_after);
    restart(beta);
    const uint64_t reached = beta->inbox_stats(kAlpha).last_seq;
    was_cut_part_way |= reached > 1 && reached < 1001;
    connect(20s);
    const std::vector<custody::BatchInfo> page = beta->list(kAlpha, 0).value();
    std::vector<uint64_t> listed;
    listed.reserve(page.size());
    for (const custody::BatchInfo& batch : page) listed.push_back(batch.seq);
    EXPECT_THAT(listed, ElementsAre(1, 1002, 1003));
    EXPECT_EQ(value_of(get(1)).bytes, content("old"));
    EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 1001);
    EXPECT_EQ(beta->disk_stats().inbox_names.used, 1003);
    EXPECT_TRUE(custody::verify(beta->proof(kAlpha, 500).value(), *map));
  }
  EXPECT_TRUE(was_cut_part_way);
}

TEST_F(OldDisk, AForkStopsRetentionAtBothBanksAcrossRestarts) {
  use({.retention = 1min, .name_retention = 2min}, {.retention = 1min, .name_retention = 2min});
  make_fork_of_collected_batches();
  time.run_for(5min);
  restart(alpha);
  restart(beta);
  time.run_for(5min);
  connect();
  EXPECT_THAT(resendable(), ElementsAre("b", "c"));
  EXPECT_THAT(inbox(), ElementsAre("x"));

  ASSERT_TRUE(resolve({}));
  time.run_for(5min);
  EXPECT_THAT(inbox(), IsEmpty());
}

TEST_F(OldDisk, AForkedSessionDoesNotAgeWhileTheMapLeavesItOut) {
  use({.retention = 1min, .name_retention = 2min}, {.retention = 1min, .name_retention = 2min});
  make_fork_of_collected_batches();
  channel.reset();
  set_sessions({});
  time.run_for(5min);
  restart(alpha);
  restart(beta);
  time.run_for(5min);
  set_sessions({{.from = kAlpha, .to = kBeta}});
  connect();
  EXPECT_THAT(inbox(), ElementsAre("x"));
  ASSERT_TRUE(resolve({"b", "c"}));
  EXPECT_THAT(receipt("c"), HasReceipt(3));
  EXPECT_THAT(inbox(), ElementsAre("x", "b", "c"));

  ASSERT_TRUE(collect(3));
  time.run_for(15s);
  channel.reset();
  set_sessions({});
  time.run_for(5min);
  EXPECT_EQ(alpha->outbox_stats(kBeta).stored_bytes + beta->inbox_stats(kAlpha).stored_bytes, 0);
}

TEST_F(OldDisk, ANameThatWasUsedAgainIsNotAnsweredForFromAnOldDisk) {
  use({.retention = 1s, .name_retention = 5s}, {});
  put_all({"weekly"});
  const SimulatedDisk::Image early_sender = backup(alpha);
  const SimulatedDisk::Image early_receiver = backup(beta);
  deliver_and_collect({"other"});
  ASSERT_THAT(put_sized("weekly", 50), HasReceipt(3));

  restart(alpha, early_sender);
  EXPECT_THAT(receipt("weekly", 0s), IsRefused(Code::kCatchingUp));
  EXPECT_THAT(put_sized("weekly", 50, 0s), IsRefused(Code::kCatchingUp));
  connect();
  EXPECT_THAT(receipt("weekly", 0s), HasReceipt(3));
  restart(beta, early_receiver);
  EXPECT_THAT(beta->find_received(kAlpha, "weekly"), IsRefused(Code::kCatchingUp));
}

TEST_F(OldDisk, AReusedNameIsNotAnsweredForWhileOldBatchesWaitToBeCollected) {
  use(kBrief, {});
  put_all({"weekly"});
  const SimulatedDisk::Image early = backup(beta);
  deliver_and_collect({"other", "last"});
  ASSERT_THAT(put_sized("weekly", 50), HasReceipt(4));
  restart(beta, early);
  connect();
  EXPECT_THAT(beta->find_received(kAlpha, "weekly"), IsRefused(Code::kForked));
  ASSERT_TRUE(collect(1));
  time.run_for(1min);
  EXPECT_EQ(beta->find_received(kAlpha, "weekly").value().seq, 4);
}

TEST_F(OldDisk, AReusedNameIsNotAnsweredForFromAReadOnlyDisk) {
  use({.retention = 1s, .name_retention = 5s}, {});
  put_all({"weekly", "once"});
  const SimulatedDisk::Image early_sender = backup(alpha);
  const SimulatedDisk::Image early_receiver = backup(beta);
  deliver_and_collect({"other"});
  ASSERT_THAT(put_sized("weekly", 50), HasReceipt(4));
  const SimulatedDisk::Image newest_sender = backup(alpha);

  const auto start_read_only = [&](Bank& bank, const SimulatedDisk::Image& image) {
    bank.disk.restore(image);
    bank.disk.set_read_only(true);
    restart(bank);
  };
  start_read_only(alpha, early_sender);
  EXPECT_THAT(receipt("weekly", 0s), IsRefused(Code::kDiskFailed));
  connect();
  EXPECT_THAT(receipt("weekly", 0s), IsRefused(Code::kDiskFailed));
  start_read_only(alpha, newest_sender);
  connect();
  EXPECT_THAT(receipt("weekly", 0s), HasReceipt(4));
  start_read_only(beta, early_receiver);
  EXPECT_THAT(beta->find_received(kAlpha, "weekly"), IsRefused(Code::kDiskFailed));
  EXPECT_THAT(inbox(), ElementsAre("weekly", "once"));
}

TEST_F(OldDisk, ARepeatThatWaitsNeverGetsTheReceiptOfOtherBytes) {
  use({.retention = 1s, .name_retention = 5s}, {});
  channel.reset();
  ASSERT_THAT(put("weekly", 0s), IsNotYet());
  const SimulatedDisk::Image early = backup(alpha);
  connect();
  deliver_and_collect({"other"});
  ASSERT_THAT(put_sized("weekly", 50), HasReceipt(3));

  restart(alpha, early);
  std::optional<Answer> answer;
  start_put({.id = "weekly"}, content("weekly"), 60s, [&](const Answer& given) { answer = given; });
  time.run_for(1s);
  connect();
  EXPECT_THAT(answer, ::testing::Optional(IsRefused(Code::kCatchingUp)));
  EXPECT_THAT(put("weekly"), IsRefused(Code::kIdConflict));
}

TEST_F(OldDisk, ANameThatIsTwiceInDoubtIsResentOnlyWithItsBytes) {
  use(kBrief, {});
  deliver_and_collect({"weekly", "other"});
  ASSERT_THAT(put_sized("weekly", 50), HasReceipt(3));
  alpha.options = {};
  restart(alpha, {});
  connect();
  const SimulatedDisk::Image with_both = backup(alpha);
  restart(alpha, {});
  restart(beta, {});
  connect();
  put_all({"unread"});
  restart(alpha, with_both);
  connect();
  ASSERT_TRUE(resolve({"weekly"}));
  EXPECT_THAT(receipt("weekly"), HasReceipt(2));
  EXPECT_THAT(inbox(), ElementsAre("unread", "weekly"));
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 0);
}

TEST_F(OldDisk, ACollectionAheadOfARefillNeverCountsForTheBatchesOfAnotherDisk) {
  ASSERT_THAT(put_sized("a", 300'000), HasReceipt(1));
  channel.reset();
  for (const char* id : {"x", "y"}) ASSERT_THAT(put(id, 0s), IsNotYet());
  const SimulatedDisk::Image stranded = backup(alpha);
  restart(alpha, {});
  connect();
  for (const char* id : {"b", "c"}) ASSERT_TRUE(put_sized(id, 300'000));
  beta.options.inbox_bytes = 400'000;
  restart(beta, {});
  connect();
  ASSERT_EQ(beta->inbox_stats(kAlpha).last_seq, 1);
  channel.reset();
  ASSERT_TRUE(collect(3));

  restart(beta);
  restart(alpha, stranded);
  connect();
  EXPECT_THAT(receipt("y"), HasReceipt(3));
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 1);
}

TEST_F(OldDisk, ARefilledReceiverHasTheReceiptsThatItGave) {
  // The larger refill is archived as it comes.
  for (const size_t days : {5, 80}) {
    restart(alpha, {});
    restart(beta, {});
    connect();
    std::vector<std::string> receipts;
    for (const std::string& id : numbered("day", days)) {
      receipts.push_back(custody::to_json(value_of(put(id))));
      time.run_for(2s);
    }
    ASSERT_TRUE(collect(days - 2));
    time.run_for(5s);
    restart(beta, {});
    connect(10s);
    restart(beta);
    for (uint64_t seq = 1; seq <= days; ++seq)
      ASSERT_EQ(custody::to_json(beta->proof(kAlpha, seq).value()), receipts[seq - 1]);
  }
}

TEST_F(OldDisk, WhatASenderLearnsIsNotCountedAsPayloadAgain) {
  put_all({"a", "b"});
  restart(alpha, {});
  connect();
  put_all({"c"});
  EXPECT_EQ(alpha->outbox_stats(kBeta).receipted_bytes, content("c").size());
}

TEST_F(OldDisk, ADisplacedGatewayTakesNoCollection) {
  put_all({"a"});
  beta->displace();
  EXPECT_THAT(collect(1), IsRefused(Code::kCatchingUp));
}

TEST_F(OldDisk, ARefillThatAnOldMapRefusesGoesOnUnderTheNewOne) {
  use(kBrief, kBrief);
  deliver_and_collect({"a"});
  const SimulatedDisk::Image early = backup(beta);
  const std::shared_ptr<network::Map> old_map = map;
  replace_key(beta);
  deliver_and_collect({"b", "c", "d"});
  put_all({"unread"});

  const std::shared_ptr<network::Map> new_map = std::exchange(map, old_map);
  beta.key_generation = 0;
  restart(beta, early);
  connect();
  ASSERT_TRUE(channel->aborted) << "the transport then opens another";
  beta->set_map(new_map, {kBeta, {key_of(kBeta, 1)}});
  connect();
  EXPECT_THAT(inbox(), ElementsAre("unread"));
}

TEST_F(OldDisk, ARestoredReceiverKeepsCollectedBatchesForItsOwnRetention) {
  use(kBrief, {});
  deliver_and_collect({"a"});
  const SimulatedDisk::Image early = backup(beta);
  deliver_and_collect({"b", "c", "d"});
  restart(beta, early);
  ASSERT_TRUE(get(1));
  connect();
  EXPECT_TRUE(get(1)) << "a checkpoint dropped it";
}

TEST_F(OldDisk, ARestoredSenderKeepsItsNamesThoughItsPeerHasNoVault) {
  use({}, kBriefWithNoVault);
  deliver_and_collect({"a"});
  const SimulatedDisk::Image early = backup(alpha);
  deliver_and_collect({"b", "c", "d"});
  restart(beta);
  time.run_for(10s);
  restart(alpha, early);
  connect();
  EXPECT_THAT(put("a"), HasReceipt(1));
  EXPECT_THAT(put("b"), HasReceipt(2));
}

TEST_F(OldDisk, AnInboxThatIsFullOfTheNamesKeptForThatSaysSo) {
  use({}, {.receipt_retention = 0s, .max_names = 10});
  for (const std::string& id : numbered("a", 12)) {
    if (put(id, 2s).value()) deliver_and_collect({});
  }
  const custody::InboxStats stats = beta->inbox_stats(kAlpha);
  ASSERT_TRUE(stats.full);
  ASSERT_EQ(stats.collected_seq, stats.last_seq);
  EXPECT_THAT(stats.problem, HasSubstr("batches.max_names"));
}

TEST_F(OldDisk, ASenderWithUncollectedBatchesGoesOnThoughItsPeerHasNoVault) {
  use(kBrief, kBriefWithNoVault);
  put_all({"a"});
  const SimulatedDisk::Image early = backup(alpha);
  deliver_and_collect({"b", "c", "d"});
  restart(alpha, early);
  connect();
  EXPECT_FALSE(alpha->fork(kBeta));
  EXPECT_THAT(put("e"), HasReceipt(5));
}

TEST_F(OldDisk, ASenderThatWasRestartedAfterItsBackupGoesOnThoughItsPeerHasNoVault) {
  use(kBrief, kBriefWithNoVault);
  put_all({"a"});
  const SimulatedDisk::Image early = backup(alpha);
  restart(alpha);
  connect();
  deliver_and_collect({"b", "c", "d"});
  restart(alpha, early);
  connect();
  known_bug("one disk is sound", [&] { EXPECT_FALSE(alpha->fork(kBeta)) << "forked, though one disk is sound"; });
}

TEST_F(OldDisk, InThatForkItGivesNoReceiptForAnIdThatMayHaveBeenUsedSince) {
  use(kBrief, kBriefWithNoVault);
  put_all({"a"});
  const SimulatedDisk::Image early = backup(alpha);
  restart(alpha);
  connect();
  deliver_and_collect({"b", "c", "d"});
  ASSERT_THAT(put({.id = "a"}, content("other")), HasReceipt(5));
  restart(alpha, early);
  connect();
  ASSERT_TRUE(alpha->fork(kBeta));
  EXPECT_THAT(receipt("a", 0s), IsRefused(Code::kForked));
}

TEST_F(OldDisk, AForkedSenderGivesNoReceiptForAReusedIdThoughItsPendingBatchesOutnumberThePeers) {
  use(kBrief, kBriefWithNoVault);
  put_all({"a"});
  channel.reset();
  for (const std::string& id : numbered("pending", 6)) ASSERT_THAT(put(id, 0s), IsNotYet());
  const SimulatedDisk::Image early = backup(alpha);
  restart(alpha, {});
  connect();
  deliver_and_collect({"b", "c", "d"});
  ASSERT_THAT(put({.id = "a"}, content("other")), HasReceipt(5));
  restart(alpha, early);
  connect();
  EXPECT_THAT(receipt("a", 0s), IsRefused(Code::kForked));
}

TEST_F(OldDisk, AWipedSenderLearnsNoNameThatItHadForgotten) {
  use({.retention = 1s, .name_retention = 30s}, kBrief);
  deliver_and_collect({"rent"});
  for (const std::string& id : numbered("other", 10)) deliver_and_collect({id});
  ASSERT_FALSE(alpha->knows(kBeta, "rent"));
  restart(alpha, {});
  connect();
  EXPECT_THAT(put("rent"), HasReceipt(12));
  EXPECT_THAT(put("other8"), HasReceipt(9));
}

TEST_F(OldDisk, AWipedSenderNeverLearnsAForgottenNameThatItsPeerKeepsForLonger) {
  use({.retention = 1s, .name_retention = 30s}, {});
  deliver_and_collect(numbered("old", 2000));
  time.run_for(1min);
  deliver_and_collect({"recent", "last"});
  restart(alpha, {});
  connect(0s);
  while (alpha->outbox_stats(kBeta).catching_up) {
    ASSERT_FALSE(alpha->knows(kBeta, "old2000"));
    time.run_for(1ms);
  }
  EXPECT_EQ(alpha->outbox_stats(kBeta).forgotten_seq, 2000);
  EXPECT_THAT(put("old2000"), HasReceipt(2003));
  EXPECT_THAT(put("recent"), HasReceipt(2001));
}

TEST_F(OldDisk, AWipeDoesNotStartANamesRetentionAgain) {
  use({.retention = 1s, .name_retention = 1min}, {.retention = 1s, .name_retention = 1min});
  deliver_and_collect({"rent", "last"});
  time.run_for(30s);
  restart(alpha, {});
  connect(5s);
  restart(alpha);
  connect();
  EXPECT_THAT(put("rent"), HasReceipt(1));
  time.run_for(20s);
  EXPECT_THAT(put("rent"), HasReceipt(3));
}

TEST_F(OldDisk, ARefilledBurstKeepsItsTimesThoughItsNamesAreArchivedMeanwhile) {
  channel->loses_statuses = true;
  for (const std::string& id : numbered("a", 8)) ASSERT_THAT(put_sized(id, 700'000, 2s), IsNotYet());
  connect();
  const custody::SigningTime stored_at = value_of(receipt("a1")).stored.time;
  time.run_for(1h);
  restart(beta, {});
  connect(0s);
  channel->window_bytes = 20'000;
  time.run_for(1min);
  for (uint64_t seq = 1; seq <= 8; ++seq)
    EXPECT_TRUE(beta->proof(kAlpha, seq).value().stored.time <= stored_at) << "signed anew";
}

TEST_F(OldDisk, ARefilledBurstOfUncollectedBatchesKeepsItsTimes) {
  channel->loses_statuses = true;
  for (const char* id : {"a", "b", "c"}) ASSERT_THAT(put_sized(id, 700'000, 2s), IsNotYet());
  connect();
  const custody::SigningTime stored_at = value_of(receipt("a")).stored.time;
  time.run_for(1h);
  beta.recent_names = 100;
  restart(beta, {});
  connect();
  for (int starts = 0; starts < 3; ++starts) {
    for (const uint64_t seq : {1, 2, 3}) {
      const custody::Receipt proof = beta->proof(kAlpha, seq).value();
      EXPECT_TRUE(proof.stored.time <= stored_at && custody::verify(proof, *map)) << seq;
    }
    restart(beta);
  }
}

TEST_F(OldDisk, WhatALaterRunDeliveredIsNotCountedAsPayloadAgain) {
  channel->loses_statuses = true;
  ASSERT_THAT(put("unheard", 2s), IsNotYet());
  channel.reset();
  ASSERT_THAT(put("unsent", 0s), IsNotYet());
  const SimulatedDisk::Image early = backup(alpha);
  restart(alpha);
  restart(alpha);
  connect();
  EXPECT_EQ(alpha->outbox_stats(kBeta).receipted_bytes, 2 * content("").size());
  restart(alpha, early);
  connect();
  EXPECT_THAT(receipt("unsent"), HasReceipt(2));
  EXPECT_EQ(alpha->outbox_stats(kBeta).receipted_bytes, 0);
}

TEST_F(OldDisk, ABatchThatWasPendingInABackupTakesTheSamePlaceInTheTally) {
  ASSERT_THAT(put_sized("before", 30), HasReceipt(1));
  channel.reset();
  ASSERT_THAT(put("a", 0s), IsNotYet());
  const SimulatedDisk::Image early = backup(alpha);
  connect();
  const custody::Tally counted = alpha->outbox_stats(kBeta).tally;
  ASSERT_EQ(counted, (custody::Tally{counted.epoch, 30, 130}));
  restart(alpha, early);
  restart(alpha);
  connect();
  ASSERT_THAT(put_sized("after", 7), HasReceipt(3));
  const custody::OutboxStats stats = alpha->outbox_stats(kBeta);
  EXPECT_EQ(stats.receipted_bytes, 107);
  EXPECT_EQ(stats.inherited, counted);
  EXPECT_NE(stats.tally.epoch, counted.epoch);
  EXPECT_EQ(stats.tally.to, 7);
}

/// As when a member closes its store to hand it over.
TEST_F(OldDisk, ABatchWhoseReceiptWasCountedAndNotYetSyncedKeepsItsPlaceInTheTally) {
  ASSERT_THAT(put("a", 0s), IsNotYet());
  ASSERT_TRUE(time.run_until([&] { return alpha->outbox_stats(kBeta).receipted_bytes > 0; }, 1min));
  const custody::Tally counted = alpha->outbox_stats(kBeta).tally;
  restart(alpha);
  connect();
  EXPECT_EQ(alpha->outbox_stats(kBeta).inherited, counted);
}

}  // namespace
}  // namespace relaymesh::testing
