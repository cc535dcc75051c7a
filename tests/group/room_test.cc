// Each member hands out the room on its own disk. All times are virtual.
#include <gtest/gtest.h>

#include "group/room/allotment.h"
#include "group/virtual_group.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using group::Allotment;
using group::MemberId;

/// Three greedy members, whose news and limits are on their way for any length of time.
TEST(Allotment, NeverLetsMoreBeTakenThanFits) {
  constexpr uint64_t kRoom = 1000;
  struct Greedy {
    Allotment::Taker own;
    Allotment::Taker as_heard;
    uint64_t limit = 0;
    std::deque<Allotment::Taker> news;
    std::deque<std::pair<uint64_t, uint64_t>> limits;
  };
  Random random = Random::from_seed(1);
  Allotment allotment;
  std::array members{Greedy{{1}, {1}}, Greedy{{2}, {2}}, Greedy{{3}, {3}}};
  uint64_t used = 0;
  uint64_t large_batches = 0;
  for (int step = 0; step < 1'000'000; ++step) {
    Greedy& member = members.at(random.below(members.size()));
    store::RoomUse& use = member.own.use;
    switch (random.below(8)) {
      case 0:
        if (use.asked == 0 || random.below(8) == 0) use.asked = 1 + random.below(kRoom >> random.below(6));
        if (use.taken + use.asked > member.limit) break;
        large_batches += use.asked > kRoom * 3 / 4 ? 1 : 0;
        use = {use.taken + use.asked, use.unwritten + use.asked};
        break;
      case 1:
        used += std::exchange(use.unwritten, 0);
        break;
      case 2:
        if (random.below(8) == 0) used = random.below(used + 1) / 2;
        break;
      case 3:
        member.news.push_back(member.own);
        break;
      case 4:
        for (; !member.news.empty() && random.below(4) != 0; member.news.pop_front())
          member.as_heard = member.news.front();
        break;
      case 5:
        allotment.allot(kRoom - used, {members[0].as_heard, members[1].as_heard, members[2].as_heard});
        for (Greedy& each : members) each.limits.emplace_back(allotment.round(), allotment.limit_of(each.own.member));
        break;
      default:
        for (; !member.limits.empty() && random.below(4) != 0; member.limits.pop_front())
          std::tie(member.own.heard_round, member.limit) = member.limits.front();
    }
    uint64_t promised = 0;
    for (const Greedy& each : members) promised += each.own.use.unwritten;
    ASSERT_LE(used + promised, kRoom) << step;
  }
  EXPECT_GT(large_batches, 10U);
}

TEST(Allotment, TheLargestAmountsGiveWayFirst) {
  EXPECT_EQ(group::level_within({10, 50, 100}, 160), UINT64_MAX);
  EXPECT_EQ(group::level_within({10, 50, 100}, 130), 70U);
  EXPECT_EQ(group::level_within({10, 50, 100}, 70), 30U);
}

/// Members 1 to 3 own shards 0 to 2, and the third has the smallest disk.
class TightDisk : public ::testing::Test {
 protected:
  static constexpr uint64_t kMiB = 1 << 20;

  void SetUp() override {
    ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
    set_room(400 * kMiB);
    group.time.run_for(5s);
    for (const MemberId id : {1, 2, 3}) ASSERT_EQ(group.member(1)->owner(id - 1), id);
  }

  void set_room(uint64_t bytes) {
    group.disk(3).set_capacity(group.disk(3).used_bytes() + store::kReserveBytes + bytes);
  }
  void ask(MemberId id, uint64_t bytes) {
    group.room_uses[id].asked = bytes;
    group.member(id)->ask_for_room();
  }
  uint64_t credit(MemberId id) { return group::less(group.grants[id - 1].limit, group.room_uses[id].taken); }

  VirtualGroup group{3, 1};
};

