// Groups whose load is not what the map says, or is too much for their processors. All times are virtual.
#include <gmock/gmock.h>

#include "group/election/balance.h"
#include "group/virtual_group.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using group::MemberId;
using group::ShardId;

TEST(Balance, MovesNothingForLittleRelief) {
  const group::Placement placement = group::place_shards({1, 2, 3}, {});
  group::Owners owners{};
  std::ranges::transform(placement, owners.begin(), [](const auto& order) { return order.front(); });
  group::Loads nearly_even{};
  nearly_even.fill(1 << 30);
  nearly_even[0] *= 3;
  // Then an idle group, and one whose load is all in one shard.
  for (const group::Loads& loads : {nearly_even, {1 << 20, 0, 0, 1 << 20}, {1 << 30, 0, 0, 1 << 26}})
    EXPECT_EQ(group::evened(owners, loads, placement, {}), owners);
}

TEST(Balance, TwoBusyShardsThatTheMapTookForIdleGetAnOwnerEachAndKeepIt) {
  VirtualGroup group(3, 1);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  group.time.run_for(10s);
  const auto owner_of = [&](ShardId shard) { return group.member(2)->owner(shard).value_or(0); };
  const ShardId one = VirtualGroup::kBusyShards;
  ShardId other = one + 1;
  while (owner_of(other) != owner_of(one)) ++other;
  const Bytes bulk(2 << 20);
  for (int second = 0; owner_of(one) == owner_of(other); ++second, group.time.run_for(1s)) {
    ASSERT_LT(second, 180);
    for (const ShardId shard : {one, other})
      ASSERT_TRUE(
          group.disk_of_store(owner_of(shard), shard)->create("bulk").value()->write(0, std::array{ByteView(bulk)}));
  }
  group.kill(1);
  group.start(1);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  group.time.run_for(10s);
  EXPECT_NE(owner_of(one), owner_of(other));
  EXPECT_EQ(group.violation, std::nullopt);
}

TEST(Starved, MembersThatAllRunSecondsLateDoNotDeposeEachOther) {
  const group::Members all{1, 2, 3, 4, 5};
  VirtualGroup group(layout("ababw"), 1);
  ASSERT_TRUE(group.run_until_whole(all));
  group.run_traffic(5s);
  // Each runs for a moment, about every two seconds.
  const auto starve = [&](int rounds) {
    for (int round = 0; round < rounds; ++round) {
      for (const MemberId id : all) {
        group.set_paused(id, false);
        group.run_traffic(20ms);
        group.set_paused(id, true);
        group.added_delays[id] = static_cast<int64_t>(group.time.random().below(1500)) * 1ms;
        group.time.run_for(400ms);
      }
    }
  };
  // The first pauses look like outages, and the claims that follow take many rounds.
  starve(60);
  const VirtualGroup::RegisterValues terms = group.register_values;
  const size_t confirmed = group.confirmed(0);
  starve(20);
  EXPECT_GT(group.confirmed(0), confirmed);
  EXPECT_TRUE(group.register_values == terms);

  group.added_delays.clear();
  for (const MemberId id : all) group.set_paused(id, false);
  group.run_traffic(15s);
  group.longest_gap = {};
  for (const MemberId id : {1, 3}) group.kill(id, true);
  group.run_traffic(3s);
  EXPECT_THAT(std::ranges::max(group.longest_gap), ::testing::AllOf(::testing::Gt(400ms), ::testing::Lt(1s)));
  EXPECT_EQ(group.violation, std::nullopt);
}

