// What a process with several stores needs.

#include "custody/exporting.h"
#include "custody/recovery/store_check.h"
#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Code = custody::Refusal::Code;

TEST(Export, KeepsEveryBatchReceiptAndCollection) {
  TwoBanks banks;
  for (const std::string& id : numbered("a", 40)) banks.put_all({id});
  ASSERT_THAT(banks.put_sized("large", 700'000), HasReceipt(41));
  ASSERT_TRUE(banks.collect(20));
  banks.time.run_for(2s);
  const std::string receipt = custody::to_json(value_of(banks.receipt("a7")));
  const std::vector<std::string> inbox = banks.inbox();
  banks.channel.reset();
  ASSERT_THAT(banks.put("pending", 0s), IsNotYet());

  banks.restart(banks.alpha, exported(banks.alpha.disk, "beta"));
  banks.restart(banks.beta, exported(banks.beta.disk, "alpha"));
  EXPECT_EQ(banks.inbox(), inbox);
  EXPECT_EQ(custody::to_json(value_of(banks.put("a7"))), receipt);
  EXPECT_EQ(custody::to_json(banks.beta->proof(TwoBanks::kAlpha, 7).value()), receipt);
  EXPECT_EQ(banks.beta->inbox_stats(TwoBanks::kAlpha).collected_seq, 20);
  banks.restart(banks.beta, {});
  banks.connect();
  EXPECT_THAT(banks.receipt("pending"), HasReceipt(42));
  EXPECT_EQ(custody::to_json(value_of(banks.receipt("a7"))), receipt);
  EXPECT_EQ(banks.inbox().size(), 22);
}

/// Each pass finds other batches pending, receipted, collected, expired and forgotten.
TEST(Export, InPassesEndsAsTheStoreDoes) {
  for (const Duration name_retention : {3s, 1000s}) {
    TwoBanks banks;
    banks.alpha.options = banks.beta.options = {.retention = 1s, .name_retention = name_retention};
    banks.restart(banks.alpha);
    banks.restart(banks.beta);
    Exporting alpha("beta");
    Exporting beta("alpha");
    uint64_t last = 0;
    for (int round = 0; round < 8; ++round) {
      banks.connect();
      for (const std::string& id : numbered(fmt::format("r{}-", round), 5)) banks.put_all({id});
      ASSERT_THAT(banks.put_sized(fmt::format("large{}", round), 300'000), HasReceipt(last += 6));
      ASSERT_TRUE(banks.collect(last - 4));
      banks.time.run_for(round % 3 * 3s);
      banks.channel.reset();
      ASSERT_THAT(banks.put(fmt::format("pending{}", round), 0s), IsNotYet());
      ++last;
      alpha.pass(banks.alpha.disk.snapshot());
      beta.pass(banks.beta.disk.snapshot());
    }
    EXPECT_TRUE(name_retention == 3s || alpha.bytes < size_t{9} * 300'000) << "each batch is copied once";
    const std::string receipt = custody::to_json(value_of(banks.receipt("pending6")));
    const std::vector<std::string> inbox = banks.inbox();

    banks.restart(banks.alpha, alpha.finish());
    banks.restart(banks.beta, beta.finish());
    EXPECT_EQ(banks.inbox(), inbox);
    EXPECT_EQ(custody::to_json(value_of(banks.put("pending6"))), receipt);
    EXPECT_EQ(banks.beta->inbox_stats(TwoBanks::kAlpha).collected_seq, last - 5);
    banks.connect();
    EXPECT_THAT(banks.receipt("pending7"), HasReceipt(last));
    EXPECT_EQ(custody::to_json(value_of(banks.receipt("pending6"))), receipt);
  }
}

TEST(Export, AStoreThatHoldsItsSpaceKeepsWhatAnEarlierJournalRefersTo) {
  TwoBanks banks;
  banks.alpha.options.retention = 1s;
  banks.restart(banks.alpha);
  banks.connect();
  ASSERT_THAT(banks.put_sized("a", 700'000), HasReceipt(1));
  banks.alpha->hold_space([] {});
  ASSERT_TRUE(banks.collect(1));
  banks.time.run_for(100s);
  EXPECT_GT(banks.alpha.disk.used_bytes(), 700'000);
  banks.alpha->release_space();
  banks.time.run_for(100s);
  EXPECT_LT(banks.alpha.disk.used_bytes(), 100'000);
}

TEST(Export, LeavesOutOtherPeersAndOverwritesNothing) {
  TwoBanks banks;
  ASSERT_THAT(banks.put_sized("a", 700'000), HasReceipt(1));
  banks.kill(banks.alpha);
  EXPECT_THAT(exported(banks.alpha.disk, "gamma"), IsEmpty());
  EXPECT_THAT(custody::Export::begin({banks.alpha.disk.mount()}, {}).error().message, HasSubstr("in the way"));
}

TEST(Verification, LeavesOutOnlyBatchesThatLieWhollyInTheUnreadParts) {
  TwoBanks banks;
  ASSERT_THAT(banks.put_sized("a", 700'000), HasReceipt(1));
  banks.kill(banks.beta);
  banks.beta.disk.flip_a_bit(store::segment_name(1), 1000);
  const store::DiskPtr disk = banks.beta.disk.mount();
  EXPECT_FALSE(custody::verify_store(*disk));
  EXPECT_FALSE(custody::verify_store(*disk, {{1, 600'000}, {2, 800'000}}));
  EXPECT_TRUE(custody::verify_store(*disk, {{1, 800'000}}));
}

TEST(Commons, StoresShareOneLimitAndEachOthersRetainedCopies) {
  const custody::Options options{.spool_bytes = 1'000'000, .commons = custody::make_commons(), .is_member = true};
  std::array<TwoBanks, 2> shards;
  for (TwoBanks& shard : shards) {
    shard.alpha.options = options;
    shard.restart(shard.alpha);
    shard.connect();
  }
  ASSERT_THAT(shards[0].put_sized("a", 600'000), HasReceipt(1));
  EXPECT_THAT(shards[1].put_sized("b", 600'000), IsRefused(Code::kSpoolFull));
  ASSERT_TRUE(shards[0].collect(1));
  shards[0].time.run_for(2s);
  EXPECT_THAT(shards[1].put_sized("b", 600'000), HasReceipt(1));
  shards[1].kill(shards[1].alpha);
  EXPECT_THAT(shards[0].put_sized("c", 600'000), HasReceipt(2));
}

TEST(Commons, RetainedCopiesLeaveRoomForOtherMachinesStores) {
  TwoBanks banks;
  banks.beta.options.commons = custody::make_commons();
  banks.beta.options.is_member = true;
  banks.beta.disk.set_capacity((128 << 20) + 4'000'000);
  banks.restart(banks.beta);
  banks.connect();
  for (const std::string& id : numbered("a", 6)) ASSERT_TRUE(banks.put_sized(id, 300'000));
  ASSERT_TRUE(banks.collect(6));
  banks.time.run_for(2s);
  EXPECT_NEAR(banks.beta->yield().retained, 1'800'000, 50'000);
  banks.beta->set_grant({.most_retained = 700'000});
  banks.time.run_for(3s);
  EXPECT_THAT(banks.inbox(), ElementsAre("a5", "a6"));
}

/// The sender has the only copies of six collected batches.
void fork_after_collections(TwoBanks& banks) {
  for (const std::string& id : numbered("a", 6)) ASSERT_TRUE(banks.put_sized(id, 300'000));
  ASSERT_TRUE(banks.collect(6));
  banks.time.run_for(2s);
  const SimulatedDisk::Image sender = banks.alpha.disk.snapshot();
  banks.restart(banks.alpha, {});
  banks.restart(banks.beta, {});
  banks.connect();
  banks.put_all({"of another chain"});
  banks.restart(banks.alpha, sender);
  banks.connect();
}

TEST(Commons, RetainedCopiesOfAForkedSessionStaySinceTheyMayBeTheOnlyOnes) {
  TwoBanks banks;
  fork_after_collections(banks);
  banks.alpha.options.commons = custody::make_commons();
  banks.alpha.options.is_member = true;
  banks.alpha.disk.set_capacity((128 << 20) + 4'000'000);
  banks.restart(banks.alpha);
  banks.alpha->set_grant({.most_retained = 0});
  banks.connect(5s);
  ASSERT_TRUE(banks.resolve(numbered("a", 6)));
  EXPECT_THAT(banks.receipt("a6"), HasReceipt(7));
}

TEST(Commons, OneThatHasGivenWayToANewBatchIsNotOfferedToBeSentAgain) {
  const custody::Options options{.spool_bytes = 2'500'000, .commons = custody::make_commons(), .is_member = true};
  TwoBanks forked;
  TwoBanks other;
  fork_after_collections(forked);
  for (TwoBanks* banks : {&forked, &other}) {
    banks->alpha.options = options;
    banks->restart(banks->alpha);
    banks->connect();
  }
  ASSERT_THAT(other.put_sized("b", 1'000'000), HasReceipt(1));
  EXPECT_FALSE(forked.alpha->fork(TwoBanks::kBeta).value_or(custody::Fork{}).in_doubt.at(0).can_resend);
  ASSERT_THAT(forked.resolve({"a1", "a6"}), IsRefused(Code::kInvalid));
  ASSERT_TRUE(forked.resolve({"a6"}));
  EXPECT_THAT(forked.receipt("a6"), HasReceipt(2));
}

TEST(Commons, NoCopyGoesWhileNoBatchNeedsTheRoom) {
  TwoBanks banks;
  banks.beta.options.commons = custody::make_commons();
  banks.beta.options.is_member = true;
  banks.beta.disk.set_capacity((128 << 20) + 20'000'000);
  banks.restart(banks.beta);
  banks.connect();
  ASSERT_TRUE(banks.put_sized("a", 5'000'000));
  ASSERT_TRUE(banks.collect(1));
  banks.time.run_for(5s);
  EXPECT_TRUE(banks.get(1));
}

TEST(Commons, AStoreCanBeClosedAtAnyMomentOfItsWork) {
  TwoBanks banks;
  banks.alpha.options.commons = banks.beta.options.commons = custody::make_commons();
  banks.alpha.options.is_member = banks.beta.options.is_member = true;
  const std::vector<std::string> ids = numbered("a", 60);
  for (size_t i = 0; i < ids.size(); ++i) {
    banks.start_put({.id = ids[i]}, TwoBanks::content(ids[i], 90'000), 0s, [](const TwoBanks::Answer&) {});
    banks.time.run_for(i * 700us);
    banks.restart(i % 2 == 0 ? banks.alpha : banks.beta);
    banks.connect(300ms);
    ASSERT_THAT(banks.put_sized(ids[i], 90'000), HasReceipt(i + 1));
  }
  EXPECT_EQ(banks.inbox(), ids);
}

TEST(Commons, OnePeersHugeBatchLeavesTheOthersTheirInbox) {
  const custody::Options options{.inbox_bytes = 1'000'000, .commons = custody::make_commons(), .is_member = true};
  std::array<TwoBanks, 2> peers;
  for (TwoBanks& peer : peers) {
    peer.beta.options = options;
    peer.restart(peer.beta);
    peer.connect();
  }
  ASSERT_THAT(peers[0].put_sized("huge", 2'000'000), HasReceipt(1));
  EXPECT_THAT(peers[0].put_sized("next", 100, 5s), IsNotYet());
  for (uint64_t seq = 1; seq <= 4; ++seq)
    EXPECT_THAT(peers[1].put_sized(std::to_string(seq), 190'000, 5s), HasReceipt(seq));
  EXPECT_THAT(peers[1].put_sized("past its share", 190'000, 5s), IsNotYet());
}

}  // namespace
}  // namespace relaymesh::testing