TEST_F(TightDisk, GrantsOneOfTwoBatchesThatDoNotBothFitAndKeepsRoomForSmallOnes) {
  EXPECT_GT(credit(1), 50 * kMiB);
  ask(1, 250 * kMiB);
  ask(2, 250 * kMiB);
  for (int look = 0; look < 400; ++look) {
    group.time.run_for(1ms);
    ASSERT_LE(credit(1) + credit(2) + credit(3), 401 * kMiB);
  }
  EXPECT_GE(credit(1), 250 * kMiB);
  group.room_uses[1] = {.taken = 250 * kMiB, .unwritten = 250 * kMiB};
  group.time.run_for(10s);
  EXPECT_LT(credit(2), 150 * kMiB);
  EXPECT_GT(credit(3), 10 * kMiB);
  // The upload is given up.
  group.room_uses[1].unwritten = 0;
  group.time.run_for(500ms);
  EXPECT_GE(credit(2), 250 * kMiB);
}

TEST_F(TightDisk, AGrantComesInARoundTripAndEndsWithItsMember) {
  ask(1, 250 * kMiB);
  group.time.run_for(10ms);
  ASSERT_GE(credit(1), 250 * kMiB);
  group.room_uses[1] = {.taken = 250 * kMiB, .unwritten = 250 * kMiB};
  ask(2, 390 * kMiB);
  group.kill(1, true);
  group.time.run_for(1500ms);
  EXPECT_GE(credit(2), 390 * kMiB);
}

TEST_F(TightDisk, StillLimitsAnOwnerThatItNoLongerHears) {
  group.cut(1, 3, true);
  group.time.run_for(2s);
  EXPECT_GT(credit(1), 50 * kMiB);
  EXPECT_LT(credit(1), 100 * kMiB);
}

TEST_F(TightDisk, KeepsItsReserveWhenItsMemberReturns) {
  set_room(kMiB);
  group.set_paused(3, true);
  group.time.run_for(2s);
  const Bytes bytes(8 * kMiB);
  ASSERT_GT(credit(1), bytes.size());
  ASSERT_TRUE(group.disk_of_store(1, 0)->create("bulk").value()->write(0, std::array{ByteView(bytes)}));
  const uint64_t before = group.disk(3).used_bytes();
  group.set_paused(3, false);
  group.time.run_for(3s);
  known_bug("into the reserve",
            [&] { EXPECT_LT(group.disk(3).used_bytes(), before + 2 * kMiB) << "into the reserve"; });
}

TEST_F(TightDisk, SpaceThatHasYetToComeBackIsNotGranted) {
  group.yields[1].returning = 300 * kMiB;
  ask(1, 500 * kMiB);
  group.time.run_for(5s);
  EXPECT_LT(credit(1), 400 * kMiB);
  EXPECT_GT(credit(3), 10 * kMiB);
  set_room(700 * kMiB);
  group.time.run_for(2s);
  EXPECT_GE(credit(1), 500 * kMiB);
}

TEST_F(TightDisk, AnotherMembersCopiesGiveWayOnlyToABatchThatThenFits) {
  group.yields[1].retained = 2000 * kMiB;
  group.time.run_for(1s);
  EXPECT_EQ(group.grants[1].most_retained, UINT64_MAX);
  EXPECT_EQ(group.grants[0].others_yield, 2000 * kMiB);
  EXPECT_EQ(group.grants[1].others_yield, 0U);
  ask(1, 3000 * kMiB);
  group.time.run_for(1s);
  EXPECT_EQ(group.grants[1].most_retained, UINT64_MAX);
  ask(1, 1600 * kMiB);
  group.time.run_for(1s);
  EXPECT_NEAR(group.grants[1].most_retained, 700 * kMiB, kMiB);
  // While their space is on its way back, no more go.
  group.yields[1] = {.retained = 690 * kMiB, .returning = 1310 * kMiB};
  group.time.run_for(1s);
  EXPECT_EQ(group.grants[1].most_retained, UINT64_MAX);
}

TEST_F(TightDisk, OneThatAnotherProgramFillsSoonLimitsNothing) {
  group.yields[1].retained = 2000 * kMiB;
  group.disk(3).set_capacity(group.disk(3).used_bytes() + 100 * kMiB);
  for (int look = 0; look < 200; ++look) {
    group.time.run_for(50ms);
    ASSERT_GE(group.grants[1].most_retained, 1700 * kMiB);
  }
  EXPECT_EQ(group.grants[1].most_retained, UINT64_MAX);
  EXPECT_GT(credit(1), 1000 * kMiB);
}

}  // namespace
}  // namespace relaymesh::testing