/// The busiest member waits longest for a processor, while the others are punctual.
TEST(Starved, AShardThatStallsEachOwnerIsNotPassedRound) {
  VirtualGroup group(3, 1);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  group.time.run_for(5s);
  const auto stall_the_owner = [&] {
    const MemberId owner = group.member(1)->report().shards[0].record.owner;
    for (const Duration stall : {300ms, 300ms, 300ms, 1200ms}) {
      group.set_paused(owner, true);
      group.time.run_for(stall);
      group.set_paused(owner, false);
      group.run_traffic(200ms);
    }
    return owner;
  };
  for (int round = 0; round < 3; ++round) stall_the_owner();
  const group::Members owners{stall_the_owner(), stall_the_owner(), stall_the_owner()};
  EXPECT_EQ(owners.size(), 1U) << "it is passed round";
  group.run_traffic(1800ms);
  const MemberId owner = *owners.begin();
  group.isolate(owner, true);
  group.run_traffic(1s);
  EXPECT_FALSE(group.member(owner % 3 + 1)->report().members[owner - 1].answers) << "2 s after the last stall";
  group.isolate(owner, false);
  EXPECT_TRUE(group.run_until_whole({1, 2, 3}));
  EXPECT_EQ(group.violation, std::nullopt);
}

TEST(Starved, AMemberThatAloneKeepsStallingLosesItsShards) {
  VirtualGroup group(3, 1);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  group.time.run_for(5s);
  const MemberId owner = group.member(1)->report().shards[0].record.owner;
  for (const Duration stall : {300ms, 300ms, 300ms, 1200ms}) {
    group.set_paused(owner, false);
    group.run_traffic(200ms);
    group.set_paused(owner, true);
    group.time.run_for(stall);
  }
  EXPECT_NE(group.member(owner % 3 + 1)->report().shards[0].record.owner, owner);
}

/// A starved loop can take a second over one connection, while the others and its timers wait.
TEST(Starved, AMemberThatSpendsALongTurnOnOneConnectionTakesNoOtherMemberForDead) {
  VirtualGroup group(3, 1);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  group.time.run_for(5s);
  std::optional<group::Message> heartbeat;
  group.on_sent = [&](MemberId /*to*/, const group::Message& message) {
    const auto* said = std::get_if<group::Heartbeat>(&message);
    if (said != nullptr && std::ranges::count(said->heard, 3, &group::Life::member) == 0) heartbeat = message;
  };
  group.time.run_for(200ms);
  ASSERT_TRUE(heartbeat);
  const Buffer from_third = flatten(group::encode(heartbeat.value_or(group::Message())).pieces);
  group.set_paused(2, true);
  for (int read = 0; read < 20; ++read) {
    group.time.run_for(50ms);
    group.member(2)->on_message(3, from_third);
  }
  EXPECT_TRUE(group.member(2)->report().members.front().answers) << "its heartbeats are only unread";
  group.set_paused(2, false);
  EXPECT_TRUE(group.run_until_whole({1, 2, 3}));
  EXPECT_EQ(group.violation, std::nullopt);
}

TEST(Starved, MembersThatKeepRunningLateStillMissAnotherWithinTwoSeconds) {
  VirtualGroup group(3, 1);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  const auto starve_for_a_second = [&] {
    for (const MemberId id : {1, 2, 3}) group.set_paused(id, true);
    group.time.run_for(900ms);
    for (const MemberId id : {1, 2, 3}) group.set_paused(id, false);
    group.run_traffic(100ms);
  };
  for (int second = 0; second < 5; ++second) starve_for_a_second();
  group.isolate(1, true);
  for (int second = 0; second < 2; ++second) starve_for_a_second();
  known_bug("answers", [&] { EXPECT_FALSE(group.member(2)->report().members.front().answers); });
}

TEST(Starved, AMemberThatWasPausedTwiceAndIsWellMissesAnotherAsSoonAsAny) {
  VirtualGroup group(3, 1);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  for (const Duration well_for : {1s, 2s}) {
    group.set_paused(2, true);
    group.run_traffic(3s);
    group.set_paused(2, false);
    group.run_traffic(well_for);
  }
  group.isolate(1, true);
  group.run_traffic(1s);
  EXPECT_FALSE(group.member(2)->report().members.front().answers);
}

}  // namespace
}  // namespace relaymesh::testing
