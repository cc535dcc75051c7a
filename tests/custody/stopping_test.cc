#include <boost/json.hpp>

#include "custody/exporting.h"
#include "custody/inbox/collector_lease.h"
#include "custody/two_banks.h"
#include "store/segments.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using custody::Fate;
using custody::Receipt;
using ::testing::HasSubstr;
using enum custody::Refusal::Code;

class StoppableChannel : public TwoBanks {
 public:
  explicit StoppableChannel(uint64_t seed = 1) : TwoBanks(seed) {
    set_sessions({{.from = kAlpha, .to = kBeta, .channels = {"pay"}, .stoppable = {"pay"}}});
    in_channel = "pay";
    connect();
  }

  const ChannelId to_beta{kBeta, "pay"};
  const ChannelId from_alpha{kAlpha, "pay"};

  Answer put_expiring(const std::string& id, Duration life, Duration wait = 0s) {
    return put({.id = id, .expires_at = custody::signing_time(time.wall_time() + life)}, content(id), wait);
  }
  Answer withdraw(const std::string& id, Duration wait = 60s) {
    return await<std::optional<Receipt>>([&](auto reply) { alpha->withdraw(to_beta, id, wait, reply); });
  }

  /// What a document proves after a round trip through JSON. Only a stored batch's may pass for a receipt.
  Fate proved_by(const Receipt& given) {
    const Receipt parsed = custody::parse_receipt(custody::to_json(given)).value();
    const Status genuine = custody::verify_fate(parsed, *map);
    EXPECT_TRUE(genuine) << given.id << ": " << genuine.error().message;
    EXPECT_EQ(custody::verify(parsed, *map).has_value(), parsed.fate() == Fate::kStored) << given.id;
    return parsed.fate();
  }

  /// The one on which both banks and the reader agree.
  Fate fate_of(const std::string& id) {
    const Receipt senders = value_of(receipt(id));
    const Fate fate = proved_by(senders);
    EXPECT_EQ(proved_by(beta->proof(from_alpha, senders.seq).value()), fate) << id;
    EXPECT_EQ(alpha->find_sent(to_beta, id).value().batch.fate, fate) << id;
    const auto read = get(senders.seq);
    EXPECT_EQ(!read && read.error().code == kStopped, is_stopped(fate)) << id;
    return fate;
  }
};

class Stopping : public ::testing::Test, public StoppableChannel {};

TEST_F(Stopping, NoPaymentThatExpiresWhileThePeerIsDownCanBeRead) {
  EXPECT_THAT(put_expiring("in time", 5s, 60s), HasReceipt(1));
  kill(beta);
  const std::vector<std::string> ids = numbered("late-", 50);
  for (const std::string& id : ids) {
    ASSERT_THAT(put_expiring(id, 5s), IsNotYet());
    time.run_for(500ms);
  }
  ASSERT_THAT(put("lasting", 0s), IsNotYet());
  time.run_for(5s);
  ASSERT_TRUE(start(beta));
  connect();
  for (const std::string& id : ids) EXPECT_EQ(fate_of(id), Fate::kVoid);
  EXPECT_EQ(fate_of("in time"), Fate::kStored);
  EXPECT_EQ(fate_of("lasting"), Fate::kStored);
  EXPECT_EQ(proved_by(value_of(put(ids[0]))), Fate::kVoid);
  EXPECT_EQ(beta->list(from_alpha, 0).value().size(), 52);
  EXPECT_EQ(beta->inbox_stats(from_alpha).stored_bytes, 200);
  EXPECT_EQ(alpha->outbox_stats(to_beta).receipted_bytes, 200);
}

TEST_F(Stopping, TheReceiverVoidsABatchThatExpiresOnItsWay) {
  EXPECT_THAT(put_expiring("late", FakeChannel::kDelay, 60s), HasReceipt(1));
  EXPECT_GT(channel->stream_bytes, content("late").size());
  EXPECT_EQ(fate_of("late"), Fate::kVoid);
}

TEST_F(Stopping, AWishOutlastsARestartAndComesTooLateOnceTheBatchIsStored) {
  EXPECT_THAT(put("stored"), HasReceipt(1));
  EXPECT_EQ(proved_by(value_of(withdraw("stored"))), Fate::kStored);
  channel.reset();
  ASSERT_THAT(put("wrong", 0s), IsNotYet());
  ASSERT_THAT(withdraw("wrong", 0s), IsNotYet());
  EXPECT_EQ(alpha->find_sent(to_beta, "wrong").value().batch.fate, Fate::kWithdrawn);
  alpha.disk.lose_power();
  restart(alpha);
  connect();
  // A sender that starts cannot tell which of its batches had left.
  EXPECT_EQ(fate_of("wrong"), Fate::kInDoubt);
}

TEST_F(Stopping, ALargeBatchIsWithdrawnOnItsWay) {
  ASSERT_THAT(put_sized("large", 20'000'000, 0s), IsNotYet());
  ASSERT_THAT(put("next", 0s), IsNotYet());
  time.run_for(1s);
  ASSERT_GT(alpha->outbox_stats(to_beta).sending_bytes, 0);
  EXPECT_EQ(proved_by(value_of(withdraw("large"))), Fate::kVoid);
  EXPECT_LT(channel->stream_bytes, 15'000'000);
  EXPECT_EQ(fate_of("next"), Fate::kStored);
  EXPECT_EQ(beta->inbox_stats(from_alpha).stored_bytes, 100);
}

