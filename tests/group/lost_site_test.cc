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

TEST_F(LostSite, AMemberThatHasGoneOnWithItWaitsForItOnAnOldDisk) {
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
