// Members of a group fill the same disks, and each hands out the same limits.

#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using Code = custody::Refusal::Code;

struct SharedDisk : ::testing::Test {
  void share(TwoBanks::Bank& bank) {
    bank.options.commons = custody::make_commons(custody::Sharers{
        [this](uint64_t bytes) { most_told = std::max(most_told, bytes); },
        [this] { return most_told > 0 ? seniors : before; }, [this] { return most_told > 0 ? seniors : 0; }});
    bank.disk.set_capacity((128 << 20) + 6'000'000);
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
