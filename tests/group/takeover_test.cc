// A minority goes on alone, on the staff's word. All times are virtual.
#include <gmock/gmock.h>

#include "group/election/takeover.h"
#include "group/virtual_group.h"

namespace relaymesh::testing::takeover_test {
namespace {

using group::MemberId;
using group::Members;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

const Members kAll{1, 2, 3, 4, 5};
const Members kSurvivors{1, 3};
const Members kLost{2, 4, 5};
constexpr group::ShardId kQuietShard = VirtualGroup::kBusyShards;

/// Members 1 and 3 are in site a, 2 and 4 in site b, and 5 is the witness.
class Takeover : public ::testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group.run_until_whole(kAll));
    group.run_traffic(3s);
  }
  void TearDown() override { EXPECT_EQ(group.violation, std::nullopt); }

  void lose(const Members& members) {
    for (const MemberId id : members) group.kill(id, true);
    group.register_is_down = true;
    group.run_traffic(1s);
  }
  void restart(const Members& members) {
    for (const MemberId id : members) group.kill(id, true);
    for (const MemberId id : members) group.start(id);
    group.run_traffic(1s);
  }
  void set_cut(bool is_cut) {
    for (const MemberId here : kSurvivors) {
      for (const MemberId there : kLost) {
        group.cut(here, there, is_cut);
        group.cut(there, here, is_cut);
      }
    }
  }
  /// Whether every busy shard does so within 3 s.
  bool confirms_at(const Members& members) {
    group.run_traffic(2500ms);
    std::set<group::ShardId> shards;
    group.on_confirmed = [&](MemberId owner, group::ShardId shard) {
      if (members.contains(owner)) shards.insert(shard);
    };
    group.run_traffic(500ms);
    group.on_confirmed = nullptr;
    return shards.size() == VirtualGroup::kBusyShards;
  }
  /// Adds an entry to the quiet shard, and returns how many it has confirmed.
  size_t append_at(const Members& members) {
    for (const MemberId id : members) group.append(id, kQuietShard);
    group.time.run_for(1s);
    return group.confirmed(kQuietShard);
  }
  void rot(MemberId id, size_t entry = 0) {
    for (const auto& [name, bytes] : group.disk(id).snapshot()) {
      if (name.starts_with(group::key_of(kQuietShard)) && name.ends_with("entries-0"))
        group.disk(id).flip_a_bit(name, 1500 * entry + 62);
    }
  }
  [[nodiscard]] MemberId surviving_holder() {
    return group.member(1)->report().shards[kQuietShard].record.is_held_by(1) ? 1 : 3;
  }
  /// Member 3 misses the quiet shard's second entry, and is back once the other sites are lost.
  void leave_only_member_1_up_to_date() {
    ASSERT_EQ(append_at(kAll), 1U);
    group.kill(3);
    group.run_traffic(3s);
    ASSERT_EQ(append_at(kAll), 2U);
    lose(kLost);
    restart({3});
  }
  void expect_all_to_return() {
    group.register_is_down = false;
    for (const MemberId id : kAll) group.start(id);
    EXPECT_TRUE(group.run_until_whole(kAll));
    group.run_traffic(1s);
    EXPECT_THAT(group.dropped(), IsEmpty());
  }

  VirtualGroup group{layout("ababw"), GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Seeds, Takeover, ::testing::Range<uint64_t>(1, 3));

TEST_P(Takeover, OneSiteGoesOnWithNoRegisterAndLosesNothing) {
  for (const MemberId id : kAll) {
    if (group.member(id)->owner(0) == id) group.briefing(id, 0) = {7};
  }
  group.run_traffic(1s);
  lose(kLost);
  EXPECT_FALSE(confirms_at(kSurvivors));
  ASSERT_EQ(group.refusal_of_takeover(3, kLost), "");
  ASSERT_TRUE(confirms_at(kSurvivors));
  EXPECT_THAT(group.briefing(group.member(1)->owner(0).value_or(0), 0), IsEmpty());
  EXPECT_THAT(group.leftovers, IsEmpty());
  EXPECT_EQ(group.member(1)->report().left_behind.size(), kLost.size());
  restart(kSurvivors);
  EXPECT_TRUE(confirms_at(kSurvivors));
  expect_all_to_return();
}

TEST_P(Takeover, ASiteThatHasLostPowerTooGoesOnAndLosesNothing) {
  lose(kAll);
  restart(kSurvivors);
  ASSERT_EQ(group.refusal_of_takeover(1, kLost), "");
  EXPECT_TRUE(confirms_at(kSurvivors));
  expect_all_to_return();
}

