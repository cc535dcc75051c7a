#include <gmock/gmock.h>

#include "group/election/placement.h"
#include "group/virtual_group.h"

namespace relaymesh::testing {
namespace {

using group::MemberId;
using ::testing::HasSubstr;

/// All times are virtual.
class Group : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group.run_until_whole(all));
    group.run_traffic(5s);
    group.longest_gap = {};
  }
  void TearDown() override { EXPECT_EQ(group.violation, std::nullopt); }

  group::Record record(MemberId asked = 1) { return group.member(asked)->report().shards[0].record; }
  /// Of the busy shards, over the next seconds.
  Duration longest_gap() {
    const size_t before = group.confirmed(0);
    group.run_traffic(4s);
    return group.confirmed(0) > before + 20 ? std::ranges::max(group.longest_gap) : 4s;
  }

  /// Each whole copy has a name of its own.
  std::vector<std::string> copies_on(MemberId id, group::ShardId shard = 0) {
    std::vector<std::string> names;
    for (const auto& [name, bytes] : group.disk(id).snapshot()) {
      if (name.starts_with(group::key_of(shard)) && name.ends_with("position")) names.push_back(name);
    }
    return names;
  }

  const group::Members all{1, 2, 3};
  VirtualGroup group{3, 1};
};

TEST_F(Group, SharesItsShardsAndThenStartsNoTerm) {
  std::map<MemberId, int> owned;
  for (group::ShardId shard = 0; shard < group::kShards; ++shard) ++owned[group.member(2)->owner(shard).value()];
  EXPECT_EQ(owned.size(), 3U);
  const VirtualGroup::RegisterValues before = group.register_values;
  group.run_traffic(20s);
  EXPECT_EQ(group.register_values, before);
}

TEST_F(Group, GoesOnSoonAfterAnOwnerIsKilled) {
  group.kill(record().owner);
  EXPECT_LT(longest_gap(), 500ms);
}

TEST_F(Group, GoesOnSoonAfterAnOwnerLosesPower) {
  group.kill(record().owner, true);
  EXPECT_LT(longest_gap(), 700ms);
}

TEST_F(Group, AnOwnerThatWasPausedOrCutOffShowsNothingOld) {
  const MemberId owner = record().owner;
  group.set_paused(owner, true);
  EXPECT_LT(longest_gap(), 700ms);
  group.set_paused(owner, false);
  ASSERT_TRUE(group.run_until_whole(all));
  group.run_traffic(5s);
  group.isolate(record().owner, true);
  EXPECT_LT(longest_gap(), 700ms);
}

TEST_F(Group, AMemberThatDrainsHoldsNothingAndCostsLessThanACrash) {
  const MemberId owner = record().owner;
  bool is_drained = false;
  group.member(owner)->drain([&] { is_drained = true; });
  group.run_traffic(1s);
  EXPECT_TRUE(is_drained);
  for (const group::ShardReport& shard : group.member(owner)->report().shards)
    EXPECT_FALSE(shard.record.is_held_by(owner));
  group.kill(owner);
  EXPECT_LT(longest_gap(), 400ms);
}

TEST_F(Group, WaitsForItsHoldersAndSaysSo) {
  const group::Record held = record();
  const auto third = static_cast<MemberId>(1 + 2 + 3 - held.owner - held.second);
  group.kill(held.owner);
  group.kill(held.second);
  group.run_traffic(3s);
  EXPECT_EQ(group.member(third)->owner(0), std::nullopt);
  EXPECT_THAT(group.member(third)->report().shards[0].problem, HasSubstr("more than half"));
  group.start(held.owner);
  group.run_traffic(3s);
  EXPECT_THAT(group.member(held.owner)->report().waits_for, HasSubstr(fmt::format("word from member {}", held.second)));
  group.start(held.second);
  EXPECT_TRUE(group.run_until_whole(all));
}

