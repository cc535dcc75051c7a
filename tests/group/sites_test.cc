// Groups in several data centres. All times are virtual.
#include <gmock/gmock.h>

#include "group/election/pledges.h"
#include "group/election/sites.h"
#include "group/virtual_group.h"
#include "support/known_bug.h"

namespace relaymesh::testing::sites_test {
namespace {

using group::MemberId;
using group::Members;
using ::testing::HasSubstr;

const Members kAll{1, 2, 3, 4, 5};
constexpr MemberId kWitness = 5;

std::string weakness_of(std::string_view sites) { return group::Sites({layout(sites)}).weakness(); }

TEST(Layouts, ThoseThatCannotLoseASiteSaySo) {
  for (const char* sound : {"---", "abc", "ababw", "ababc", "aaabbbw"}) EXPECT_EQ(weakness_of(sound), "") << sound;
  EXPECT_THAT(weakness_of("abab"), HasSubstr("Add a witness"));
  EXPECT_THAT(weakness_of("bbaaaw"), HasSubstr("site a has half"));
  EXPECT_THAT(weakness_of("aabw"), HasSubstr("fewer than two members outside site a"));
  EXPECT_THAT(weakness_of("aaa"), HasSubstr("outside site a"));
  EXPECT_THAT(weakness_of("ab-"), HasSubstr("member 3"));
}

TEST(Layouts, AGroupIsNotFoundedOnHalfOfOne) {
  for (const char* sites : {"abw", "wabab", "-ab", "ab-"})
    EXPECT_FALSE(group::Member::first_directory(1, layout(sites))) << sites;
}

/// Members 1 and 3 are in site a, and 2 and 4 in site b.
class TwoSites : public ::testing::Test {
 protected:
  void SetUp() override {
    for (const MemberId id : kAll) group.added_delays[id] = 5ms;
    settle();
    group.on_confirmed = [this](MemberId owner, group::ShardId shard) {
      const group::Record record = group.member(owner)->report().shards[shard].record;
      ++(record.owner % 2 == record.second % 2 ? in_one_site : in_both);
    };
  }
  void TearDown() override { EXPECT_EQ(group.violation, std::nullopt); }

  void settle() {
    ASSERT_TRUE(group.run_until_whole(kAll));
    group.run_traffic(5s);
    group.longest_gap = {};
    in_one_site = in_both = 0;
    EXPECT_EQ(problem(), "");
  }
  std::string problem(MemberId asked = kWitness) { return group.member(asked)->report().site_problem; }
  /// Of the busy shards, over the next seconds.
  Duration longest_gap() {
    group.run_traffic(3s);
    std::array<size_t, VirtualGroup::kBusyShards> before{};
    for (group::ShardId shard = 0; shard < VirtualGroup::kBusyShards; ++shard) before[shard] = group.confirmed(shard);
    group.run_traffic(1s);
    for (group::ShardId shard = 0; shard < VirtualGroup::kBusyShards; ++shard) {
      if (group.confirmed(shard) == before[shard]) return 4s;
    }
    return std::ranges::max(group.longest_gap);
  }
  void set_cut(const Members& site, bool is_cut) {
    for (const MemberId inside : site) {
      for (const MemberId outside : kAll) {
        if (site.contains(outside)) continue;
        group.cut(inside, outside, is_cut);
        group.cut(outside, inside, is_cut);
      }
    }
  }

