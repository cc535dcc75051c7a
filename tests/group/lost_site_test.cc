// Members restart while a site is lost. All times are virtual.

#include <gmock/gmock.h>

#include "group/virtual_group.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using group::MemberId;
using ::testing::HasSubstr;

const group::Members kAll{1, 2, 3, 4, 5};

/// Members 2 and 4 run, and are cut off from the rest. Member 3's disk has a backup from before that.
class LostSite : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group.run_until_whole(kAll));
    group.run_traffic(3s);
    backup = group.disk(3).snapshot();
    cut({2, 4}, {1, 3, 5}, true);
    ASSERT_TRUE(serves_after(2s));
  }
  void TearDown() override { EXPECT_EQ(group.violation, std::nullopt); }

  void cut(const group::Members& some, const group::Members& others, bool is_cut) {
    for (const MemberId one : some) {
      for (const MemberId other : others) {
        group.cut(one, other, is_cut);
        group.cut(other, one, is_cut);
      }
    }
  }

  bool serves_after(Duration wait) {
    group.run_traffic(wait);
    std::set<group::ShardId> shards;
    group.on_confirmed = [&](MemberId, group::ShardId shard) { shards.insert(shard); };
    group.run_traffic(500ms);
    group.on_confirmed = nullptr;
    return shards.size() == VirtualGroup::kBusyShards;
  }

  void expect_member_3_to_wait_on_its_old_disk() {
    group.kill(3);
    group.disk(3).restore(backup);
    group.register_values.clear();
    cut(kAll, kAll, false);
    cut({2, 4}, {1, 3, 5}, true);
    group.start(3);
    EXPECT_FALSE(serves_after(5s));
    EXPECT_THAT(group.member(3)->report().waits_for, HasSubstr("word from member 2 and 4"));
    cut(kAll, kAll, false);
    EXPECT_TRUE(group.run_until_whole(kAll));
  }

  VirtualGroup group{layout("ababw"), 1};
  SimulatedDisk::Image backup;
};

TEST_F(LostSite, TheOthersMayRestartOneAtATime) {
  for (const bool is_planned : {false, true}) {
    for (const MemberId id : {1, 5, 3}) {
      if (is_planned) group.member(id)->drain([] {});
      if (is_planned) group.run_traffic(3s);
      group.kill(id, !is_planned);
      group.run_traffic(3s);
      group.start(id);
      ASSERT_TRUE(serves_after(2s)) << int{id} << ' ' << is_planned;
      EXPECT_EQ(group.member(id)->report().waits_for, "");
    }
  }
}

TEST_F(LostSite, EvenOnAnOldOrEmptyDisk) {
  for (const SimulatedDisk::Image& image : {backup, SimulatedDisk::Image()}) {
    group.kill(3);
    group.disk(3).restore(image);
    group.register_values.clear();
    group.start(3);
    ASSERT_TRUE(serves_after(2s));
  }
}

TEST_F(LostSite, ButNotOneThatHasGoneOnWithThatSiteMeanwhile) {
  // The witness votes, and hears no more.
  group.on_sent = [&](MemberId to, const group::Message& message) {
    if (to == 3 && std::holds_alternative<group::Vote>(message)) group.cut(3, 5, true);
  };
  cut({1}, kAll, true);
  cut({2, 4}, {3}, false);
  group.run_traffic(5s);
  group.on_sent = nullptr;
  expect_member_3_to_wait_on_its_old_disk();
}

TEST_F(LostSite, NoHolderGoesOnWithThatSiteUnseen) {
  cut({1, 5}, {3}, true);
  cut({2, 4}, {3}, false);
  EXPECT_FALSE(serves_after(5s));
  EXPECT_THAT(group.member(2)->report().shards[0].problem, HasSubstr("start member 1 or 5"));
  group.kill(3);
  group.disk(3).restore(backup);
  group.register_values.clear();
  cut({1, 5}, {3}, false);
  cut({2, 4}, {3}, true);
  group.start(3);
  EXPECT_TRUE(serves_after(3s));
}

