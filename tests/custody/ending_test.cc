#include "admin/tombstones.h"
#include "base/files.h"
#include "custody/exporting.h"
#include "custody/two_banks.h"
#include "network/final_statement.h"
#include "support/scratch_folder.h"

namespace relaymesh::testing {
namespace {

using custody::Side;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using enum custody::Refusal::Code;

/// Its maps get their tombstones as `map sign` makes them.
class Ending : public ::testing::Test, public TwoBanks {
 protected:
  void publish(const std::vector<network::Session>& sessions) {
    const network::MapPtr previous = map;
    change_map([&](network::Map& next) {
      next.network = network::Network(next.network.nodes(), {}, sessions);
      EXPECT_TRUE(admin::add_tombstones(next, *previous, ends.path()));
    });
    if (sessions.empty()) channel.reset();
    time.run_for(2s);
  }
  void publish_channels(const std::vector<std::string>& names) {
    publish({{.from = kAlpha, .to = kBeta, .channels = names}});
  }
  void close() { publish({{.from = kAlpha, .to = kBeta, .closing = true}}); }

  /// Hands it to the operator too.
  custody::Outcome<std::string> state(Side side, std::optional<uint64_t> through = std::nullopt) {
    const bool is_senders = side == Side::kOutbox;
    auto statement = await<std::string>([&](custody::Reply<std::string> reply) {
      (is_senders ? alpha : beta)->final_statement({is_senders ? kBeta : kAlpha, in_channel}, side, through, reply);
    });
    EXPECT_TRUE(!statement || replace_file(ends.path() / fmt::format("{}.json", ++files), as_bytes(*statement)));
    return statement;
  }

  void collect_and_tell(uint64_t through) {
    ASSERT_TRUE(collect(through));
    time.run_for(20s);
  }
  void restore(const SimulatedDisk::Image& image) {
    restart(beta, image);
    time.run_for(2s);
  }
  void become_member(uint64_t era) {
    beta.options.commons = custody::make_commons({});
    beta.options.is_member = true;
    beta.options.era = {era};
    beta.options.takes_over_live_store = true;
  }
  [[nodiscard]] bool is_in_doubt() const { return !beta->inboxes_left_in_doubt().empty(); }
  [[nodiscard]] uint64_t awaited() const { return beta->inbox_stats({kAlpha, in_channel}).awaited_seq; }
  [[nodiscard]] uint64_t collected() const { return beta->collection({kAlpha, in_channel}).value().seq; }