TEST_F(Stopping, ALargeBatchThatExpiresOnItsWayIsNotSentToItsEnd) {
  const auto expiry = custody::signing_time(time.wall_time() + 1s);
  ASSERT_THAT(put({.id = "large", .expires_at = expiry}, content("large", 40'000'000), 0s), IsNotYet());
  ASSERT_THAT(put("next", 0s), IsNotYet());
  EXPECT_EQ(fate_of("large"), Fate::kVoid);
  EXPECT_EQ(fate_of("next"), Fate::kStored);
  EXPECT_LT(alpha->outbox_stats(to_beta).streamed_bytes, 20'000'000);
  EXPECT_EQ(alpha->outbox_stats(to_beta).stopped_batches, 1);
}

TEST_F(Stopping, AReceiptIsDatedBeforeItsExpiryThoughStatusesWereLost) {
  EXPECT_THAT(put("first"), HasReceipt(1));
  channel->loses_statuses = true;
  const std::vector<std::string> ids = numbered("payment-", 10);
  for (const std::string& id : ids) {
    ASSERT_THAT(put_expiring(id, 300ms), IsNotYet());
    time.run_for(200ms);
  }
  channel->loses_statuses = false;
  EXPECT_THAT(put("last"), HasReceipt(12));
  for (const std::string& id : ids) {
    const Receipt given = value_of(receipt(id));
    EXPECT_EQ(proved_by(given), Fate::kStored);
    EXPECT_LT(given.stored.time, given.details.expires_at()) << id;
  }
}

TEST_F(Stopping, ARefilledReceiptIsDatedBeforeItsExpiry) {
  for (const std::string& id : numbered("payment-", 10)) {
    ASSERT_EQ(value_of(put_expiring(id, 300ms, 60s)).fate(), Fate::kStored);
    time.run_for(100ms);
  }
  ASSERT_TRUE(collect(10));
  time.run_for(15s);
  restart(beta, {});
  connect();
  time.run_for(15s);
  for (uint64_t seq = 1; seq <= 10; ++seq) {
    const Receipt given = beta->proof(from_alpha, seq).value();
    EXPECT_LT(given.stored.time, given.details.expires_at()) << seq;
  }
}

TEST_F(Stopping, ARefilledSendersReceiptIsDatedBeforeItsExpiryAtTheEndOfAPage) {
  // Few such names fit in one answer.
  const custody::Properties properties{{"text", std::string(4000, 'x')}};
  const std::vector<std::string> ids = numbered("payment-", 60);
  for (const std::string& id : ids) {
    const auto expiry = custody::signing_time(time.wall_time() + 300ms);
    ASSERT_EQ(value_of(put({.id = id, .properties = properties, .expires_at = expiry}, content(id))).fate(),
              Fate::kStored);
    time.run_for(60ms);
  }
  restart(alpha, {});
  connect(15s);
  for (const std::string& id : ids) {
    const Receipt given = value_of(receipt(id));
    EXPECT_LE(given.stored.time, given.details.expires_at()) << id;
  }
}

TEST_F(Stopping, AMemberRefusesARepeatThatAddsAnExpiryThoughAnotherIsUnheard) {
  alpha.options.label_format = [] { return custody::kDatedLabels; };
  alpha.options.is_member = true;
  restart(alpha);
  connect();
  ASSERT_THAT(put("payment"), HasReceipt(1));
  EXPECT_THAT(put_expiring("payment", 1s), IsRefused(kIdConflict));
}

TEST_F(Stopping, TheNextOwnerRefusesARepeatThatAddsAnExpiryThoughAMemberIsUnheard) {
  alpha.options.label_format = [] { return custody::kDatedLabels; };
  alpha.options.is_member = true;
  for (const char* id : {"payment", "later"}) {
    restart(alpha);
    connect();
    put_all({id});
  }
  const Answer repeat = put_expiring("payment", 1s);
  known_bug("it was taken", [&] { EXPECT_THAT(repeat, IsRefused(kIdConflict)) << "it was taken"; });
}

TEST_F(Stopping, IsRefusedInAChannelThatTheMapDoesNotMark) {
  in_channel = "";
  EXPECT_THAT(put_expiring("a", 1h), IsRefused(kInvalid));
  EXPECT_THAT(put("a"), HasReceipt(1));
  EXPECT_THAT(await<std::optional<Receipt>>([&](auto reply) { alpha->withdraw(kBeta, "a", 0s, reply); }),
              IsRefused(kInvalid));
}

TEST_F(Stopping, IsRefusedUntilThePeerIsUpgraded) {
  beta.options.label_format = [] { return custody::kDatedLabels; };
  restart(beta);
  connect();
  EXPECT_THAT(put_expiring("a", 1h), IsRefused(kInvalid));
  EXPECT_THAT(put("a"), HasReceipt(1));
  EXPECT_THAT(withdraw("a"), IsRefused(kInvalid));
}