TEST_P(Takeover, FreesAMemberThatRestartedWhileASiteWasLost) {
  for (const MemberId id : {2, 4}) group.kill(id, true);
  ASSERT_TRUE(confirms_at(kSurvivors));
  restart({1});
  ASSERT_EQ(group.refusal_of_takeover(5, {2, 4}), "");
  EXPECT_TRUE(confirms_at(kSurvivors));
  expect_all_to_return();
}

TEST_P(Takeover, GoesOnFromTheSoundCopyIfARestartedHoldersHasRotted) {
  for (const MemberId id : {2, 4}) group.kill(id, true);
  ASSERT_TRUE(confirms_at(kSurvivors));
  ASSERT_EQ(append_at(kSurvivors), 1U);
  lose(kAll);
  rot(1);
  restart(kSurvivors);
  ASSERT_EQ(group.refusal_of_takeover(1, kLost), "");
  EXPECT_TRUE(confirms_at(kSurvivors));
  EXPECT_EQ(append_at(kSurvivors), 2U);
}

TEST_P(Takeover, GoesOnFromAFollowersSoundCopyIfTheHoldersHasRotted) {
  group.rot_spares_journals = true;
  ASSERT_EQ(append_at(kAll), 1U);
  const MemberId holder = surviving_holder();
  lose(kLost);
  for (const MemberId id : kSurvivors) group.kill(id, false);
  rot(holder);
  for (const MemberId id : kSurvivors) group.start(id);
  group.run_traffic(1s);
  ASSERT_EQ(group.refusal_of_takeover(1, kLost), "");
  EXPECT_TRUE(confirms_at(kSurvivors));
  EXPECT_EQ(append_at(kSurvivors), 2U);
}

TEST_P(Takeover, MendsTheHoldersCopyFromOneThatIsBehind) {
  group.rot_spares_journals = true;
  leave_only_member_1_up_to_date();
  rot(1);
  ASSERT_EQ(group.refusal_of_takeover(1, kLost), "");
  EXPECT_TRUE(confirms_at(kSurvivors));
  EXPECT_EQ(append_at(kSurvivors), 3U);
  EXPECT_EQ(group.flaws_dropped, 0U);
}

TEST_P(Takeover, MendsTheHoldersCopyFromOneThatIsBehindThoughEitherIsShortOfDescriptors) {
  group.rot_spares_journals = true;
  leave_only_member_1_up_to_date();
  rot(1);
  SimulatedDisk& disk = group.disk(GetParam() == 1 ? 1 : 3);
  group.before_first_search_for_flaws = [&] {
    disk.set_has_descriptors(false);
    group.time.schedule(group.time.now() + 500ms, [&] { disk.set_has_descriptors(true); });
  };
  ASSERT_EQ(group.refusal_of_takeover(1, kLost), "");
  EXPECT_TRUE(confirms_at(kSurvivors));
  EXPECT_EQ(append_at(kSurvivors), 3U);
  EXPECT_EQ(group.flaws_dropped, 0U);
}

TEST_P(Takeover, GivesUpOnlyTheBytesThatNoSurvivorHas) {
  group.rot_spares_journals = true;
  leave_only_member_1_up_to_date();
  rot(1, 1);
  ASSERT_EQ(group.refusal_of_takeover(1, kLost), "");
  EXPECT_TRUE(confirms_at(kSurvivors));
  EXPECT_EQ(append_at(kSurvivors), 3U);
  EXPECT_EQ(group.flaws_dropped, 1U);
  expect_all_to_return();
  EXPECT_EQ(group.member(1)->report().shards[kQuietShard].problem, "");
}

TEST_P(Takeover, KeepsTheRecordsOfAnOnlyCopyThatHasRotted) {
  group.rot_spares_journals = true;
  ASSERT_EQ(append_at(kAll), 1U);
  const MemberId holder = surviving_holder();
  Members others = kAll;
  others.erase(holder);
  lose(others);
  rot(holder);
  ASSERT_EQ(group.refusal_of_takeover(holder, others), "");
  EXPECT_TRUE(confirms_at({holder}));
  EXPECT_EQ(append_at({holder}), 2U);
  EXPECT_EQ(append_at({holder}), 3U);
}