TEST_F(Group, RefusesWhenTwoDisksAreEmpty) {
  for (const MemberId id : {record().owner, record().second}) {
    group.kill(id);
    group.disk(id).restore({});
  }
  const size_t before = group.confirmed(0);
  for (const MemberId id : all) group.start(id);
  EXPECT_FALSE(group.run_until_whole(all, 10s));
  EXPECT_EQ(group.confirmed(0), before);
}

TEST_F(Group, ReplacesAMemberThatWillNotReturn) {
  group.kill(3);
  group.start(4);
  std::vector<bool> answers;
  const auto note = [&](const Status& status) { answers.push_back(status.has_value()); };
  for (const auto& [id, address] :
       std::vector<std::pair<MemberId, std::optional<std::string>>>{{3, {}}, {4, "there"}, {3, {}}}) {
    group.member(1)->change_member(listing(id, address), note);
    group.run_traffic(200ms);
  }
  EXPECT_THAT(answers, ::testing::ElementsAre(false, true, true));
  EXPECT_TRUE(group.run_until_whole({1, 2, 4}));
  EXPECT_LT(longest_gap(), 500ms);
}

TEST_F(Group, ListsARemovedMemberThatRunsOnlyUntilItMayStop) {
  group.start(4);
  group.member(1)->change_member({4, "there"}, [](const Status&) {});
  ASSERT_TRUE(group.run_until_whole({1, 2, 3, 4}));
  group.member(1)->change_member(listing(2, std::nullopt), [](const Status&) {});
  group.run_traffic(20ms);
  EXPECT_EQ(group.member(1)->report().members.size(), 4U);
  ASSERT_TRUE(group.run_until_whole({1, 3, 4}));
  group.run_traffic(200ms);
  for (const MemberId id : {1, 2, 3, 4}) EXPECT_EQ(group.member(id)->report().members.size(), 3U) << int{id};
}

TEST_F(Group, ARemovedMemberKeepsItsVoteUntilAnotherHasItsCopy) {
  group.start(4);
  group.member(1)->change_member({4, "there"}, [](const Status&) {});
  ASSERT_TRUE(group.run_until_whole({1, 2, 3, 4}));
  group.run_traffic(5s);
  group.member(1)->change_member(listing(4, std::nullopt), [](const Status&) {});
  std::set<group::ShardId> left;
  for (int step = 0; step < 2000 && left.size() < group::kShards; ++step) {
    group.time.run_for(5ms);
    const group::GroupReport report = group.member(1)->report();
    for (group::ShardId shard = 0; shard < group::kShards; ++shard) {
      if (report.shards[shard].record.roster != all || !left.insert(shard).second) continue;
      for (const MemberId id : all) EXPECT_EQ(copies_on(id, shard).size(), 1U) << int{id} << " of " << int{shard};
    }
  }
  EXPECT_EQ(left.size(), group::kShards);
}

TEST_F(Group, AShortAbsenceCostsNoWholeCopy) {
  for (const bool is_paused : {true, false}) {
    const MemberId absent = record().second;
    const std::vector<std::string> before = copies_on(absent);
    is_paused ? group.set_paused(absent, true) : group.isolate(absent, true);
    group.run_traffic(5s);
    is_paused ? group.set_paused(absent, false) : group.isolate(absent, false);
    ASSERT_TRUE(group.run_until_whole(all));
    group.run_traffic(5s);
    EXPECT_EQ(copies_on(absent), before);
  }
}

TEST_F(Group, AHandoverCostsNoWholeCopy) {
  group.most_delay = 10ms;
  const MemberId first = record().owner;
  for (int round = 0; round < 4; ++round) {
    std::map<MemberId, std::vector<std::string>> before;
    for (const MemberId id : all) before[id] = copies_on(id);
    std::array<double, group::kShards> weights{};
    // The heaviest shard goes to the first member, and the next to another.
    weights[0] = 2;
    weights[1] = round % 2 == 0 ? 3 : 1;
    for (const MemberId id : all) group.member(id)->set_weights(weights);
    group.run_traffic(3s);
    EXPECT_EQ(record().owner == first, round % 2 == 1);
    for (const MemberId id : all) EXPECT_EQ(copies_on(id), before[id]) << int{id};
  }
}