TEST_F(Stopping, ABatchAfterAStoppedOneIsRefusedOrStoppedToo) {
  ASSERT_THAT(put_expiring("first", FakeChannel::kDelay), IsNotYet());
  ASSERT_THAT(put({.id = "second", .after = "first"}, content("second"), 0s), IsNotYet());
  ASSERT_THAT(put({.id = "third", .after = "second"}, content("third"), 0s), IsNotYet());
  ASSERT_THAT(put({.id = "free", .after = "third", .follows_any_fate = true}, content("free"), 0s), IsNotYet());
  for (const char* id : {"first", "second", "third"}) EXPECT_EQ(fate_of(id), Fate::kVoid);
  EXPECT_EQ(fate_of("free"), Fate::kStored);
  EXPECT_THAT(put({.id = "later", .after = "first"}, content("later")), IsRefused(kPredecessorStopped));
  EXPECT_THAT(put({.id = "later", .after = "free"}, content("later")), HasReceipt(5));
}

TEST_F(Stopping, AWithdrawnBatchThatAResolutionLeavesOutStillStopsItsRepeatAndItsSuccessor) {
  kill(beta);
  ASSERT_THAT(put_sized("damaged", 5000, 0s), IsNotYet());
  ASSERT_THAT(put("debit", 0s), IsNotYet());
  ASSERT_THAT(put({.id = "credit", .after = "debit"}, content("credit"), 0s), IsNotYet());
  ASSERT_THAT(withdraw("debit", 0s), IsNotYet());
  time.run_for(10s);
  restart(alpha);
  restart(alpha);
  alpha.disk.flip_a_bit(store::segment_name(1), 100);
  restart(beta);
  for (int round = 0; round < 3 && !alpha->fork(to_beta); ++round) connect();
  ASSERT_TRUE(resolve({"credit"}));
  // The receiver has started, so it shows an outcome only after the sender has it.
  time.run_for(1s);
  EXPECT_NE(fate_of("credit"), Fate::kStored);
  EXPECT_NE(value_of(put("debit")).fate(), Fate::kStored);
}

TEST_F(Stopping, AResolutionKeepsWhatIsWithdrawnOrExpiresDuringTheForkThoughItsBytesAreDamaged) {
  kill(beta);
  ASSERT_THAT(put_sized("debit", 5000, 0s), IsNotYet());
  ASSERT_THAT(put({.id = "fee", .after = "debit"}, content("fee"), 0s), IsNotYet());
  ASSERT_THAT(put({.id = "credit", .after = "fee"}, content("credit"), 0s), IsNotYet());
  ASSERT_THAT(put_expiring("cover", 5s), IsNotYet());
  ASSERT_THAT(put({.id = "payment", .after = "cover"}, content("payment"), 0s), IsNotYet());
  ASSERT_THAT(put("free", 0s), IsNotYet());
  time.run_for(10s);
  restart(alpha);
  restart(alpha);
  alpha.disk.flip_a_bit(store::segment_name(1), 100);
  restart(beta);
  for (int round = 0; round < 3 && !alpha->fork(to_beta); ++round) connect();
  ASSERT_TRUE(alpha->fork(to_beta));
  std::ignore = withdraw("debit", 0s);
  ASSERT_TRUE(resolve({"credit", "payment", "free"}));
  EXPECT_EQ(value_of(receipt("free")).fate(), Fate::kStored);
  for (const char* id : {"debit", "fee", "credit", "cover", "payment"})
    EXPECT_EQ(value_of(receipt(id)).fate(), Fate::kInDoubt) << id;
}

TEST_F(Stopping, AfterALostDiskABatchThatMayHaveBeenReadIsInDoubt) {
  ASSERT_THAT(put_expiring("receipted", 5s, 60s), HasReceipt(1));
  channel->loses_statuses = channel->loses_questions = true;
  ASSERT_THAT(put_expiring("read", 5s), IsNotYet());
  ASSERT_EQ(value_of(get(2, 1s)).info.id, "read");
  kill(beta);
  ASSERT_THAT(put_expiring("unsent", 5s), IsNotYet());
  time.run_for(30s);
  restart(beta, {});
  connect();
  EXPECT_EQ(fate_of("receipted"), Fate::kStored);
  EXPECT_EQ(fate_of("read"), Fate::kInDoubt);
  EXPECT_EQ(fate_of("unsent"), Fate::kVoid);
}

TEST_F(Stopping, ARepeatThatSaysItWasSentBeforePutsAPendingBatchInDoubt) {
  channel.reset();
  for (const char* id : {"resent", "new"}) ASSERT_THAT(put_expiring(id, 1s), IsNotYet());
  ASSERT_THAT(put({.id = "resent", .was_sent_before = true}, content("resent"), 0s), IsNotYet());
  time.run_for(2s);
  connect();
  EXPECT_EQ(fate_of("resent"), Fate::kInDoubt);
  EXPECT_EQ(fate_of("new"), Fate::kVoid);
}