  const std::array<Members, 3> sites{Members{1, 3}, Members{2, 4}, Members{kWitness}};
  VirtualGroup group{layout("ababw"), 1};
  size_t in_one_site = 0;
  size_t in_both = 0;
};

TEST_F(TwoSites, ShareTheShardsAndTheWitnessHoldsNone) {
  std::map<MemberId, int> owned;
  for (const group::ShardReport& shard : group.member(kWitness)->report().shards) {
    ++owned[shard.record.owner];
    EXPECT_NE(shard.record.owner % 2, shard.record.second % 2);
    EXPECT_EQ(shard.copies, 4U);
  }
  EXPECT_EQ(owned, (std::map<MemberId, int>{{1, 6}, {2, 6}, {3, 6}, {4, 6}}));
  EXPECT_THAT(group.disk(kWitness).snapshot(), ::testing::ElementsAre(::testing::Key("group"), ::testing::Key("redo")));
  const VirtualGroup::RegisterValues before = group.register_values;
  group.run_traffic(10s);
  EXPECT_EQ(group.register_values, before);
}

TEST_F(TwoSites, GoOnSoonAfterAnySiteLosesPower) {
  for (const Members& site : sites) {
    for (const MemberId id : site) group.kill(id, true);
    EXPECT_LT(longest_gap(), 1s);
    for (const MemberId id : site) group.start(id);
    settle();
  }
}

TEST_F(TwoSites, OneThatReturnsGetsACopyOfEveryShardBeforeASecondOfAny) {
  for (const MemberId id : sites[1]) group.kill(id, true);
  group.run_traffic(3s);
  for (const MemberId id : sites[1]) group.start(id);
  const auto report = [&] { return group.member(1)->report(); };
  const auto owned_with = [&](uint32_t copies) {
    return std::ranges::count_if(report().shards,
                                 [&](const auto& one) { return one.record.owner == 1 && one.copies == copies; });
  };
  ASSERT_GE(owned_with(2), 6);
  ASSERT_TRUE(group.time.run_until([&] { return owned_with(4) > 0; }, 30s));
  // An owner makes two at a time.
  EXPECT_LE(owned_with(2), 1);
}

TEST_F(TwoSites, GoOnSoonAfterAnySiteIsPausedOrCutOff) {
  for (const Members& site : sites) {
    for (const MemberId id : site) group.set_paused(id, true);
    EXPECT_LT(longest_gap(), 1s);
    for (const MemberId id : site) group.set_paused(id, false);
    settle();
    set_cut(site, true);
    EXPECT_LT(longest_gap(), 1s);
    set_cut(site, false);
    settle();
  }
}

TEST_F(TwoSites, GoOnWhenOnlyTheLineBetweenThemIsCut) {
  for (const MemberId one : sites[0]) {
    for (const MemberId other : sites[1]) {
      group.cut(one, other, true);
      group.cut(other, one, true);
    }
  }
  EXPECT_LT(longest_gap(), 2s);
  const VirtualGroup::RegisterValues before = group.register_values;
  group.run_traffic(5s);
  EXPECT_EQ(group.register_values, before);
  EXPECT_THAT(problem(), HasSubstr("counts as lost"));
}

TEST_F(TwoSites, ConfirmNothingInOneSiteWhileAMemberOfTheOtherWorks) {
  for (const MemberId id : kAll) {
    group.kill(id, id % 2 == 0);
    EXPECT_LT(longest_gap(), 1s);
    group.start(id);
    ASSERT_TRUE(group.run_until_whole(kAll));
    group.run_traffic(4s);
    group.set_paused(id, true);
    EXPECT_LT(longest_gap(), 1s);
    group.set_paused(id, false);
    group.run_traffic(4s);
    ASSERT_TRUE(group.run_until_whole(kAll));
  }
  EXPECT_GT(in_both, 1000U);
  EXPECT_EQ(in_one_site, 0U);
}

TEST_F(TwoSites, WaitForASiteThatIsOnlySlow) {
  for (const MemberId id : sites[1]) group.set_paused(id, true);
  group.run_traffic(260ms);
  for (const MemberId id : sites[1]) {
    group.set_paused(id, false);
    group.set_disk_delay(id, 400ms);
  }
  group.run_traffic(20s);
  EXPECT_GT(in_both, 100U);
  EXPECT_EQ(in_one_site, 0U);
}

TEST_F(TwoSites, ConfirmInBothAfterAllLosePower) {
  for (const MemberId id : kAll) group.kill(id, true);
  for (const MemberId id : kAll) group.start(id);
  group.run_traffic(10s);
  EXPECT_GT(in_both, 100U);
  EXPECT_EQ(in_one_site, 0U);
}

TEST_F(TwoSites, OneThatReturnsEmptyCountsAsLostUntilTheOtherCanGo) {
  for (const MemberId id : sites[0]) {
    group.kill(id, true);
    group.disk(id).restore({});
  }
  group.run_traffic(3s);
  EXPECT_EQ(problem(), "site a is lost");
  for (const MemberId id : sites[0]) group.start(id);
  std::set<std::string> said;
  for (int turn = 0; turn < 1000 && !said.contains(""); ++turn) {
    group.run_traffic(20ms);
    said.insert(problem());
  }
  EXPECT_THAT(said, ::testing::IsSupersetOf({"site a counts as lost until it has caught up", ""}));
  for (const MemberId id : sites[1]) group.kill(id, true);
  EXPECT_LT(longest_gap(), 1s);
}

TEST_F(TwoSites, OneThatWillNotReturnIsReplaced) {
  for (const MemberId id : sites[0]) group.kill(id, true);
  group.run_traffic(2s);
  for (const MemberId id : {6, 7}) {
    group.start(id);
    EXPECT_THAT(group.refusal_of_change(2, id, "there"), HasSubstr("must name its site"));
    EXPECT_EQ(group.refusal_of_change(2, {.member = id, .address = "there", .site = "c"}), "");
  }
  for (const MemberId id : sites[0]) {
    group.run_traffic(2s);
    EXPECT_EQ(group.refusal_of_change(2, id, std::nullopt), "");
  }
  EXPECT_TRUE(group.run_until_whole({2, 4, 5, 6, 7}));
  EXPECT_EQ(problem(), "");
}

TEST_F(TwoSites, AChangeThatWouldStopAShardIsRefused) {
  for (const MemberId id : sites[0]) group.kill(id);
  group.run_traffic(2s);
  EXPECT_THAT(group.refusal_of_change(2, kWitness, std::nullopt), HasSubstr("too few members answer"));
  EXPECT_THAT(group.refusal_of_change(2, 4, std::nullopt), HasSubstr("too few members answer"));
  EXPECT_THAT(group.refusal_of_change(2, {.member = 4, .address = "anywhere", .is_witness = true}),
              HasSubstr("fewer than two that hold batches"));
  EXPECT_LT(longest_gap(), 1s);
}

TEST_F(TwoSites, NoHolderBecomesAWitnessForTheSakeOfAMemberThatCannotCatchUp) {
  for (const MemberId id : sites[1]) group.kill(id);
  group.run_traffic(2s);
  group.start(2);
  group.run_traffic(2s);
  EXPECT_THAT(group.refusal_of_change(1, {.member = 3, .address = "anywhere", .is_witness = true}),
              HasSubstr("fewer than two that hold batches"));
  EXPECT_LT(longest_gap(), 1s);
}

TEST_F(TwoSites, AWitnessThatReachesMoreRelaysOrNoneMovesNothing) {
  const VirtualGroup::RegisterValues before = group.register_values;
  for (const uint64_t relays : {uint64_t{0}, 3 * VirtualGroup::kRelays}) {
    group.member(kWitness)->set_reach(relays);
    group.run_traffic(6s);
    for (const group::MemberReport& member : group.member(1)->report().members) EXPECT_EQ(member.problem, "");
  }
  EXPECT_EQ(group.register_values, before);
}

TEST_F(TwoSites, CannotLoseOneWhileTheOtherDoesNotHearTheWitness) {
  for (const MemberId id : sites[1]) group.cut(kWitness, id, true);
  group.run_traffic(2s);
  EXPECT_EQ(problem(1), "member 2 does not hear member 5");
  for (const MemberId id : sites[1]) group.cut(kWitness, id, false);
  settle();
}

TEST_F(TwoSites, CannotLoseOneWhileAMemberLacksANodeOfTheRegister) {
  group.lack_a_register_node = {4};
  group.run_traffic(1s);
  for (const MemberId id : kAll) EXPECT_EQ(problem(id), "member 4 cannot use every node of etcd");
}

TEST_F(TwoSites, CannotLoseOneWithoutTheRegisterButCanThenTakeOver) {
  group.register_is_down = true;
  group.run_traffic(1s);
  for (const MemberId id : kAll) EXPECT_EQ(problem(id), "member 1 cannot use etcd");
  EXPECT_THAT(group.refusal_of_takeover(2, {}), HasSubstr("Mend etcd"));
  for (const MemberId id : sites[0]) group.kill(id, true);
  group.run_traffic(2s);
  EXPECT_EQ(group.refusal_of_takeover(2, sites[0]), "");
  group.run_traffic(5s);
  group.longest_gap = {};
  EXPECT_LT(longest_gap(), 2s);
}

TEST_F(TwoSites, CannotLoseOneWhileTheOtherLacksRelays) {
  for (const MemberId id : kAll) group.member(id)->set_silent_relays({static_cast<NodeId>(id % 2)});
  group.run_traffic(1s);
  EXPECT_EQ(problem(), "member 1 lacks a relay that member 2 reaches");
  for (const MemberId id : kAll) group.member(id)->set_silent_relays({NodeId{1}});
  group.run_traffic(1s);
  EXPECT_EQ(problem(), "");
  for (const MemberId id : sites[1]) group.member(id)->set_reach(0);
  group.run_traffic(10s);
  for (const MemberId id : kAll) EXPECT_EQ(problem(id), "member 2 reaches no relay");
}

TEST_F(TwoSites, CannotLoseOneWhileTheDiskOfTheWitnessHangs) {
  group.set_disk_hangs(kWitness, true);
  group.run_traffic(7s);
  for (const MemberId id : kAll) EXPECT_EQ(problem(id), "the disk of member 5 does not answer");
  for (const MemberId id : sites[1]) group.kill(id, true);
  group.run_traffic(2s);
  EXPECT_THAT(group.refusal_of_takeover(1, sites[1]), HasSubstr("member 5 does not answer. Mend that, or stop"));
}

TEST_F(TwoSites, CannotLoseOneInTheFirstSecondsThatTheDiskOfTheWitnessHangs) {
  group.set_disk_hangs(kWitness, true);
  group.run_traffic(2s);
  known_bug("still says", [&] { EXPECT_NE(problem(1), "") << "it still says that it can lose a site"; });
}

TEST_F(TwoSites, AMemberOfAnEarlierReleaseTakesNoPart) {
  group.kill(3);
  EXPECT_THAT(as_text(replayed(group.disk(3))->read_once(group::kPledgesName, 0, 18)->view()), "relaymesh group 2\n");
  group.disk(3).restore({});
  group.too_old = {3};
  group.start(3);
  EXPECT_LT(longest_gap(), 1s);
  EXPECT_NE(group.member(3)->report().waits_for, "");
}

TEST(NamingSites, OneMemberAtATimeStopsNothing) {
  VirtualGroup group(3, 1);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  EXPECT_TRUE(group.member(1)->report().sites.empty());
  for (const MemberId id : kAll) group.start(id);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  for (const group::Listing& next : layout("ababw")) EXPECT_EQ(group.refusal_of_change(1, next), "");
  EXPECT_TRUE(group.run_until_whole(kAll));
  // A new address leaves its site and its part as they were.
  EXPECT_EQ(group.refusal_of_change(1, kWitness, "elsewhere"), "");
  group.run_traffic(5s);
  EXPECT_TRUE(group.member(2)->report().members.back().is_witness);
  EXPECT_EQ(group.member(2)->report().site_problem, "");
  EXPECT_LT(std::ranges::max(group.longest_gap), 1s);
  EXPECT_EQ(group.violation, std::nullopt);
}

}  // namespace
}  // namespace relaymesh::testing::sites_test