  ScratchFolder ends;
  int files = 0;
};

TEST_F(Ending, APlainStatementDoesNotMakeAnOldDiskServeAStoppedPayment) {
  publish({{.from = kAlpha, .to = kBeta, .channels = {"pay"}, .stoppable = {"pay"}}});
  in_channel = "pay";
  connect();
  channel->loses_statuses = true;
  put({.id = "late", .expires_at = custody::signing_time(time.wall_time() + 5s)}, content("late"), 0s).value();
  time.run_for(1s);
  channel.reset();
  ASSERT_TRUE(get(1));
  const SimulatedDisk::Image unheard = beta.disk.snapshot();
  restart(beta, {});
  time.run_for(10s);
  connect();
  ASSERT_EQ(value_of(receipt("late")).fate(), custody::Fate::kInDoubt);
  publish({});
  ASSERT_TRUE(state(Side::kOutbox));
  publish({});
  restore(unheard);
  EXPECT_THAT(state(Side::kInbox), IsRefused(kCatchingUp));
  EXPECT_THAT(get(1), IsRefused(kCatchingUp));
  EXPECT_TRUE(state(Side::kInbox, 1));
}

TEST_F(Ending, ARestoredDiskHoldsWhatItHasAsUncollectedThoughNoSessionIsLeft) {
  put_all({"a"});
  const SimulatedDisk::Image before_the_end = beta.disk.snapshot();
  publish({});
  EXPECT_EQ(awaited(), 0) << "this run knows what was collected";
  const SimulatedDisk::Image after_the_end = beta.disk.snapshot();
  ASSERT_TRUE(collect(1));
  for (const SimulatedDisk::Image& image : {before_the_end, after_the_end}) {
    restore(image);
    EXPECT_EQ(awaited(), 1);
    EXPECT_THAT(inbox(), ElementsAre("a"));
    beta->collect(kAlpha, 1, [](const custody::Outcome<void>&) {});
    EXPECT_TRUE(beta->collection(kAlpha)) << "a collection that is being synced refuses no reader";
    time.run_for(1s);
    EXPECT_EQ(awaited(), 0);
  }
}

TEST_F(Ending, ASessionThatLeftWithNoTombstoneIsHeldAndDoubtedToo) {
  put_all({"a"});
  const SimulatedDisk::Image old = beta.disk.snapshot();
  collect_and_tell(1);
  set_sessions({});
  time.run_for(2s);
  restart(beta);
  EXPECT_FALSE(is_in_doubt());
  restore(old);
  EXPECT_EQ(awaited(), 1);
  EXPECT_TRUE(is_in_doubt());
  ASSERT_TRUE(state(Side::kInbox, 1));
  publish({});
  restore(old);
  EXPECT_FALSE(is_in_doubt());
}

TEST_F(Ending, OnlyADiskThatSawABareEndIsSureOfIt) {
  const SimulatedDisk::Image before_the_channel = beta.disk.snapshot();
  publish_channels({"cards"});
  in_channel = "cards";
  put_all({"a"});
  const SimulatedDisk::Image old = beta.disk.snapshot();
  publish_channels({});
  restart(beta);
  EXPECT_FALSE(is_in_doubt());
  for (const SimulatedDisk::Image& image : {SimulatedDisk::Image(), before_the_channel, old}) {
    restart(beta, image);
    connect();
    EXPECT_THAT(beta->inboxes_left_in_doubt(), ElementsAre(ChannelId(kAlpha, "cards")));
    EXPECT_THAT(beta->named_channels(kAlpha, Side::kInbox), ElementsAre("cards"));
  }
}

TEST_F(Ending, ADiskThatSawOneEndIsNotSureOfTheNext) {
  put_all({"a"});
  publish({});
  ASSERT_TRUE(state(Side::kInbox));
  publish({});
  const SimulatedDisk::Image after_the_first = beta.disk.snapshot();
  publish_channels({});
  connect();
  EXPECT_THAT(put("b"), HasReceipt(2));
  publish({});
  restart(beta);
  EXPECT_FALSE(is_in_doubt());
  restore(after_the_first);
  EXPECT_TRUE(is_in_doubt());
}

TEST_F(Ending, WhatWasCollectedWhileASessionWasAwayIsHeldAfterItReturns) {
  put_all({"a"});
  const SimulatedDisk::Image old = beta.disk.snapshot();
  put_all({"b"});
  time.run_for(2s);
  const SimulatedDisk::Image sender_before_the_end = alpha.disk.snapshot();
  publish({});
  ASSERT_TRUE(collect(2));
  kill(beta);
  publish_channels({});
  const SimulatedDisk::Image sender = alpha.disk.snapshot();
  for (const SimulatedDisk::Image& senders : {sender, sender_before_the_end}) {
    for (const SimulatedDisk::Image& receivers : {old, SimulatedDisk::Image()}) {
      restart(alpha, senders);
      restore(receivers);
      connect(0s);
      time.run_until([&] { return beta->collection(kAlpha).has_value(); }, 1min);
      EXPECT_EQ(awaited(), 2);
      EXPECT_THAT(put("c"), HasReceipt(3));
      EXPECT_EQ(awaited(), 2);
      EXPECT_THAT(beta->briefing().inboxes, IsEmpty());
      ASSERT_TRUE(collect(2));
      EXPECT_EQ(awaited(), 0);
    }
  }
}

TEST_F(Ending, ABatchWhoseReceiptWasOnItsWayAtTheEndIsHeldAfterAReturn) {
  put_all({"a"});
  collect_and_tell(1);
  channel->loses_statuses = true;
  ASSERT_THAT(put("b", 0s), IsNotYet());
  ASSERT_TRUE(get(2, 1min));
  channel.reset();
  const SimulatedDisk::Image old = beta.disk.snapshot();
  publish({});
  ASSERT_EQ(alpha->outbox_stats(kBeta).receipted_seq, 1);
  ASSERT_TRUE(collect(2));
  kill(beta);
  publish_channels({});
  const SimulatedDisk::Image sender = alpha.disk.snapshot();
  for (const SimulatedDisk::Image& receivers : {old, SimulatedDisk::Image()}) {
    restart(alpha, sender);
    restore(receivers);
    connect(0s);
    time.run_until([&] { return beta->collection(kAlpha).has_value(); }, 1min);
    EXPECT_EQ(awaited(), 2);
    EXPECT_THAT(put("c"), HasReceipt(3));
    EXPECT_EQ(awaited(), 2);
  }
}

TEST_F(Ending, WhatWasCollectedWhileASessionWasAwayIsHeldThoughItsSenderLostItToo) {
  const SimulatedDisk::Image sender_before_the_batch = alpha.disk.snapshot();
  put_all({"a"});
  const SimulatedDisk::Image old = beta.disk.snapshot();
  publish({});
  ASSERT_TRUE(collect(1));
  kill(beta);
  publish_channels({});
  for (const SimulatedDisk::Image& senders : {sender_before_the_batch, SimulatedDisk::Image()}) {
    restart(alpha, senders);
    restore(old);
    connect();
    EXPECT_THAT(put("b"), HasReceipt(2));
    EXPECT_EQ(awaited(), 1);
  }
}

TEST_F(Ending, ADiskThatHasServedSinceAReturnHoldsNothingForASenderThatLostItsOwn) {
  put_all({"a"});
  publish({});
  publish_channels({});
  connect();
  put_all({"b"});
  restart(alpha, SimulatedDisk::Image());
  restart(beta);
  connect();
  EXPECT_THAT(put("c"), HasReceipt(3));
  EXPECT_EQ(awaited(), 0);
}

TEST_F(Ending, ABatchThatWasNeverSentBeforeTheEndIsNewAfterAReturn) {
  put_all({"a"});
  collect_and_tell(1);
  channel.reset();
  ASSERT_THAT(put("b", 0s), IsNotYet());
  publish({});
  restart(beta);
  publish_channels({});
  connect();
  EXPECT_THAT(receipt("b"), HasReceipt(2));
  EXPECT_EQ(awaited(), 0);
}

TEST_F(Ending, AReceiverThatRanThroughAnEndAndAReturnHoldsNothing) {
  put_all({"a"});
  publish({});
  publish_channels({});
  connect();
  EXPECT_THAT(put("b"), HasReceipt(2));
  EXPECT_EQ(awaited(), 0);
}

TEST_F(Ending, AStatementsMarkCountsThoughItsSessionHasReturned) {
  put_all({"a"});
  const SimulatedDisk::Image old = beta.disk.snapshot();
  publish({});
  kill(alpha);
  ASSERT_TRUE(collect(1));
  ASSERT_TRUE(state(Side::kInbox));
  publish({});
  kill(beta);
  publish_channels({});
  restart(alpha);
  EXPECT_EQ(alpha->outbox_stats(kBeta).collected_seq, 1);
  restore(old);
  connect();
  EXPECT_EQ(std::pair(collected(), awaited()), std::pair(uint64_t{1}, uint64_t{0}));
}

TEST_F(Ending, AnOrderlyCloseLeavesNoDiskInDoubt) {
  put_all({"a"});
  const SimulatedDisk::Image short_of_it = beta.disk.snapshot();
  put_all({"b"});
  const SimulatedDisk::Image whole = beta.disk.snapshot();
  close();
  ASSERT_TRUE(collect(2));
  ASSERT_TRUE(state(Side::kOutbox));
  publish({});

  restart(beta, whole);
  EXPECT_THAT(beta->collection(kAlpha), IsRefused(kCatchingUp)) << "the mark is not yet synced";
  time.run_for(2s);
  EXPECT_EQ(std::tuple(is_in_doubt(), collected(), awaited()), std::tuple(false, 2, 0));
  restore(short_of_it);
  EXPECT_EQ(std::tuple(is_in_doubt(), collected(), awaited()), std::tuple(false, 0, 1));
  restore({});
  EXPECT_FALSE(is_in_doubt());
}

TEST_F(Ending, AStatementShowsWhichDisksLackAnUncollectedBatch) {
  put_all({"a"});
  const SimulatedDisk::Image old = beta.disk.snapshot();
  put_all({"b"});
  collect_and_tell(1);
  kill(beta);
  const SimulatedDisk::Image sound = beta.disk.snapshot();
  publish({});
  ASSERT_TRUE(state(Side::kOutbox));
  publish({});
  restore(sound);
  EXPECT_EQ(std::tuple(is_in_doubt(), collected(), awaited()), std::tuple(false, 1, 2));
  restore(old);
  EXPECT_EQ(std::tuple(is_in_doubt(), collected(), awaited()), std::tuple(true, 1, 0));
  EXPECT_THAT(beta->inbox_stats(kAlpha).problem, HasSubstr("went on to batch 2"));
  publish_channels({});
  connect();
  EXPECT_THAT(inbox(), ElementsAre("a", "b"));
  EXPECT_FALSE(is_in_doubt());
}

TEST_F(Ending, AStatementShowsAProcessThatWasReplacedThatItLacksABatch) {
  put_all({"a"});
  channel.reset();
  Bank replacement;
  replacement.id = kBeta;
  ASSERT_TRUE(start(replacement));
  channel = std::make_unique<FakeChannel>(time, alpha->source_for(kBeta), replacement->sink_for(kAlpha));
  put_all({"b"});
  publish({});
  ASSERT_TRUE(state(Side::kOutbox));
  publish({});
  EXPECT_TRUE(is_in_doubt());
  EXPECT_THAT(get(2), IsRefused(kCatchingUp));
  EXPECT_THAT(state(Side::kInbox), IsRefused(kCatchingUp));
  EXPECT_EQ(awaited(), 1);
  ASSERT_TRUE(state(Side::kInbox, 2));
  publish({});
  EXPECT_FALSE(is_in_doubt());
}

TEST_F(Ending, TheReceiversStatementTellsTheSenderAndLaterDisksOfALateCollection) {
  publish_channels({"cards"});
  in_channel = "cards";
  put_all({"a", "b"});
  publish_channels({});
  ASSERT_TRUE(state(Side::kOutbox));
  ASSERT_TRUE(collect(2));
  ASSERT_TRUE(state(Side::kInbox));
  publish_channels({});
  restart(alpha);
  EXPECT_EQ(alpha->outbox_stats({kBeta, "cards"}).collected_seq, 2);
  restore({});
  connect();
  EXPECT_FALSE(is_in_doubt());
  publish_channels({"cards"});
  EXPECT_THAT(put("c"), HasReceipt(3));
  EXPECT_THAT(inbox(), ElementsAre("c"));
}

TEST_F(Ending, TheStaffsWordEndsTheDoubtOfThisDiskAndInTheMapOfAll) {
  put_all({"a", "b"});
  const SimulatedDisk::Image old = beta.disk.snapshot();
  put_all({"c"});
  publish({});
  restore(old);
  EXPECT_THAT(state(Side::kInbox), IsRefused(kCatchingUp));
  EXPECT_THAT(state(Side::kInbox, 1), IsRefused(kInvalid));
  EXPECT_TRUE(is_in_doubt());
  ASSERT_TRUE(state(Side::kInbox, 3));
  restart(beta);
  EXPECT_FALSE(is_in_doubt());
  restore(old);
  EXPECT_TRUE(is_in_doubt());
  publish({});
  EXPECT_EQ(std::tuple(is_in_doubt(), collected(), awaited()), std::tuple(false, 0, 2));
}

TEST_F(Ending, TheStaffsWordCannotHideBatchesThatTheSenderStates) {
  put_all({"a", "b"});
  publish({});
  restore({});
  ASSERT_TRUE(state(Side::kInbox, 0));
  ASSERT_TRUE(state(Side::kOutbox));
  const network::MapPtr bare = map;
  publish({});
  EXPECT_THAT(admin::list_tombstone_warnings(*bare, *map), ElementsAre(HasSubstr("may lack some")));
  restore({});
  EXPECT_TRUE(is_in_doubt());
  EXPECT_THAT(state(Side::kInbox, 1), IsRefused(kInvalid));
  ASSERT_TRUE(state(Side::kInbox, 2));
  publish({});
  restore({});
  EXPECT_FALSE(is_in_doubt());
}

TEST_F(Ending, NoBankStatesALastBatchThatMayNotBeFinal) {
  put_all({"a"});
  EXPECT_THAT(state(Side::kOutbox), IsRefused(kInvalid));
  channel.reset();
  EXPECT_THAT(put("pending", 0s), IsNotYet());
  close();
  EXPECT_THAT(state(Side::kOutbox), IsRefused(kCatchingUp));
  EXPECT_THAT(state(Side::kInbox, 1), IsRefused(kInvalid));
  publish({});
  restart(alpha);
  EXPECT_THAT(state(Side::kOutbox), IsRefused(kCatchingUp));
}

TEST_F(Ending, AStatementFromBeforeASessionReopenedCountsForNothing) {
  put_all({"a"});
  collect_and_tell(1);
  const SimulatedDisk::Image old = beta.disk.snapshot();
  close();
  ASSERT_TRUE(state(Side::kOutbox));
  publish_channels({});
  put_all({"b"});
  publish({});
  restore(old);
  EXPECT_TRUE(is_in_doubt());
}

TEST_F(Ending, AStatementUnderAKeyThatIsSinceRevokedCountsForNothing) {
  put_all({"a"});
  collect_and_tell(1);
  publish({});
  ASSERT_TRUE(state(Side::kOutbox));
  publish({});
  replace_key(alpha);
  restore({});
  EXPECT_FALSE(is_in_doubt());
  revoke_former_keys(alpha);
  EXPECT_TRUE(is_in_doubt());
}

TEST_F(Ending, ASenderCannotPassOffAnUnreadBatchAsCollected) {
  put_all({"a", "b"});
  collect_and_tell(1);
  publish({});
  network::NamedStatement forged = network::parse_statement(state(Side::kOutbox).value()).value();
  forged.statement.collected = 2;
  forged.sign(key_of(kAlpha), map->mesh);
  ASSERT_TRUE(replace_file(ends.path() / "forged.json", as_bytes(to_json(forged))));
  publish({});
  ASSERT_EQ(map->tombstones.back().senders, forged.statement);
  EXPECT_EQ(collected(), 1);
}

TEST_F(Ending, AGroupTrustsItsStoreUntilATakeover) {
  become_member(100);
  restart(beta);
  connect();
  put_all({"a"});
  kill(beta);
  const SimulatedDisk::Image copy = beta.disk.snapshot();
  publish({});
  restore(copy);
  EXPECT_EQ(std::pair(is_in_doubt(), awaited()), std::pair(false, uint64_t{0}));
  become_member(200);
  restore(copy);
  EXPECT_EQ(std::pair(is_in_doubt(), awaited()), std::pair(true, uint64_t{1}));
}

TEST_F(Ending, AGroupThatHasStoppedAsAWholeTrustsItsStoreNoMore) {
  become_member(100);
  restart(beta);
  connect();
  put_all({"a"});
  kill(beta);
  publish({});
  for (const bool is_failover : {false, true}) {
    beta.options.takes_over_live_store = is_failover;
    restore(beta.disk.snapshot());
    EXPECT_EQ(std::pair(is_in_doubt(), awaited()), std::pair(true, uint64_t{1}));
  }
}

TEST_F(Ending, AGroupThatIsFoundedOnARestoredDiskKeepsItsDoubts) {
  put_all({"a"});
  const SimulatedDisk::Image old = beta.disk.snapshot();
  put_all({"b"});
  publish({});
  restore(old);
  const custody::Briefing briefing = beta->briefing();
  kill(beta);
  become_member(100);
  restore(exported(beta.disk, "alpha"));
  beta->take_briefing(briefing);
  EXPECT_EQ(std::pair(is_in_doubt(), awaited()), std::pair(true, uint64_t{1}));
}

TEST_F(Ending, AForkOutlastsARestartOutOfTheMap) {
  put_all({"agreed"});
  const std::array early{alpha.disk.snapshot(), beta.disk.snapshot()};
  put_all({"lost", "later"});
  time.run_for(2s);
  const SimulatedDisk::Image late = alpha.disk.snapshot();
  restart(alpha, early[0]);
  restart(beta, early[1]);
  connect();
  put_all({"other"});
  restart(alpha, late);
  connect();
  ASSERT_TRUE(alpha->fork(kBeta));
  restart(alpha);
  EXPECT_THAT(put("lost", 0s), IsRefused(kCatchingUp)) << "no client could learn of the fork";

  publish({});
  restart(alpha);
  EXPECT_TRUE(alpha->outbox_stats(kBeta).forked);
  std::vector<std::string> doubted;
  for (const custody::Doubt& doubt : alpha->fork(kBeta).value_or(custody::Fork{}).in_doubt)
    doubted.push_back(doubt.batch.id);
  EXPECT_THAT(doubted, ElementsAre("lost", "later"));
  EXPECT_THAT(alpha->find_sent(kBeta, "lost"), IsRefused(kForked));
  EXPECT_TRUE(alpha->find_sent(kBeta, "agreed"));
  EXPECT_EQ(alpha->list_sent(kBeta, 0).value().size(), 1);
  EXPECT_THAT(state(Side::kOutbox), IsRefused(kForked));
  EXPECT_THAT(resolve({}), IsRefused(kForked));

  publish_channels({});
  connect();
  ASSERT_TRUE(resolve({"lost"}));
  EXPECT_THAT(receipt("lost"), HasReceipt(3));
  EXPECT_THAT(alpha->outbox_stats(kBeta).problem, IsEmpty());
}

}  // namespace
}  // namespace relaymesh::testing