TEST_F(Group, AMoveThatEvensTheLoadWaitsUpToAMinuteForABusyShard) {
  const MemberId first = record().owner;
  group.hosts_are_busy = true;
  for (const MemberId id : all) group.member(id)->set_weights({2, 3});
  group.time.run_for(50s);
  EXPECT_EQ(record().owner, first);
  group.time.run_for(15s);
  EXPECT_NE(record().owner, first);
}

TEST_F(Group, ABriefingPassesToEveryNewOwnerUntilAllRestart) {
  const Bytes briefing{1, 2, 3};
  group.briefing(record().owner, 0) = briefing;
  group.run_traffic(100ms);
  const std::vector<std::function<void(MemberId)>> moves{
      [&](MemberId owner) { group.member(owner)->drain([] {}); }, [&](MemberId owner) { group.kill(owner, true); },
      [&](MemberId owner) { group.member(owner)->set_reach(VirtualGroup::kRelays - 1); },
      [&](MemberId owner) {
        const MemberId second = record().second;
        group.kill(second);
        group.start(second);
        group.run_traffic(1s);
        group.kill(owner);
      }};
  for (const auto& move : moves) {
    const MemberId first = record().owner;
    move(first);
    group.run_traffic(6s);
    const MemberId next = record(first % 3 + 1).owner;
    ASSERT_NE(next, first);
    EXPECT_EQ(group.briefing(next, 0), briefing);
    group.kill(first);
    group.start(first);
    group.run_traffic(6s);
    ASSERT_EQ(record().owner, first);
    EXPECT_EQ(group.briefing(first, 0), briefing);
  }
  for (const MemberId id : all) group.kill(id);
  for (const MemberId id : all) group.start(id);
  ASSERT_TRUE(group.run_until_whole(all));
  EXPECT_EQ(group.briefing(record().owner, 0), Bytes());
}

TEST_F(Group, ABriefingThatWasWithdrawnDoesNotComeBackWithAMemberThatMissedThat) {
  const group::Record held = record();
  group.briefing(held.owner, 0) = {1};
  group.run_traffic(100ms);
  group.isolate(held.second, true);
  group.briefing(held.owner, 0).clear();
  group.run_traffic(2s);
  group.isolate(held.second, false);
  group.run_traffic(5s);
  group.kill(held.owner);
  group.run_traffic(2s);
  ASSERT_EQ(record(held.second).owner, held.second);
  EXPECT_EQ(group.briefing(held.second, 0), Bytes());
}

TEST_F(Group, AHolderSyncsOnceForMostCommitsAndAFollowerSeldom) {
  group.run_traffic(1s);
  const group::Record held = record();
  std::map<MemberId, uint64_t> syncs;
  for (const MemberId id : all) syncs[id] = group.disk(id).syncs();
  for (int entry = 0; entry < 100; ++entry) {
    group.append(held.owner, 0);
    group.time.run_for(20ms);
  }
  for (const MemberId id : all) {
    const uint64_t made = group.disk(id).syncs() - syncs[id];
    EXPECT_TRUE(held.is_held_by(id) ? made >= 100 && made < 200 : made < 20) << int{id} << " made " << made;
  }
}

TEST(PlannedMove, EndsThoughTheRegisterFailsAtAnyMomentOfIt) {
  for (Duration into = 0ms; into < 60ms; into += 4ms) {
    VirtualGroup group{3, 1};
    ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
    group.run_traffic(4s);
    group.member(group.member(1)->owner(0).value())->drain([] {});
    group.time.run_for(into);
    group.register_is_down = true;
    group.run_traffic(3s);
    for (const group::ShardReport& shard : group.member(1)->report().shards)
      EXPECT_TRUE(shard.is_served) << into.count();
    EXPECT_EQ(group.violation, std::nullopt);
  }
}