TEST_P(Takeover, KeepsTheRecordsOfAnOnlyCopyThatHasRottedAtARestartedFollower) {
  group.rot_spares_journals = true;
  ASSERT_EQ(append_at(kAll), 1U);
  const MemberId follower = surviving_holder() == 1 ? 3 : 1;
  Members others = kAll;
  others.erase(follower);
  for (const MemberId id : kAll) group.kill(id);
  rot(follower);
  group.start(follower);
  ASSERT_EQ(group.refusal_of_takeover(follower, others, false), "");
  EXPECT_TRUE(confirms_at({follower}));
  EXPECT_EQ(append_at({follower}), 2U);
}

TEST_P(Takeover, ARestartOfTheFollowerInItDoesNotLetTheHeirsRotSpread) {
  group.rot_spares_journals = true;
  ASSERT_EQ(append_at(kAll), 1U);
  const MemberId holder = surviving_holder();
  const MemberId follower = holder == 1 ? 3 : 1;
  lose(kLost);
  rot(holder);
  group.set_disk_hangs(holder, true);
  ASSERT_EQ(group.refusal_of_takeover(follower, kLost), "");
  group.run_traffic(1s);
  restart({follower});
  group.set_disk_hangs(holder, false);
  EXPECT_TRUE(confirms_at(kSurvivors));
  EXPECT_EQ(append_at(kSurvivors), 2U);
  EXPECT_EQ(group.flaws_dropped, 0U);
}

TEST_P(Takeover, IsRefusedUnlessItIsNeededAndTheStatementFits) {
  EXPECT_THAT(group.refusal_of_takeover(1, {}), HasSubstr("no takeover is needed"));
  EXPECT_THAT(group.refusal_of_takeover(1, kLost), HasSubstr("member 2 answers"));
  for (const MemberId id : {2, 4}) group.kill(id);
  group.run_traffic(1s);
  EXPECT_THAT(group.refusal_of_takeover(1, {2, 4}), HasSubstr("no takeover is needed"));
  group.cut(5, 1, true);
  group.run_traffic(1s);
  EXPECT_THAT(group.refusal_of_takeover(1, kLost), HasSubstr("member 3 hears member 5"));
  lose({5});
  EXPECT_THAT(group.refusal_of_takeover(1, {2, 4}), HasSubstr("no answer from member 5"));
  EXPECT_THAT(group.refusal_of_takeover(1, {2, 4, 5, 6}), HasSubstr("no member 6"));
  EXPECT_EQ(group.member(1)->directory().era, 0U);
}

TEST_P(Takeover, ASiteThatWasOnlyCutOffGivesWayAndKeepsWhatItConfirmed) {
  set_cut(true);
  ASSERT_TRUE(confirms_at(kLost));
  ASSERT_EQ(group.refusal_of_takeover(1, kLost, false), "");
  EXPECT_TRUE(confirms_at(kSurvivors));
  // It shares the register with the survivors, and takes more terms.
  group.reset(2, 4);
  group.set_paused(2, true);
  group.run_traffic(3s);
  group.set_paused(2, false);
  EXPECT_TRUE(confirms_at(kLost));
  EXPECT_THAT(group.dropped(), Not(IsEmpty()));

  group.leftovers_have_room = false;
  set_cut(false);
  EXPECT_TRUE(confirms_at(kSurvivors));
  EXPECT_THAT(group.member(2)->report().waits_for, HasSubstr("no room"));
  restart({2});
  group.leftovers_have_room = true;
  expect_all_to_return();
}

TEST_P(Takeover, OfTwoThatKnewNothingOfEachOtherTheLaterStands) {
  lose({5});
  set_cut(true);
  group.run_traffic(1s);
  ASSERT_EQ(group.refusal_of_takeover(4, {1, 3, 5}), "");
  ASSERT_TRUE(confirms_at(kLost));
  ASSERT_EQ(group.refusal_of_takeover(1, kLost, false), "");
  ASSERT_TRUE(confirms_at(kSurvivors));
  const uint64_t era = group.member(1)->directory().era;
  set_cut(false);
  expect_all_to_return();
  EXPECT_EQ(group.member(4)->directory().era, era);
}

TEST_P(Takeover, MembersThatAPeerRefusesMayTakeOverThoughTheyHaveAMajority) {
  set_cut(true);
  ASSERT_TRUE(confirms_at(kLost));
  ASSERT_EQ(group.refusal_of_takeover(1, kLost, false), "");
  ASSERT_TRUE(confirms_at(kSurvivors));
  const uint64_t era = group.member(1)->directory().era;
  for (const MemberId id : kSurvivors) group.kill(id);
  group.fenced = {4};
  group.run_traffic(1s);
  ASSERT_EQ(group.refusal_of_takeover(2, kSurvivors, false), "");
  EXPECT_TRUE(confirms_at(kLost));
  EXPECT_GT(group.member(4)->directory().era, era);
}

