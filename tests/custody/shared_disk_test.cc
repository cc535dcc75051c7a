// Members of a group fill the same disks, and each hands out the same limits.

#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using Code = custody::Refusal::Code;

struct SharedDisk : ::testing::Test {
  void share(TwoBanks::Bank& bank, uint64_t room_bytes = 40'000'000) {
    bank.options.commons = commons;
    bank.options.is_member = true;
    bank.disk.set_capacity(store::kReserveBytes + room_bytes);
    banks.restart(bank);
    keep_granting(bank);
    banks.connect();
  }
  void keep_granting(TwoBanks::Bank& bank) {
    bank->set_grant(grant);
    banks.time.schedule(banks.time.now() + 100ms, [this, &bank] { keep_granting(bank); });
  }
  [[nodiscard]] store::RoomUse use() const { return custody::room_use(*commons); }

  store::Grant grant{.limit = 2'000'000};
  int requests = 0;
  std::shared_ptr<custody::Commons> commons = custody::make_commons([this] { ++requests; });
  TwoBanks banks;
};

TEST_F(SharedDisk, AnInboxWritesNothingOfABatchUntilAllOfItIsGranted) {
  share(banks.beta);
  EXPECT_THAT(banks.put_sized("large", 3'000'000, 2s), IsNotYet());
  EXPECT_EQ(banks.beta->inbox_stats(TwoBanks::kAlpha).problem, "");
  banks.time.run_for(5s);
  EXPECT_NE(banks.beta->inbox_stats(TwoBanks::kAlpha).problem, "");
  EXPECT_LT(banks.beta.disk.used_bytes(), 100'000);
  EXPECT_EQ(requests, 1);
  EXPECT_EQ(use().asked, 3'000'000);
  grant.limit = 3'000'000;
  EXPECT_THAT(banks.receipt("large"), HasReceipt(1));
  EXPECT_EQ(std::tuple(use().taken, use().unwritten, use().asked), std::tuple(3'000'000U, 0U, 0U));
}

TEST_F(SharedDisk, ABatchThatWasLetInAndGetsNoGrantIsReportedSoThatASmallNewcomerStandsAside) {
  share(banks.beta);
  EXPECT_THAT(banks.put_sized("large", 3'000'000, 7s), IsNotYet());
  EXPECT_EQ(use().oversized, 3'000'000);
}

TEST_F(SharedDisk, AnUploadWaitsForItsGrantAndIsThenRefused) {
  share(banks.alpha);
  EXPECT_THAT(banks.put_sized("large", 3'000'000), IsRefused(Code::kSpoolFull));
  EXPECT_EQ(std::tuple(use().taken, use().unwritten, use().asked), std::tuple(0U, 0U, 0U));
  banks.time.schedule(banks.time.now() + 2s, [&] { grant.limit = 3'000'000; });
  EXPECT_THAT(banks.put_sized("large", 3'000'000), HasReceipt(1));
}

TEST_F(SharedDisk, StoresOnTwoLoopsTakeFromOneGrant) {
  const auto budgets = custody::make_budgets();
  grant.limit = 5'000'000;
  for (TwoBanks::Bank* bank : {&banks.alpha, &banks.beta}) {
    commons = custody::make_commons(
        budgets, [this](Task task) { banks.time.schedule(banks.time.now(), std::move(task)); }, [] {});
    share(*bank);
  }
  EXPECT_THAT(banks.put_sized("large", 3'000'000, 2s), IsNotYet());
  EXPECT_EQ(custody::taken_bytes(*budgets), 3'000'000);
  grant.limit = 6'000'000;
  EXPECT_THAT(banks.receipt("large"), HasReceipt(1));
}

TEST_F(SharedDisk, ALowerLimitHoldsBeforeItsGrantHasReachedTheStore) {
  banks.alpha.options.latest_limit = [] { return 500'000; };
  share(banks.alpha);
  EXPECT_THAT(banks.put_sized("large", 1'000'000), IsRefused(Code::kSpoolFull));
}

TEST_F(SharedDisk, ASmallBatchIsNotHeldUpBehindIt) {
  share(banks.alpha);
  const auto large = banks.alpha->begin_upload(TwoBanks::kBeta, {.id = "large", .bytes = 3'000'000}).value();
  large->write(Buffer::copy_of(Bytes(1000)), [](const auto&) {});
  EXPECT_THAT(banks.put_sized("small", 1'000'000, 2s), HasReceipt(1));
  EXPECT_EQ(use().asked, 3'000'000);
}

TEST_F(SharedDisk, ABacklogOfSmallBatchesStopsAtTheGrant) {
  grant.limit = 5'000'000;
  share(banks.beta);
  for (const std::string& id : numbered("small", 10)) ASSERT_TRUE(banks.put_sized(id, 1'500'000, 5s));
  EXPECT_LT(banks.beta.disk.used_bytes(), 5'000'000);
  grant.limit = 16'500'000;
  EXPECT_THAT(banks.put_sized("last", 1'500'000), HasReceipt(11));
}

TEST_F(SharedDisk, OtherMembersCollectedCopiesCountAsRoom) {
  grant.limit = UINT64_MAX;
  share(banks.alpha);
  banks.alpha.disk.set_capacity(store::kReserveBytes + 1'000'000);
  banks.alpha.disk.set_others_bytes(39'000'000);
  banks.time.run_for(3s);
  EXPECT_THAT(banks.put_sized("large", 3'000'000), IsRefused(Code::kSpoolFull));
  grant.others_yield = 39'000'000;
  banks.time.run_for(200ms);
  EXPECT_THAT(banks.put_sized("large", 3'000'000), HasReceipt(1));
}

TEST(Commons, BacklogsThatMeetAtOneMemberDoNotStarveItsOtherPeers) {
  const auto member = [] { return custody::make_commons([] {}); };
  std::array<TwoBanks, 3> shards;
  const auto move = [](TwoBanks& shard, const std::shared_ptr<custody::Commons>& commons) {
    shard.alpha.options = {.spool_bytes = 1'000'000, .commons = commons, .is_member = true};
    shard.alpha.options.max_names = 30;
    shard.restart(shard.alpha);
    shard.alpha->set_grant({});
    shard.connect();
  };
  const auto meeting_place = member();
  for (TwoBanks& stuck : std::span(shards).first(2)) {
    move(stuck, member());
    for (const std::string& id : numbered("a", 20)) ASSERT_TRUE(stuck.put_sized(id, 35'000));
    move(stuck, meeting_place);
  }
  move(shards[2], meeting_place);
  EXPECT_THAT(shards[0].put_sized("more", 1000), IsRefused(Code::kSpoolFull));
  EXPECT_THAT(shards[2].put_sized("small", 1000), HasReceipt(1));
  EXPECT_THAT(shards[2].put_sized("past its part", 70'000), IsRefused(Code::kSpoolFull));
}

}  // namespace
}  // namespace relaymesh::testing