TEST_F(Stopping, SentBeforeCountsForAnEarlierBatchThatIsSignedAndOnItsWay) {
  ASSERT_THAT(put_expiring("earlier", FakeChannel::kDelay), IsNotYet());
  ASSERT_TRUE(time.run_until([&] { return channel->stream_bytes > content("earlier").size(); }, 1s));
  ASSERT_THAT(put({.id = "later", .was_sent_before = true}, content("later")), HasReceipt(2));
  const Fate fate = fate_of("earlier");
  ASSERT_TRUE(is_stopped(fate));
  known_bug("it is void", [&] { EXPECT_EQ(fate, Fate::kInDoubt) << "it is void"; });
}

TEST_F(Stopping, ABackupWithADecisionThatTheSenderNeverHeardIsPutRight) {
  channel->loses_statuses = channel->loses_questions = true;
  for (const char* id : {"stored", "void", "lasting"})
    put_expiring(id, id[0] == 's' ? 5s : id[0] == 'v' ? 0s : 1h).value();
  ASSERT_EQ(value_of(get(3, 1s)).info.id, "lasting");
  const SimulatedDisk::Image unheard = beta.disk.snapshot();
  kill(beta);
  time.run_for(30s);
  for (const SimulatedDisk::Image& image : {SimulatedDisk::Image{}, unheard}) {
    restart(beta, image);
    connect();
    connect();
    EXPECT_EQ(fate_of("stored"), Fate::kInDoubt);
    EXPECT_EQ(fate_of("void"), Fate::kInDoubt);
    EXPECT_EQ(fate_of("lasting"), Fate::kStored);
  }
  restart(beta);
  connect();
  EXPECT_THAT(put("next"), HasReceipt(4));
  EXPECT_EQ(fate_of("stored"), Fate::kInDoubt);
}

/// Batch 2 is decided on a disk that the sender never hears, and decided otherwise on the next.
class UnheardOutcome : public Stopping {
 protected:
  UnheardOutcome() {
    put_all({"agreed"});
    time.run_for(1s);
  }

  SimulatedDisk::Image deliver_unheard(uint64_t through) {
    connect(0s);
    channel->loses_statuses = true;
    EXPECT_TRUE(time.run_until([&] { return beta->inbox_stats(from_alpha).last_seq == through; }, 1s));
    channel.reset();
    time.run_for(1s);
    return beta.disk.snapshot();
  }
  SimulatedDisk::Image store_and_then_stop() {
    channel.reset();
    put_expiring("pay", 5s).value();
    SimulatedDisk::Image unheard = deliver_unheard(2);
    restart(beta, {});
    time.run_for(10s);
    connect();
    EXPECT_EQ(fate_of("pay"), Fate::kInDoubt);
    return unheard;
  }
  /// A sender that forgets its withdrawal stands for a receiver's clock that was fast.
  SimulatedDisk::Image stop_and_then_store() {
    channel.reset();
    for (const char* id : {"pay", "next"}) put(id, 0s).value();
    const SimulatedDisk::Image pending = alpha.disk.snapshot();
    withdraw("pay", 0s).value();
    SimulatedDisk::Image unheard = deliver_unheard(3);
    restart(alpha, pending);
    restart(beta, {});
    connect();
    EXPECT_EQ(fate_of("pay"), Fate::kStored);
    return unheard;
  }

  void expect_withheld() {
    EXPECT_EQ(value_of(get(1)).info.id, "agreed");
    EXPECT_THAT(get(2), IsRefused(kCatchingUp));
    EXPECT_THAT(beta->proof(from_alpha, 2), IsRefused(kCatchingUp));
    EXPECT_THAT(beta->find_received(from_alpha, "pay"), IsRefused(kCatchingUp));
    EXPECT_EQ(beta->list(from_alpha, 0).value().size(), 1);
    EXPECT_THAT(beta->list(from_alpha, 1), IsRefused(kCatchingUp));
    EXPECT_THAT(collect(2), IsRefused(kCatchingUp));
    const auto page =
        await<custody::ReceiptPage>([&](auto reply) { beta->all_receipts(from_alpha, false, {}, {}, reply); });
    EXPECT_EQ(page.value().receipts.size(), 1);
  }
  /// It looks after every event, as the sender returns.
  Fate first_shown() {
    connect(0s);
    EXPECT_TRUE(time.run_until([&] { return beta->proof(from_alpha, 2).has_value(); }, 1min));
    return beta->proof(from_alpha, 2).value().fate();
  }
};

TEST_F(UnheardOutcome, OfAPaymentThatWasStoppedIsNeverServed) {
  restart(beta, store_and_then_stop());
  expect_withheld();
  EXPECT_EQ(first_shown(), Fate::kInDoubt);
}

TEST_F(UnheardOutcome, OfAPaymentThatHasAReceiptIsNeverShownAndTheChannelGoesOn) {
  restart(beta, stop_and_then_store());
  expect_withheld();
  EXPECT_EQ(first_shown(), Fate::kStored);
  EXPECT_THAT(put("later"), HasReceipt(4));
  beta.disk.lose_power();
  restart(beta);
  connect();
  EXPECT_THAT(inbox(), ::testing::ElementsAre("agreed", "pay", "next", "later"));
}

