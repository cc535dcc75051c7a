// Members reach different relays. All times are virtual.

#include <gtest/gtest.h>

#include "group/virtual_group.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using group::MemberId;

/// The parameter is the layout. Each member lacks a relay of its own, and only the first shard's sessions mind.
class UnequalRelays : public ::testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    for (const group::Listing& listed : layout(GetParam())) all.insert(listed.member);
    ASSERT_TRUE(group.run_until_whole(all));
    group.time.run_for(5s);
    for (const MemberId id : all) group.member(id)->set_silent_relays({static_cast<NodeId>(id)});
  }
  void TearDown() override { EXPECT_EQ(group.violation, std::nullopt); }

  void let_only_carry(MemberId carrier) {
    group.cut_off_in_first_shard = all;
    group.cut_off_in_first_shard.erase(carrier);
  }
  void give_third_fewer_relays() {
    group.member(3)->set_silent_relays({static_cast<NodeId>(3), static_cast<NodeId>(9)});
    group.member(3)->set_reach(VirtualGroup::kRelays - 1);
  }
  bool moves_to(MemberId id, Duration limit) {
    return group.time.run_until([&] { return group.member(1)->owner(0) == id; }, limit);
  }
  bool rests_for(Duration span) {
    const VirtualGroup::RegisterValues before = group.register_values;
    group.time.run_for(span);
    return group.register_values == before;
  }

  group::Members all;
  VirtualGroup group{layout(GetParam()), 1};
};

TEST_P(UnequalRelays, OnlyTheShardAtADeadEndMovesAndStaysWithTheMemberThatCanCarryIt) {
  const Bytes other_shard = group.register_values.at(group::key_of(3));
  let_only_carry(3);
  EXPECT_TRUE(group.member(1)->is_outreached(0));
  ASSERT_TRUE(moves_to(3, 12s));
  group.time.run_for(3s);
  EXPECT_TRUE(rests_for(40s));
  EXPECT_EQ(group.member(1)->owner(0), 3);
  EXPECT_EQ(group.register_values.at(group::key_of(3)), other_shard);

  let_only_carry(1);
  group.member(1)->set_silent_relays({});
  EXPECT_TRUE(moves_to(1, 5s));
}

TEST_P(UnequalRelays, IfNoneCanTheSessionIsRefusedAndTheyTryAgainLater) {
  let_only_carry(0);
  group.time.run_for(18s);
  EXPECT_FALSE(group.member(group.member(1)->owner(0).value())->is_outreached(0));
  EXPECT_TRUE(rests_for(15s));
  let_only_carry(3);
  EXPECT_TRUE(moves_to(3, 30s));
}

TEST_P(UnequalRelays, NoRefusalIfAMemberWithFewerRelaysCanCarryTheSession) {
  give_third_fewer_relays();
  group.fit_for_first_shard = {3};
  let_only_carry(3);
  // Its API then says 422.
  const auto is_refused = [&] {
    const std::optional<MemberId> owner = group.member(1)->owner(0);
    return owner && *owner != 3 && !group.member(*owner)->is_outreached(0);
  };
  EXPECT_FALSE(group.time.run_until(is_refused, 20s));
  const VirtualGroup::RegisterValues settled = group.register_values;
  EXPECT_FALSE(group.time.run_until(is_refused, 40s));
  EXPECT_EQ(group.register_values, settled);
  EXPECT_EQ(group.member(1)->owner(0), 3);
  for (group::ShardId shard = 1; shard < group::kShards; ++shard) EXPECT_NE(group.member(1)->owner(shard), 3);

  group.set_paused(3, true);
  EXPECT_FALSE(group.time.run_until(is_refused, 9s));
  group.set_paused(3, false);
  ASSERT_TRUE(moves_to(3, 30s));

  let_only_carry(1);
  group.member(1)->set_silent_relays({});
  EXPECT_TRUE(moves_to(1, 5s));
}

TEST_P(UnequalRelays, AMemberWithFewerRelaysIsNotTriedIfTheMapRulesItOut) {
  give_third_fewer_relays();
  group.time.run_for(5s);
  let_only_carry(0);
  EXPECT_FALSE(moves_to(3, 25s));
  EXPECT_FALSE(group.member(group.member(1)->owner(0).value())->is_outreached(0));
}

TEST_P(UnequalRelays, TheSessionIsRefusedOnceAMemberWithFewerRelaysHasFailedToo) {
  give_third_fewer_relays();
  group.fit_for_first_shard = {3};
  group.time.run_for(5s);
  let_only_carry(0);
  ASSERT_TRUE(moves_to(3, 18s));
  group.time.run_for(6s);
  EXPECT_FALSE(group.member(group.member(1)->owner(0).value())->is_outreached(0));
  EXPECT_TRUE(rests_for(10s));
}

TEST_P(UnequalRelays, ARefusalStandsWhileTheyTryAgain) {
  let_only_carry(0);
  group.time.run_for(18s);
  // Its API then says 503 in place of 422.
  const auto is_in_doubt = [&] {
    const std::optional<MemberId> owner = group.member(1)->owner(0);
    return owner && group.member(*owner)->is_outreached(0);
  };
  ASSERT_FALSE(is_in_doubt());
  known_bug("in doubt again", [&] { EXPECT_FALSE(group.time.run_until(is_in_doubt, 1min)) << "in doubt again"; });
}

TEST_P(UnequalRelays, ARefusalStandsWhileAMemberThatHasBeenTriedStalls) {
  let_only_carry(0);
  group.time.run_for(18s);
  const MemberId owner = group.member(1)->owner(0).value();
  group.set_paused(owner == 1 ? 2 : 1, true);
  EXPECT_FALSE(group.time.run_until([&] { return group.member(owner)->is_outreached(0); }, 5s));
}

TEST_P(UnequalRelays, AnOwnerThatThenLosesEveryRelayKeepsNoShard) {
  let_only_carry(0);
  group.time.run_for(18s);
  const MemberId owner = group.member(1)->owner(0).value();
  group.member(owner)->set_reach(0);
  group.time.run_for(6s);
  for (group::ShardId shard = 0; shard < group::kShards; ++shard) EXPECT_NE(group.member(1)->owner(shard), owner);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutSites, UnequalRelays, ::testing::Values("---", "ababw"));

}  // namespace
}  // namespace relaymesh::testing