TEST_P(Takeover, OneMemberGoesOnWithWhateverItsDiskHas) {
  // A power loss tears the entries of a follower's copy.
  group.rot_spares_journals = true;
  lose(kAll);
  restart({3});
  ASSERT_EQ(group.refusal_of_takeover(3, {1, 2, 4, 5}, false), "");
  EXPECT_TRUE(confirms_at({3}));
  expect_all_to_return();
}

TEST_P(Takeover, OneMemberGoesOnThoughItHasNoDescriptorsAsItsStoresOpen) {
  lose({1, 2, 4, 5});
  group.may_be_damaged = true;
  group.before_next_opening = [&] {
    group.disk(3).set_has_descriptors(false);
    group.time.schedule(group.time.now() + 200ms, [&] { group.disk(3).set_has_descriptors(true); });
  };
  ASSERT_EQ(group.refusal_of_takeover(3, {1, 2, 4, 5}, false), "");
  EXPECT_TRUE(confirms_at({3}));
  expect_all_to_return();
}

/// Its stamp is on its disk before the term serves, but a majority may note the record without it.
TEST(Heir, IsTheHolderOfATermWhoseRecordNoSurvivorHas) {
  const group::Directory directory{layout("ababw"), 100};
  std::map<MemberId, group::Inventory> inventories;
  for (const MemberId id : kSurvivors) inventories[id].records[0] = {{7}, 1, 2, kAll, kAll};
  inventories[1].holdings[0] = {.exists = true, .is_live = true, .stamp = {7}, .place = {1, 900}};
  inventories[3].holdings[0] = {.exists = true, .stamp = {8}, .place = {0, 800}};
  EXPECT_EQ(group::inheritance_of(0, directory, inventories).record.owner, 3);
}

TEST_P(Takeover, ASiteThatWillNotReturnIsReplaced) {
  lose(kLost);
  ASSERT_EQ(group.refusal_of_takeover(1, kLost), "");
  ASSERT_TRUE(confirms_at(kSurvivors));
  group.start(6);
  EXPECT_EQ(group.refusal_of_change(1, {.member = 6, .address = "anywhere", .site = "c"}), "");
  group.register_is_down = false;
  for (const MemberId id : kLost) EXPECT_EQ(group.refusal_of_change(1, id, std::nullopt), "");
  EXPECT_TRUE(group.run_until_whole({1, 3, 6}));
  EXPECT_THAT(group.member(6)->report().left_behind, IsEmpty());
}

TEST_P(Takeover, OneThatAPowerCutInterruptsIsRunAgain) {
  for (Duration into = 0ms; into < 24ms && !HasFailure(); into += 4ms) {
    lose(kLost);
    group.time.schedule(group.time.now() + into, [&] { group.kill(group.time.random().below(2) == 0 ? 1 : 3, true); });
    group.refusal_of_takeover(1, kLost, false);
    for (const MemberId id : kSurvivors) group.start(id);
    group.run_traffic(3s);
    EXPECT_THAT(group.refusal_of_takeover(1, kLost, false), ::testing::AnyOf("", HasSubstr("no takeover is needed")));
    EXPECT_TRUE(confirms_at(kSurvivors));
    expect_all_to_return();
  }
}