TEST_F(UnheardOutcome, IsNotShownByTheDiskThatDecidesAgain) {
  channel.reset();
  put_expiring("pay", 5s).value();
  const SimulatedDisk::Image first = deliver_unheard(2);
  restart(beta, {});
  time.run_for(10s);
  deliver_unheard(2);
  // A reader that stepped over it now would lose a payment that is about to get its receipt.
  EXPECT_THAT(get(2), IsRefused(kCatchingUp));
  restart(beta, first);
  connect();
  EXPECT_EQ(fate_of("pay"), Fate::kStored);
}

TEST_F(UnheardOutcome, ThatTheSenderHasForgottenCanBeCollectedAgainToEndTheFork) {
  alpha.options = {.retention = 1s, .name_retention = 1s};
  restart(alpha);
  connect();
  channel.reset();
  put("pay", 0s).value();
  const SimulatedDisk::Image unheard = deliver_unheard(2);
  connect();
  put_all({"third", "fourth"});
  ASSERT_TRUE(collect(4));
  time.run_for(2min);
  restart(beta, unheard);
  connect();
  ASSERT_EQ(beta->inbox_stats(from_alpha).awaited_seq, 2);
  ASSERT_TRUE(collect(2));
  time.run_for(1min);
  EXPECT_THAT(put("later"), HasReceipt(5));
}

TEST_F(UnheardOutcome, ThatTheSenderHasJustHeardIsWaitedForAndNotRefused) {
  channel.reset();
  put("pay", 0s).value();
  deliver_unheard(2);
  restart(beta);
  connect(0s);
  ASSERT_TRUE(time.run_until([&] { return alpha->outbox_stats(to_beta).receipted_seq == 2; }, 1s));
  const auto proof = await<Receipt>([&](auto reply) {
    beta->prefetch(from_alpha, {.received = true, .after = 1, .count = 1},
                   [&, reply] { reply(beta->proof(from_alpha, 2)); });
  });
  EXPECT_TRUE(proof);
}

TEST_F(UnheardOutcome, IsWithheldByADiskThatMissedTheEndUntilItsStaffHaveComparedReceipts) {
  const SimulatedDisk::Image unheard = stop_and_then_store();
  channel.reset();
  set_sessions({});
  restart(beta, unheard);
  expect_withheld();
  EXPECT_THAT(get(2).error().message, HasSubstr("statement from"));
  ASSERT_TRUE(
      await<std::string>([&](auto reply) { beta->final_statement(from_alpha, custody::Side::kInbox, 3, reply); }));
  restart(beta);
  EXPECT_EQ(value_of(get(3)).info.id, "next");
}

TEST_F(UnheardOutcome, IsShownAfterARestartByTheDiskThatSawItsChannelEnd) {
  channel.reset();
  put("pay", 0s).value();
  deliver_unheard(2);
  set_sessions({});
  time.run_for(2s);
  restart(beta);
  EXPECT_EQ(value_of(get(2)).info.id, "pay");
}

TEST_F(Stopping, ADiskWithNoAgreementAsFrom070HoldsAChannelThatEndedWhileItWasDown) {
  channel->loses_statuses = true;
  put_expiring("pay", 5s).value();
  time.run_for(1s);
  channel.reset();
  ASSERT_EQ(value_of(get(1)).info.id, "pay");
  const SimulatedDisk::Image unheard = beta.disk.snapshot();
  restart(beta, {});
  time.run_for(10s);
  connect();
  ASSERT_EQ(fate_of("pay"), Fate::kInDoubt);
  channel.reset();
  set_sessions({});
  restart(beta, unheard);
  EXPECT_THAT(get(1), IsRefused(kCatchingUp));
  EXPECT_THAT(beta->proof(from_alpha, 1), IsRefused(kCatchingUp));
  ASSERT_TRUE(
      await<std::string>([&](auto reply) { beta->final_statement(from_alpha, custody::Side::kInbox, 1, reply); }));
  EXPECT_EQ(value_of(get(1)).info.id, "pay");
  EXPECT_TRUE(collect(1));
}

TEST_F(UnheardOutcome, IsShownOnTheStaffsWord) {
  channel.reset();
  put("pay", 0s).value();
  deliver_unheard(2);
  restart(beta);
  expect_withheld();
  ASSERT_TRUE(beta->collector_lease(from_alpha).waive_sender());
  EXPECT_EQ(value_of(get(2)).info.id, "pay");
}

TEST_F(UnheardOutcome, IsShownAfterAFailoverButNotAfterATakeover) {
  beta.options.era = custody::Era{1, false};
  restart(beta);
  connect();
  channel.reset();
  put("pay", 0s).value();
  deliver_unheard(2);
  beta.options.takes_over_live_store = true;
  restart(beta);
  EXPECT_EQ(value_of(get(2)).info.id, "pay");
  beta.options.era = custody::Era{2, true};
  restart(beta);
  expect_withheld();
}