TEST(PlannedMove, EndsThoughTheRegisterHangsAtAnyMomentOfIt) {
  for (const Duration patience : {1500ms, 1700ms, 3000ms}) {
    for (Duration into = 0ms; into < 60ms; into += 12ms) {
      VirtualGroup group{3, 1};
      ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
      group.run_traffic(4s);
      group.register_patience = patience;
      group.member(group.member(1)->owner(0).value())->drain([] {});
      group.time.run_for(into);
      group.register_is_down = true;
      group.run_traffic(5 * patience);
      const auto shards = group.member(1)->report().shards;
      EXPECT_TRUE(std::ranges::all_of(shards, &group::ShardReport::is_served))
          << patience.count() << " " << into.count();
      EXPECT_EQ(group.violation, std::nullopt);
    }
  }
}

TEST(NewGroup, IsNotTakenOverByTheDisksOfAnEarlierOne) {
  VirtualGroup earlier{3, 1};
  ASSERT_TRUE(earlier.run_until_whole({1, 2, 3}));
  earlier.run_traffic(4s);
  for (const MemberId id : {2, 3}) earlier.kill(id);

  VirtualGroup group{3, 4};
  for (const MemberId id : {2, 3}) {
    group.kill(id);
    group.disk(id).restore(earlier.disk(id).snapshot());
  }
  group.run_traffic(1s);
  ASSERT_GT(group.confirmed(0), 0);
  for (const MemberId id : {2, 3}) group.start(id);
  group.run_traffic(10s);
  EXPECT_EQ(group.violation, std::nullopt);
  EXPECT_EQ(group.member(1)->owner(0), 1);
  EXPECT_THAT(group.member(2)->report().waits_for, HasSubstr("member 1 is of another group"));

  for (const MemberId id : {2, 3}) {
    group.kill(id);
    group.disk(id).restore({});
  }
  for (const MemberId id : {2, 3}) group.start(id);
  EXPECT_TRUE(group.run_until_whole({1, 2, 3}));
  group.run_traffic(1s);
  EXPECT_EQ(group.violation, std::nullopt);
}

TEST(UnheardMember, NamesNoOwnerThatARequestWouldNotReach) {
  VirtualGroup group{3, 1};
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  for (const MemberId other : {2, 3}) group.cut(1, other, true);
  group.run_traffic(10s);
  for (group::ShardId shard = 0; shard < group::kShards; ++shard) {
    EXPECT_TRUE(group.member(2)->owner(shard));
    EXPECT_EQ(group.member(1)->owner(shard), std::nullopt);
  }
  for (const MemberId other : {2, 3}) group.cut(1, other, false);
  group.run_traffic(1s);
  EXPECT_TRUE(group.member(1)->owner(0));
}

/// A claim then outlasts the owner's precedence, so both holders want the next term.
TEST(SlowGroup, LetsOneOfTwoClaimantsFinish) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    VirtualGroup group{3, seed};
    group.register_delay = 400ms;
    group.most_delay = 40ms;
    EXPECT_TRUE(group.run_until_whole({1, 2, 3}, 20s)) << seed;
    group.run_traffic(20s);
    const VirtualGroup::RegisterValues settled = group.register_values;
    group.run_traffic(5s);
    EXPECT_TRUE(group.register_values == settled) << seed;
    EXPECT_EQ(group.violation, std::nullopt);
  }
}