class InterruptedTakeover : public Takeover {
 protected:
  /// Until member 3's disk answers again, it cannot tell what it holds.
  void begin() {
    leave_only_member_1_up_to_date();
    group.set_disk_hangs(3, true);
    ASSERT_EQ(group.refusal_of_takeover(1, kLost), "");
  }
  void let_member_3_end_after(const Task& fault) {
    begin();
    group.run_traffic(1s);
    ASSERT_THAT(group.member(1)->report().waits_for, HasSubstr("member 3, in a takeover"));
    fault();
    group.set_disk_hangs(3, false);
    group.run_traffic(1s);
  }
  void expect_no_loss() {
    EXPECT_TRUE(confirms_at(kSurvivors));
    EXPECT_EQ(append_at(kSurvivors), 3U);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, InterruptedTakeover, ::testing::Values(1));

TEST_P(InterruptedTakeover, GoesOnOnceTheHeirHasRestarted) {
  let_member_3_end_after([&] { group.kill(1, true); });
  restart({1});
  expect_no_loss();
}

TEST_P(InterruptedTakeover, GoesOnOnceBothSurvivorsHaveRestartedBeforeTheyCompared) {
  begin();
  const auto pledges = [&] { return group.disk(3).snapshot().at("group"); };
  group.set_disk_hangs(3, false);
  ASSERT_TRUE(group.time.run_until([&, before = pledges()] { return pledges() != before; }, 1s));
  restart(kSurvivors);
  expect_no_loss();
}

TEST_P(InterruptedTakeover, MayBeRunAgainBeforeTheHeirHasHeardThatItIs) {
  let_member_3_end_after([&] { group.cut(3, 1, true); });
  ASSERT_EQ(group.refusal_of_takeover(3, kLost), "");
  group.run_traffic(1s);
  group.cut(3, 1, false);
  expect_no_loss();
}

TEST_P(Takeover, ADiskFromItsMiddleRejoinsLongAfter) {
  lose(kLost);
  ASSERT_EQ(group.refusal_of_takeover(1, kLost), "");
  const SimulatedDisk::Image backup = group.disk(1).snapshot();
  expect_all_to_return();
  for (const auto& [id, image] : {std::pair(3, SimulatedDisk::Image()), std::pair(1, backup)}) {
    group.kill(id);
    group.disk(id).restore(image);
    expect_all_to_return();
  }
}

/// The parameter is whether member 1 becomes a witness, or else is removed.
class TakeoverDuringAChange : public ::testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(Of, TakeoverDuringAChange, ::testing::Bool());

TEST_P(TakeoverDuringAChange, GoesOnFromTheCopyThatWasToBeHandedOn) {
  VirtualGroup group{layout("abc"), 1};
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  group.run_traffic(3s);
  for (const MemberId id : {1, 2, 3}) group.append(id, kQuietShard);
  group.start(4);
  group.set_disk_hangs(4, true);
  group.time.run_for(1s);
  ASSERT_EQ(group.refusal_of_change(1, {.member = 4, .address = "anywhere", .site = "a"}), "");
  ASSERT_EQ(group.refusal_of_change(
                1, {.member = 1, .address = "anywhere", .is_removed = !GetParam(), .is_witness = GetParam()}),
            "");
  group.time.run_for(1s);
  for (const MemberId id : {2, 3}) group.kill(id);
  group.set_disk_hangs(4, false);
  group.time.run_for(1s);
  ASSERT_EQ(group.refusal_of_takeover(4, {2, 3}), "");
  group.run_traffic(5s);
  for (const MemberId id : {1, 4}) group.append(id, kQuietShard);
  group.time.run_for(1s);
  EXPECT_EQ(group.confirmed(kQuietShard), 2U);
  for (const MemberId id : {2, 3}) group.start(id);
  EXPECT_TRUE(group.run_until_whole(GetParam() ? Members{1, 2, 3, 4} : Members{2, 3, 4}));
  EXPECT_EQ(group.violation, std::nullopt);
}

TEST(TakeoverByOneHolder, IsNeededThoughWitnessesGiveItAMajority) {
  VirtualGroup group{layout("abcww"), 1};
  ASSERT_TRUE(group.run_until_whole(kAll));
  for (const MemberId id : {3, 2}) {
    group.kill(id);
    group.run_traffic(3s);
  }
  ASSERT_EQ(group.refusal_of_takeover(1, {2, 3}), "");
  const size_t before = group.confirmed(0);
  group.run_traffic(3s);
  EXPECT_GT(group.confirmed(0), before + 10);
  for (const MemberId id : {2, 3}) group.start(id);
  EXPECT_TRUE(group.run_until_whole(kAll));
  EXPECT_EQ(group.violation, std::nullopt);
}

TEST_P(Takeover, AWitnessThatWasLeftBehindStaysOneAtANewAddress) {
  lose(kLost);
  ASSERT_EQ(group.refusal_of_takeover(1, kLost), "");
  ASSERT_TRUE(confirms_at(kSurvivors));
  ASSERT_EQ(group.refusal_of_change(1, 5, "elsewhere"), "");
  expect_all_to_return();
  const group::Listing& witness = group.member(1)->directory().listings.back();
  EXPECT_EQ(std::tie(witness.address, witness.site, witness.is_witness), std::tuple("elsewhere", "w", true));
}

}  // namespace
}  // namespace relaymesh::testing::takeover_test