TEST_F(Stopping, PaymentsDoNotEachCostAQuestionAndTheLastIsStillAgreed) {
  const uint64_t before = channel->questions;
  for (const std::string& id : numbered("pay-", 100)) {
    put_all({id});
    time.run_for(200ms);
  }
  EXPECT_LE(channel->questions - before, 20);
  time.run_for(12s);
  kill(alpha);
  restart(beta);
  EXPECT_TRUE(beta->proof(from_alpha, 100));
}

TEST_F(Stopping, AReceiverThatWithholdsARefillHasEachAgreementAtOnce) {
  for (const std::string& id : numbered("pay-", 30)) put_sized(id, 600'000).value();
  restart(beta, {});
  connect(0s);
  ASSERT_TRUE(time.run_until([&] { return beta->inbox_stats(from_alpha).last_seq == 30; }, 1min));
  time.run_for(200ms);
  EXPECT_TRUE(beta->proof(from_alpha, 30));
}

TEST_F(Stopping, NewPaymentsAreReadAtOnceAfterTheSenderHasLostABacklog) {
  put_all({"first"});
  kill(beta);
  ASSERT_THAT(put_sized("large", 20'000'000, 0s), IsNotYet());
  for (const std::string& id : numbered("lost-", 20)) ASSERT_THAT(put(id, 0s), IsNotYet());
  restart(alpha);
  ASSERT_TRUE(start(beta));
  connect(500ms);
  ASSERT_EQ(beta->inbox_stats(from_alpha).last_seq, 1);
  restart(alpha, {});
  connect();
  for (const std::string& id : numbered("new-", 10)) {
    const uint64_t seq = value_of(put(id)).seq;
    EXPECT_TRUE(beta->proof(from_alpha, seq)) << id;
  }
}

TEST_F(Stopping, ARestartShowsWhatBothBanksHaveThoughTheSenderIsAway) {
  EXPECT_THAT(put("stored"), HasReceipt(1));
  EXPECT_THAT(put_expiring("late", FakeChannel::kDelay, 60s), HasReceipt(2));
  time.run_for(500ms);
  kill(alpha);
  beta.disk.lose_power();
  restart(beta);
  EXPECT_EQ(value_of(get(1)).info.id, "stored");
  EXPECT_THAT(get(2), IsRefused(kStopped));
}

TEST_F(Stopping, TheProofOfAVoidBatchCannotBeMadeIntoAReceipt) {
  channel.reset();
  for (const char* id : {"a", "b", "c"}) ASSERT_THAT(put_expiring(id, id[0] == 'b' ? 0s : 1h), IsNotYet());
  connect();
  const Receipt proof = value_of(receipt("b"));
  EXPECT_THAT(custody::verify(proof, *map).error().message, HasSubstr("this is no receipt"));
  Receipt forged = proof;
  forged.stopped.clear();
  EXPECT_FALSE(custody::verify(forged, *map));
  // As the next batch's receipt has them.
  forged.earlier_stops = value_of(receipt("c")).earlier_stops;
  EXPECT_THAT(custody::verify(forged, *map).error().message, HasSubstr("do not cover"));
  forged.earlier_stops = {};
  forged.stopped = {{.first = 1, .count = uint64_t{1} << 60}};
  EXPECT_FALSE(custody::verify_fate(forged, *map));
  boost::json::object plain = boost::json::parse(custody::to_json(proof)).as_object();
  plain.erase("outcome");
  EXPECT_FALSE(custody::parse_receipt(boost::json::serialize(plain)));
}

TEST_F(Stopping, FatesSurviveLostDisksARevocationAnExportAndTheVault) {
  const std::vector<std::string> ids = numbered("pay-", 40);
  const auto expected = [](size_t place) { return place % 3 == 0 || place > 37 ? Fate::kVoid : Fate::kStored; };
  Exporting exporting("beta");
  channel.reset();
  for (size_t i = 0; i < ids.size(); ++i) put_expiring(ids[i], is_stopped(expected(i)) ? 0s : 10s).value();
  exporting.pass(alpha.disk.snapshot());
  connect();
  ASSERT_TRUE(collect(20));
  exporting.pass(alpha.disk.snapshot());
  const SimulatedDisk::Image copy = exporting.finish();
  for (const auto& [bank, image] : {std::pair(&alpha, copy), {&alpha, {}}, {&beta, {}}}) {
    time.run_for(1min);
    restart(*bank, image);
    connect(20s);
    replace_key(*bank);
    time.run_for(3s);
    revoke_former_keys(*bank);
    for (size_t i = 0; i < ids.size(); ++i) EXPECT_EQ(fate_of(ids[i]), expected(i));
    EXPECT_EQ(alpha->outbox_stats(to_beta).batches_to_fetch, 0);
  }
  alpha.options = {.retention = 1s, .name_retention = 1s};
  restart(alpha);
  connect(2min);
  ASSERT_FALSE(alpha->knows(to_beta, ids[0]));
  const auto page = await<custody::ReceiptPage>([&](auto reply) { alpha->all_receipts(to_beta, true, {}, {}, reply); });
  ASSERT_GE(page.value().receipts.size(), 20);
  for (const Receipt& kept : page->receipts) EXPECT_EQ(proved_by(kept), expected(kept.seq - 1));
}

TEST_F(Stopping, AnOldSenderLearnsFatesThatOnlyTheReceiversVaultHas) {
  beta.options = {.retention = 1s, .name_retention = 1s};
  restart(beta);
  for (const char* id : {"void", "stored", "last"}) ASSERT_THAT(put_expiring(id, id[0] == 'v' ? 0s : 1h), IsNotYet());
  const SimulatedDisk::Image old = alpha.disk.snapshot();
  connect();
  ASSERT_TRUE(collect(3));
  time.run_for(2min);
  ASSERT_THAT(beta->proof(from_alpha, 1), IsRefused(kExpired));
  restart(alpha, old);
  connect();
  EXPECT_EQ(proved_by(value_of(receipt("void"))), Fate::kVoid);
  EXPECT_EQ(proved_by(value_of(receipt("stored"))), Fate::kStored);
}

TEST_F(Stopping, ALongBacklogIsVoidedInRangesThatTakeSeveralAnswers) {
  alpha.recent_names = beta.recent_names = 4096;
  restart(alpha);
  restart(beta);
  connect();
  channel.reset();
  const std::vector<std::string> ids = numbered("pay-", 10'000);
  for (size_t i = 0; i < ids.size(); ++i) {
    const auto expiry = custody::signing_time(time.wall_time() + (i % 2 == 0 ? 0s : 1h));
    start_put({.id = ids[i], .expires_at = expiry}, {}, 0s, [](const Answer&) {});
  }
  connect(0s);
  channel->loses_statuses = true;
  ASSERT_TRUE(time.run_until([&] { return beta->inbox_stats(from_alpha).last_seq == ids.size(); }, 1min));
  connect();
  for (const size_t i : {0, 1, 8190, 8193, 9998, 9999})
    EXPECT_EQ(fate_of(ids[i]), i % 2 == 0 ? Fate::kVoid : Fate::kStored);
}

/// Withdrawals and expiries race a reader, while one gateway at a time is killed, loses power, is rolled back or wiped.
class Race : public StoppableChannel {
 public:
  explicit Race(uint64_t seed) : StoppableChannel(seed), random_(Random::from_seed(seed)) {}

  void play(size_t batches, std::map<Fate, size_t>& counts) {
    for (const std::string& id : numbered("pay-", batches)) {
      expiries_[id] = custody::signing_time(time.wall_time() + (random_.below(4) == 0 ? 30ms : 1h));
      submit(id);
      pause();
      if (random_.below(3) == 0) strike(random_.below(2) == 0 ? alpha : beta);
      note(withdraw(id, 0s));
      pause();
    }
    settle();
    read();
    for (const auto& [id, expiry] : expiries_) {
      const Fate fate = fate_of(id);
      ++counts[fate];
      EXPECT_EQ(told_.at(id), fate) << id;
      if (fate != Fate::kInDoubt) {
        EXPECT_EQ(read_.contains(id), fate == Fate::kStored) << id;
      }
    }
    EXPECT_EQ(position_.seq, batches);
  }

 private:
  void submit(const std::string& id) { note(put({.id = id, .expires_at = expiries_.at(id)}, content(id), 0s)); }

  void note(const Answer& answer) {
    if (!answer || !*answer) return;
    const Receipt given = value_of(answer);
    EXPECT_EQ(told_.emplace(given.id, given.fate()).first->second, given.fate()) << given.id;
  }

  void pause() {
    time.run_for(Duration(random_.below(random_.below(2) == 0 ? 2000 : 100'000)));
    read();
  }

  void read() {
    for (;;) {
      const auto batch = get(position_.seq + 1, 0s, position_.link);
      if (!batch && batch.error().code == kStopped) {
        position_.link = beta->proof(from_alpha, ++position_.seq).value().chain;
        continue;
      }
      EXPECT_TRUE(batch || batch.error().code == kCatchingUp) << batch.error().message;
      if (!batch || !*batch) break;
      const Batch got = value_of(batch);
      EXPECT_TRUE(read_.insert(got.info.id).second);
      position_ = {got.info.seq, got.info.chain};
    }
    if (random_.below(8) == 0) beta->collect(from_alpha, position_.seq, [](const custody::Outcome<void>&) {});
  }

  void strike(Bank& bank) {
    std::optional<SimulatedDisk::Image>& backup = backups_[index(bank.id)];
    const uint64_t fault = random_.below(6);
    if (fault == 0) backup = bank.disk.snapshot();
    if (fault == 1) bank.disk.lose_power();
    // A disk is lost only while the other holds a whole copy.
    if (fault >= 4 && std::exchange(last_lost_, bank.id) != bank.id) settle();
    if (fault >= 4) {
      SimulatedDisk::Image lost = bank.disk.snapshot();
      bank.disk.restore(fault == 4 ? backup.value_or(SimulatedDisk::Image{}) : SimulatedDisk::Image{});
      // It may come back, with decisions that nobody has heard of.
      if (bank.id == kBeta && random_.below(2) == 0) backup = std::move(lost);
      if (bank.id == kAlpha) backup.reset();
    }
    if (fault > 0) restart(bank);
    connect(0s);
  }

  void settle() {
    for (int round = 0; round < 2; ++round) {
      connect(10s);
      for (const auto& [id, expiry] : expiries_) {
        if (!told_.contains(id)) submit(id);
      }
    }
    connect(10s);
    for (const auto& [id, expiry] : expiries_) {
      if (!told_.contains(id)) note(receipt(id));
    }
  }

  Random random_;
  std::map<std::string, custody::SigningTime> expiries_;
  std::map<std::string, Fate> told_;
  std::set<std::string> read_;
  custody::Cursor position_;
  std::array<std::optional<SimulatedDisk::Image>, 2> backups_;
  NodeId last_lost_ = kAlpha;
};

TEST(StoppingRace, OfAThousandWithdrawalsNoneIsBothReadAndVoid) {
  std::map<Fate, size_t> counts;
  for (uint64_t seed = 1; seed <= 25 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Race(seed).play(40, counts);
  }
  for (const Fate fate : {Fate::kStored, Fate::kVoid, Fate::kInDoubt}) EXPECT_GT(counts[fate], 20) << name_of(fate);
}

TEST(Rfc3339, TakesOffsetsAndFractionsAndNothingElse) {
  const auto parsed = [](std::string_view text) {
    const std::optional<custody::SigningTime> time = custody::parse_rfc3339(text);
    return time ? custody::to_text(*time) : "";
  };
  EXPECT_EQ(parsed("2027-01-06T09:30:05Z"), "2027-01-06T09:30:05.000Z");
  EXPECT_EQ(parsed("2027-01-06t09:30:05.123456789+01:30"), "2027-01-06T08:00:05.123Z");
  EXPECT_EQ(parsed("2026-12-31T18:59:60.5-05:00"), "2027-01-01T00:00:00.500Z");
  for (const char* bad : {"", "5", "2027-01-06T09:30:05", "2027-02-30T09:30:05Z", "2027-01-06T24:00:00Z"})
    EXPECT_EQ(parsed(bad), "") << bad;
}

/// A backup has a void batch as pending, and the receiver has forgotten it.
class ForgottenVoid : public Stopping {
 protected:
  ForgottenVoid() {
    for (Bank* bank : {&alpha, &beta}) {
      bank->options.retention = 1s;
      bank->options.name_retention = 1min;
      bank->options.receipt_retention = 0s;
      restart(*bank);
    }
    connect();
    put_all({"first"});
    channel.reset();
    EXPECT_THAT(put_expiring("void", -1s), IsNotYet());
    EXPECT_THAT(put("stored", 0s), IsNotYet());
  }
  void deliver_and_forget() {
    connect();
    EXPECT_TRUE(collect(3));
    time.run_for(2min);
  }
  void restore(const SimulatedDisk::Image& backup) {
    restart(alpha, backup);
    connect(10s);
  }
};

TEST_F(ForgottenVoid, TheRestoredSenderForgetsItToo) {
  const SimulatedDisk::Image backup = alpha.disk.snapshot();
  deliver_and_forget();
  restore(backup);
  EXPECT_EQ(fate_of("stored"), Fate::kStored);
  EXPECT_THAT(receipt("void"), IsRefused(kUnknownBatch));
  EXPECT_EQ(alpha->outbox_stats(to_beta).forgotten_seq, 2);
  EXPECT_THAT(put("next"), HasReceipt(4));
}

TEST_F(ForgottenVoid, TheRestoredSenderGoesOnIfTheReceiverIsAheadOfIt) {
  const SimulatedDisk::Image backup = alpha.disk.snapshot();
  connect();
  put_all({"later"});
  ASSERT_TRUE(collect(2));
  time.run_for(2min);
  restore(backup);
  connect(10s);
  EXPECT_THAT(put("next"), HasReceipt(5));
  EXPECT_EQ(fate_of("later"), Fate::kStored);
}

TEST_F(ForgottenVoid, IsNotForgottenWithinTheSendersOwnRetention) {
  const SimulatedDisk::Image backup = alpha.disk.snapshot();
  deliver_and_forget();
  alpha.options.name_retention = 1h;
  restore(backup);
  EXPECT_THAT(put("void", 0s), IsRefused(kCatchingUp));
  time.run_for(1h);
  connect(10s);
  EXPECT_THAT(put("next"), HasReceipt(4));
}

TEST_F(ForgottenVoid, ABatchThatWasPutAfterItAndNeverSentIsInDoubt) {
  const SimulatedDisk::Image earlier = alpha.disk.snapshot();
  ASSERT_THAT(put({.id = "dependant", .after = "void"}, content("dependant"), 0s), IsNotYet());
  const SimulatedDisk::Image backup = alpha.disk.snapshot();
  restart(alpha, earlier);
  deliver_and_forget();
  restore(backup);
  EXPECT_TRUE(alpha->outbox_stats(to_beta).forked);
  EXPECT_EQ(beta->inbox_stats(from_alpha).last_seq, 3);
  ASSERT_TRUE(resolve({}));
  EXPECT_THAT(put("next"), HasReceipt(4));
}

}  // namespace
}  // namespace relaymesh::testing
