// Members of a group fill the same disks, and each hands out the same limits.

#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using Code = custody::Refusal::Code;

struct SharedDisk : ::testing::Test {
  void share(TwoBanks::Bank& bank, uint64_t room_bytes = 6'000'000) {
    bank.options.commons = custody::make_commons(custody::Sharers{
        [this](uint64_t bytes) { most_told = std::max(most_told, bytes); },
        [this] { return most_told > 0 ? seniors : before; }, [this] { return most_told > 0 ? seniors : 0; }});
    bank.disk.set_capacity((128 << 20) + room_bytes);
    banks.restart(bank);
    banks.connect();
  }

  /// What the others have promised, before this machine has told of a promise and after.
  uint64_t before = 0;
  uint64_t seniors = 0;
  uint64_t most_told = 0;
  TwoBanks banks;
};

TEST_F(SharedDisk, RoomThatAnotherMachineHasPromisedIsNotGiven) {
  share(banks.beta);
  before = 4'000'000;
  EXPECT_THAT(banks.put_sized("large", 3'000'000, 5s), IsNotYet());
  EXPECT_EQ(most_told, 0);
  before = 0;
  EXPECT_THAT(banks.receipt("large"), HasReceipt(1));
  EXPECT_EQ(most_told, 3'000'000);
}

TEST_F(SharedDisk, ButASmallBatchIsNotHeldUp) {
  share(banks.beta);
  before = seniors = 8'000'000;
  EXPECT_THAT(banks.put_sized("small", 1'000'000, 5s), HasReceipt(1));
}

TEST_F(SharedDisk, ThoughABacklogOfThemIs) {
  share(banks.beta, 40'000'000);
  before = seniors = 50'000'000;
  for (const std::string& id : numbered("small", 10)) ASSERT_TRUE(banks.put_sized(id, 1'500'000, 5s));
  EXPECT_LT(banks.beta.disk.used_bytes(), 8'000'000);
  before = seniors = 0;
  EXPECT_THAT(banks.put_sized("last", 1'500'000), HasReceipt(11));
  before = seniors = 50'000'000;
  EXPECT_THAT(banks.put_sized("one more", 1000, 5s), HasReceipt(12));
}

TEST_F(SharedDisk, OfTwoThatPromisedItAtOnceTheJuniorWaits) {
  share(banks.beta);
  seniors = 4'000'000;
  EXPECT_THAT(banks.put_sized("large", 3'000'000, 5s), IsNotYet());
  EXPECT_LT(banks.beta.disk.used_bytes(), 2'000'000);
  seniors = 0;
  EXPECT_THAT(banks.receipt("large"), HasReceipt(1));
}

TEST_F(SharedDisk, OrRefusesItsUpload) {
  share(banks.alpha);
  seniors = 5'000'000;
  EXPECT_THAT(banks.put_sized("large", 3'000'000), IsRefused(Code::kSpoolFull));
  seniors = 0;
  EXPECT_THAT(banks.put_sized("large", 3'000'000), HasReceipt(1));
}

/// A batch has just been collected, and its space is slow to come back. The other machines see only what is free.
struct ReturningRoom : SharedDisk, ::testing::WithParamInterface<TwoBanks::Bank TwoBanks::*> {
  static constexpr uint64_t kRoomBytes = 75'000'000;
  static constexpr uint64_t kBatchBytes = 40'000'000;

  void SetUp() override {
    bank.options.retention = 0s;
    share(bank, kRoomBytes);
    banks.channel->window_bytes = 4'000'000;
    ASSERT_THAT(banks.put_sized("first", kBatchBytes), HasReceipt(1));
    bank->hold_space([] {});
    ASSERT_TRUE(banks.collect(1));
    banks.time.run_for(10s);
  }

  TwoBanks::Bank& bank = banks.*GetParam();
};

TEST_P(ReturningRoom, IsAwaitedBeforeALargeBatchTakesTheReserve) {
  uint64_t used_bytes = 0;
  banks.time.schedule(banks.time.now() + 5s, [&] {
    used_bytes = bank.disk.used_bytes();
    bank->release_space();
  });
  EXPECT_THAT(banks.put_sized("second", kBatchBytes), HasReceipt(2));
  banks.time.run_for(5s);
  EXPECT_LT(used_bytes, kRoomBytes);
}

TEST_P(ReturningRoom, ButNotByASmallOne) { EXPECT_THAT(banks.put_sized("small", 100'000, 1s), HasReceipt(2)); }

INSTANTIATE_TEST_SUITE_P(InASpoolAndAnInbox, ReturningRoom, ::testing::Values(&TwoBanks::alpha, &TwoBanks::beta));

TEST(Commons, BacklogsThatMeetAtOneMemberDoNotStarveItsOtherPeers) {
  const auto member = [] {
    const auto none = [] { return uint64_t{0}; };
    return custody::make_commons(custody::Sharers{[](uint64_t) {}, none, none});
  };
  std::array<TwoBanks, 3> shards;
  const auto move = [](TwoBanks& shard, const std::shared_ptr<custody::Commons>& commons) {
    shard.alpha.options = {.spool_bytes = 1'000'000, .commons = commons};
    shard.alpha.options.max_names = 30;
    shard.restart(shard.alpha);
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