/// The moment at which a silent member is taken for dead then falls inside a review, in some of these runs.
TEST(RealClock, NoMemberIsBothAliveAndDeadInOneReview) {
  VirtualGroup group{3, 1};
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  for (int round = 0; round < 40; ++round) {
    const auto id = static_cast<MemberId>(1 + round % 3);
    group.isolate(id, true);
    group.set_clock_creep(200us);
    group.time.run_for(1s);
    group.set_clock_creep({});
    group.isolate(id, false);
    ASSERT_TRUE(group.run_until_whole({1, 2, 3})) << round;
  }
  EXPECT_EQ(group.violation, std::nullopt);
}

TEST_F(Group, RefusesOnlyAChangeThatEtcdCannotHaveTaken) {
  group.register_delay = 100ms;
  const auto change = [&](const std::string& address, Duration etcd_answers_for) {
    std::optional<Status> outcome;
    group.register_is_down = etcd_answers_for == 0ms;
    group.member(1)->change_member(listing(2, address), [&](const Status& status) { outcome = status; });
    group.run_traffic(etcd_answers_for);
    group.register_is_down = true;
    group.run_traffic(2s);
    group.register_is_down = false;
    return outcome.value().has_value();
  };
  const auto address_after_another_change = [&] {
    group.member(3)->change_member({3, "anywhere"}, [](const Status& status) { EXPECT_TRUE(status); });
    group.run_traffic(1s);
    return group.member(3)->report().members.at(1).address;
  };
  EXPECT_FALSE(change("never read", 0ms));
  EXPECT_EQ(address_after_another_change(), "anywhere");
  EXPECT_TRUE(change("written with no answer", 150ms));
  EXPECT_EQ(group.member(2)->report().members.at(1).address, "written with no answer");
  EXPECT_EQ(address_after_another_change(), "written with no answer");
}

TEST_F(Group, KeepsBothOfTwoChangesThatWereMadeApart) {
  const auto add = [&](MemberId asked, MemberId added) {
    group.start(added);
    group.member(asked)->change_member({added, "there"}, [](const Status& status) { EXPECT_TRUE(status); });
    group.run_traffic(300ms);
  };
  for (const MemberId other : {1, 2, 4}) group.cut(other, 3, true);
  add(1, 4);
  group.register_values.clear();
  add(3, 5);
  for (const MemberId other : {1, 2, 4}) group.cut(other, 3, false);
  EXPECT_TRUE(group.run_until_whole({1, 2, 3, 4, 5}));
}

TEST(Placement, GivesEachMemberAboutTheSameWeightInEachRank) {
  std::array<double, group::kShards> weights{};
  for (size_t shard = 0; shard < weights.size(); ++shard) weights[shard] = 1 + static_cast<double>(shard % 5);
  const group::Placement placement = group::place_shards({1, 2, 3, 5, 8, 9}, weights);
  for (size_t rank = 0; rank < 3; ++rank) {
    std::map<MemberId, double> load;
    for (size_t shard = 0; shard < weights.size(); ++shard) load[placement[shard].at(rank)] += weights[shard];
    for (const auto& [member, weight] : load) EXPECT_NEAR(weight, 70.0 / 6, 3) << rank;
  }
  for (const auto& order : placement) EXPECT_THAT(order, ::testing::UnorderedElementsAre(1, 2, 3, 5, 8, 9));
}

TEST(Placement, SpreadsEachMembersShardsOverItsWorkers) {
  std::array<double, group::kShards> weights{};
  weights.fill(1);
  const group::Placement placement = group::place_shards({1, 2, 3}, weights);
  for (const size_t workers : {1, 2, 3, 4}) {
    const group::Deal deal = group::deal_shards({}, weights, workers);
    std::map<std::pair<MemberId, size_t>, double> shards;
    for (size_t shard = 0; shard < weights.size(); ++shard) ++shards[{placement[shard].front(), deal[shard]}];
    EXPECT_EQ(shards.size(), 3 * workers);
    for (const auto& [place, count] : shards) EXPECT_NEAR(count, 8.0 / static_cast<double>(workers), 0.9) << workers;
  }
}

}  // namespace
}  // namespace relaymesh::testing