TEST_F(LostSite, UnlessTheStaffTakeOver) {
  for (const MemberId id : {1, 5}) group.kill(id);
  cut(kAll, kAll, false);
  EXPECT_FALSE(serves_after(3s));
  EXPECT_EQ(group.refusal_of_takeover(2, {1, 5}), "");
  EXPECT_TRUE(serves_after(5s));
}

/// They may still run, and would vouch for its vow to a later disk of that member.
TEST_F(LostSite, TheRemovalOfItsSuretiesFreesNoHolderEvenAfterARestart) {
  cut({1, 5}, {3}, true);
  cut({2, 4}, {3}, false);
  group.run_traffic(2s);
  for (const MemberId id : {1, 5}) {
    ASSERT_EQ(group.refusal_of_change(2, id, std::nullopt), "");
    EXPECT_FALSE(serves_after(3s));
  }
  group.kill(3, true);
  group.start(3);
  EXPECT_FALSE(serves_after(3s));
  EXPECT_EQ(group.member(3)->report().waits_for, "");
  EXPECT_THAT(group.member(2)->report().shards[0].problem, HasSubstr("take-over"));
  for (const MemberId id : {1, 5}) group.kill(id);
  EXPECT_EQ(group.refusal_of_takeover(2, {}), "");
  EXPECT_TRUE(serves_after(5s));
}

TEST_F(LostSite, NoEarlierReleaseOpensAHoldersDiskUntilTheSiteIsBack) {
  const auto pledges = [&] { return std::string(as_text(group.disk(3).snapshot().at("group"))); };
  EXPECT_TRUE(pledges().starts_with("relaymesh group 3\n"));
  cut(kAll, kAll, false);
  ASSERT_TRUE(group.run_until_whole(kAll));
  group.run_traffic(300ms);
  EXPECT_TRUE(pledges().starts_with("relaymesh group 2\n"));
}

TEST_F(LostSite, BothHoldersMayRestartTogether) {
  for (const MemberId id : {1, 3}) group.kill(id, true);
  for (const MemberId id : {1, 3}) group.start(id);
  known_bug("it stops", [&] { EXPECT_TRUE(serves_after(10s)) << "it stops"; });
  EXPECT_THAT(group.member(3)->report().waits_for, HasSubstr("word from member 2 and 4"));
}

TEST(LostSites, AMemberMayRestartWhileOneOfThreeThatHoldBatchesIsLost) {
  VirtualGroup group(layout("ababc"), 1);
  ASSERT_TRUE(group.run_until_whole(kAll));
  for (const MemberId id : {2, 4}) group.kill(id, true);
  group.time.run_for(2s);
  group.kill(3);
  group.start(3);
  group.time.run_for(5s);
  known_bug("word from member 2 and 4", [&] { EXPECT_EQ(group.member(3)->report().waits_for, ""); });
}

/// Disks and lines are slow, and the second may come before the group is whole again.
TEST(LostSites, ComeBackWholeAfterTwoTakeoversOnStarvedMachines) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    VirtualGroup group(layout("ababw"), seed);
    ASSERT_TRUE(group.run_until_whole(kAll));
    Random& random = group.time.random();
    group.most_delay = 1ms * (1 + random.below(40));
    for (int takeover = 0; takeover < 2; ++takeover) {
      const MemberId asked = 1 + random.below(2);
      const group::Members lost = asked == 1 ? group::Members{2, 4, 5} : group::Members{1, 3, 5};
      const bool are_killed = random.below(2) == 0;
      for (const MemberId id : kAll) group.set_disk_delay(id, 1ms * (1 + random.below(200)));
      for (const MemberId id : lost) are_killed ? group.kill(id, true) : group.isolate(id, true);
      group.run_traffic(1500ms);
      ASSERT_EQ(group.refusal_of_takeover(asked, lost, false), "");
      group.run_traffic(1ms * random.below(3000));
      for (const MemberId id : lost) are_killed ? group.start(id) : group.isolate(id, false);
      group.run_traffic(1ms * random.below(2500));
    }
    EXPECT_TRUE(group.run_until_whole(kAll)) << seed;
    EXPECT_EQ(group.violation, std::nullopt);
  }
}

}  // namespace
}  // namespace relaymesh::testing
