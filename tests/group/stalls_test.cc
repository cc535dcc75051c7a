// Known ways in which a group stalls or stays weak. All times are virtual.

#include <gtest/gtest.h>

#include "group/virtual_group.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using group::MemberId;

/// Member 1 owns the first shard, and 2 is its second holder.
void settle(VirtualGroup& group, const group::Members& all = {1, 2, 3}) {
  ASSERT_TRUE(group.run_until_whole(all));
  group.run_traffic(5s);
  ASSERT_EQ(group.member(3)->owner(0), 1);
}

bool confirms_within(VirtualGroup& group, Duration limit) {
  // What was under way does not count.
  group.run_traffic(100ms);
  const size_t before = group.confirmed(0);
  group.run_traffic(limit - 100ms);
  return group.confirmed(0) > before;
}

TEST(Stalls, NoneIfAMemberRestartsWhileASiteIsLost) {
  VirtualGroup group(layout("ababw"), 1);
  settle(group, {1, 2, 3, 4, 5});
  for (const MemberId id : {2, 4}) group.kill(id, true);
  ASSERT_TRUE(confirms_within(group, 2s));
  group.kill(3);
  group.start(3);
  known_bug("it stops", [&] { EXPECT_TRUE(confirms_within(group, 10s)) << "it stops"; });
  EXPECT_NE(group.member(3)->report().waits_for, "");
}

TEST(Stalls, NoOwnerIsDeposedWhileItReadsALargeShard) {
  VirtualGroup group(3, 1);
  settle(group);
  group.opening_time = 10s;
  group.kill(1);
  group.run_traffic(2s);
  const group::Record record = group.member(2)->report().shards[0].record;
  EXPECT_FALSE(confirms_within(group, 7s));
  EXPECT_TRUE(confirms_within(group, 3s));
  EXPECT_EQ(group.member(2)->report().shards[0].record.term, record.term);
  EXPECT_EQ(group.violation, std::nullopt);
}

TEST(Stalls, NoneIfALargeShardsOwnerPausesWhileTheOneBeforeIsMended) {
  VirtualGroup group(3, 1);
  settle(group);
  group.first_store_check_time = 1min;
  const auto pause_owner = [&] {
    const MemberId owner = group.member(3)->owner(0).value_or(1);
    group.set_paused(owner, true);
    group.run_traffic(700ms);
    group.set_paused(owner, false);
  };
  pause_owner();
  ASSERT_TRUE(confirms_within(group, 2s));
  group.run_traffic(15s);
  pause_owner();
  EXPECT_TRUE(confirms_within(group, 2s));
  EXPECT_TRUE(group.run_until_whole({1, 2, 3}, 5min));
  EXPECT_EQ(group.violation, std::nullopt);
}

TEST(Stalls, AnOwnerThatStaysSilentIsAwaitedForAQuarterOfTheMendingSoFar) {
  VirtualGroup group(3, 1);
  settle(group);
  group.first_store_check_time = 1min;
  group.set_paused(1, true);
  group.run_traffic(700ms);
  group.set_paused(1, false);
  group.run_traffic(12s);
  const group::Term before = group.member(3)->report().shards[0].record.term;
  group.first_store_check_time = {};
  group.set_paused(group.member(3)->owner(0).value(), true);
  EXPECT_FALSE(confirms_within(group, 2s));
  EXPECT_TRUE(confirms_within(group, 2s));
  EXPECT_GT(group.member(3)->report().shards[0].record.term, before);
  EXPECT_EQ(group.violation, std::nullopt);
}

TEST(Stalls, NoneForGoodIfMembersFailWhileAShardIsRead) {
  for (const MemberId failed : {2, 3}) {
    for (const bool is_killed : {false, true}) {
      VirtualGroup group(3, failed);
      ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
      group.run_traffic(5s);
      group.opening_time = 5s;
      group.kill(1);
      group.run_traffic(2s);
      group.start(1);
      group.run_traffic(1s);
      is_killed ? group.kill(failed) : group.set_paused(failed, true);
      group.run_traffic(4s);
      is_killed ? group.start(failed) : group.set_paused(failed, false);
      EXPECT_TRUE(group.run_until_whole({1, 2, 3}, 2min));
      EXPECT_TRUE(confirms_within(group, 10s));
      EXPECT_EQ(group.violation, std::nullopt);
    }
  }
}

TEST(Stalls, NoneForGoodIfASiteIsLeftWithOneVerySlowDisk) {
  VirtualGroup group(layout("ababw"), 1);
  settle(group, {1, 2, 3, 4, 5});
  group.set_disk_delay(2, 2s, 2s);
  group.run_traffic(10s);
  group.kill(4);
  group.run_traffic(30s);
  for (int look = 0; look < 5; ++look) EXPECT_TRUE(confirms_within(group, 3s)) << look;
}

TEST(Stalls, NoneForGoodIfAllTheDisksOfASiteAreVerySlow) {
  VirtualGroup group(layout("ababw"), 2);
  settle(group, {1, 2, 3, 4, 5});
  for (const MemberId id : {2, 4}) {
    group.set_disk_delay(id, 1100ms, 1100ms);
    group.run_traffic(3s);
  }
  group.run_traffic(5s);
  EXPECT_TRUE(confirms_within(group, 30s));
}

TEST(Stalls, NoneForGoodIfOneSiteWasVerySlowAndTheOtherThenHasADiskThatHangs) {
  VirtualGroup group(layout("ababw"), 2);
  settle(group, {1, 2, 3, 4, 5});
  for (const MemberId id : {2, 4}) {
    group.set_disk_delay(id, 1100ms, 1100ms);
    group.run_traffic(3s);
  }
  group.run_traffic(35s);
  for (const MemberId id : {2, 4}) group.set_disk_delay(id, 300ms, 300ms);
  group.run_traffic(20s);
  group.set_disk_hangs(group.member(5)->owner(0) == 1 ? 3 : 1, true);
  group.run_traffic(5s);
  EXPECT_TRUE(confirms_within(group, 30s));
}

TEST(Stalls, NoneOverTwoSecondsIfTheOwnersDiskHangs) {
  VirtualGroup group(3, 1);
  settle(group);
  group.set_disk_hangs(1, true);
  EXPECT_TRUE(confirms_within(group, 2s));
  EXPECT_TRUE(confirms_within(group, 10s));
}

TEST(Stalls, NoneOverTwoSecondsIfEitherHoldersDiskHangsOrTurnsSlow) {
  for (const auto& [sites, all] : {std::pair{"---", group::Members{1, 2, 3}}, {"ababw", {1, 2, 3, 4, 5}}}) {
    for (const MemberId holder : {1, 2}) {
      for (const bool hangs : {true, false}) {
        VirtualGroup group(layout(sites), 1);
        settle(group, all);
        group.longest_gap = {};
        hangs ? group.set_disk_hangs(holder, true) : group.set_disk_delay(holder, 2s, 2s);
        group.run_traffic(8s);
        EXPECT_TRUE(confirms_within(group, 1s));
        EXPECT_LT(to_seconds(group.longest_gap[0]), 1.7) << sites << ' ' << int{holder} << ' ' << hangs;
      }
    }
  }
}

TEST(Stalls, NoneOverTwoSecondsIfTheOwnersDiskHangsUnderALargeUpload) {
  VirtualGroup group(3, 1);
  settle(group);
  group.hosts_are_busy = true;
  group.set_disk_hangs(1, true);
  known_bug("too late", [&] { EXPECT_TRUE(confirms_within(group, 2s)) << "too late"; });
  EXPECT_TRUE(confirms_within(group, 2s));
}

TEST(Stalls, NothingMovesIfEveryDiskHaltsForAMoment) {
  VirtualGroup group(layout("ababw"), 1);
  settle(group, {1, 2, 3, 4, 5});
  const VirtualGroup::RegisterValues before = group.register_values;
  for (const Duration halt : {600ms, 1100ms, 1300ms, 2000ms, 2700ms}) {
    for (const bool hangs : {true, false}) {
      for (const MemberId id : {1, 2, 3, 4, 5}) group.set_disk_hangs(id, hangs);
      group.run_traffic(hangs ? halt : 3s);
    }
    EXPECT_EQ(group.register_values, before) << to_seconds(halt);
  }
}

TEST(Stalls, NoneForLongIfEveryDiskOfASiteTurnsSlowAtOnce) {
  for (const MemberId first : {1, 2}) {
    VirtualGroup group(layout("ababw"), 1);
    settle(group, {1, 2, 3, 4, 5});
    group.longest_gap = {};
    for (const MemberId id : {first, static_cast<MemberId>(first + 2)}) group.set_disk_delay(id, 3200ms, 3200ms);
    group.run_traffic(30s);
    const group::GroupReport report = group.member(5)->report();
    for (const group::ShardReport& shard : report.shards) {
      EXPECT_TRUE(shard.is_served);
      EXPECT_NE(shard.record.owner % 2, first % 2);
    }
    for (const group::MemberReport& member : report.members)
      EXPECT_EQ(member.problem.empty(), member.is_witness || member.member % 2 != first % 2) << int{member.member};
    EXPECT_LT(to_seconds(std::ranges::max(group.longest_gap)), 5) << int{first};
  }
}

/// A second holder there would be as slow, so a move would gain nothing.
TEST(Stalls, NothingMovesIfASiteIsSlowButCanStillConfirm) {
  VirtualGroup group(layout("ababw"), 1);
  settle(group, {1, 2, 3, 4, 5});
  const VirtualGroup::RegisterValues before = group.register_values;
  for (const MemberId id : {2, 4}) group.set_disk_delay(id, 1200ms, 1200ms);
  group.run_traffic(15s);
  EXPECT_TRUE(group.register_values == before);
}

TEST(Stalls, NoneForLongIfBothOtherMembersDisksAreVerySlow) {
  VirtualGroup group(3, 1);
  settle(group);
  for (const MemberId id : {2, 3}) group.set_disk_delay(id, 2700ms, 2700ms);
  group.run_traffic(30s);
  group.longest_gap = {};
  group.run_traffic(120s);
  EXPECT_TRUE(confirms_within(group, 15s));
  EXPECT_LT(to_seconds(group.longest_gap[0]), 15);
}

/// A job of several syncs takes longer than one on a disk that hangs may, and at worst so does a vote. Each shard has
/// one client, since a ledger's syncs grow with its backlog, and a store's do not.
TEST(Stalls, NoneForLongInTheShardsOfTwoMembersWhoseSyncsAreVerySlow) {
  for (const Duration sync : {400ms, 1400ms, 2700ms}) {
    VirtualGroup group(3, 1);
    settle(group);
    group.time.run_for(1s);
    const VirtualGroup::RegisterValues before = group.register_values;
    group.sync_times = {{2, sync}, {3, sync}};
    // Enough for each ledger to begin a file and a journal.
    for (int batch = 0; batch < 26; ++batch) {
      std::array<size_t, 3> confirmed{};
      for (group::ShardId shard = 0; shard < 3; ++shard) {
        confirmed[shard] = group.confirmed(shard);
        group.append(shard + 1, shard);
      }
      const auto is_confirmed = [&](group::ShardId shard) { return group.confirmed(shard) > confirmed[shard]; };
      ASSERT_TRUE(
          group.time.run_until([&] { return is_confirmed(0) && is_confirmed(1) && is_confirmed(2); }, 20 * sync))
          << to_seconds(sync) << ' ' << batch;
    }
    EXPECT_TRUE(group.register_values == before);
    EXPECT_EQ(group.violation, std::nullopt);
  }
}

TEST(Stalls, ASlowSecondHolderIsKeptIfTheFollowersDiskIsAsSlow) {
  VirtualGroup group(3, 1);
  settle(group);
  const group::Term term = group.member(1)->report().shards[0].record.term;
  for (const MemberId id : {2, 3}) group.set_disk_delay(id, 4s, 4s);
  for (int look = 0; look < 3; ++look) EXPECT_TRUE(confirms_within(group, 30s)) << look;
  EXPECT_EQ(group.member(1)->report().shards[0].record.term, term);
}

TEST(Stalls, NoCopyCountsOnAMemberThatIsNoLongerListed) {
  VirtualGroup group(4, 1);
  settle(group, {1, 2, 3, 4});
  group.kill(4);
  group.run_traffic(2s);
  ASSERT_EQ(group.refusal_of_change(1, 3, std::nullopt), "");
  group.run_traffic(5s);
  const group::GroupReport report = group.member(1)->report();
  for (const group::ShardReport& shard : report.shards)
    EXPECT_EQ(shard.copies, std::ranges::count_if(report.members, &group::MemberReport::answers));
  group.start(4);
  EXPECT_TRUE(group.run_until_whole({1, 2, 4}));
}

TEST(Stalls, NoneOverTwoSecondsIfTheOwnerLosesItsLinks) {
  VirtualGroup group(3, 1);
  settle(group);
  group.member(1)->set_reach(0);
  const auto has_moved = [&] { return group.member(3)->owner(0) == 2; };
  known_bug("too late", [&] { EXPECT_TRUE(group.time.run_until(has_moved, 2s)) << "too late"; });
  EXPECT_TRUE(group.time.run_until(has_moved, 10s));
}

TEST(Stalls, NoneOverTwoSecondsIfTheRegisterHangsForAMomentAsASiteIsLost) {
  VirtualGroup group(layout("ababw"), 1);
  for (const MemberId id : {1, 2, 3, 4, 5}) group.added_delays[id] = 15ms;
  settle(group, {1, 2, 3, 4, 5});
  group.register_patience = 1500ms;
  group.register_is_down = true;
  group.time.schedule(group.time.now() + 700ms, [&] { group.register_is_down = false; });
  for (const MemberId id : {1, 3}) group.set_paused(id, true);
  EXPECT_TRUE(confirms_within(group, 2s));
  EXPECT_TRUE(confirms_within(group, 2s));
}

TEST(Stalls, NoneOverTwoSecondsIfTheRegisterIsSlowToElectAsASiteIsLost) {
  VirtualGroup group(layout("ababw"), 1);
  settle(group, {1, 2, 3, 4, 5});
  group.register_patience = 1500ms;
  group.register_is_down = true;
  group.time.schedule(group.time.now() + 2s, [&] { group.register_is_down = false; });
  for (const MemberId id : {1, 3}) group.set_paused(id, true);
  known_bug("too late", [&] { EXPECT_TRUE(confirms_within(group, 2s)) << "too late"; });
  EXPECT_TRUE(confirms_within(group, 1s));
}

/// The times are those of real processes, on which a receipt then took 0.3 s more.
TEST(Stalls, NoneOverTwoSecondsIfTheRegistersVoteSplitsAsABusySiteIsLost) {
  VirtualGroup group(layout("ababw"), 1);
  for (const MemberId id : {1, 2, 3, 4, 5}) group.added_delays[id] = 5ms;
  settle(group, {1, 2, 3, 4, 5});
  group.opening_time = 800ms;
  group.register_delay = 40ms;
  group.register_patience = 1500ms;
  group.register_is_down = true;
  group.time.schedule(group.time.now() + 850ms, [&] { group.register_is_down = false; });
  for (const MemberId id : {1, 3}) group.isolate(id, true);
  known_bug("too late", [&] { EXPECT_TRUE(confirms_within(group, 2s - 300ms)) << "too late"; });
  EXPECT_TRUE(confirms_within(group, 1s));
}

TEST(Stalls, NoneOverTwoSecondsIfASiteReturnsOverANarrowLine) {
  VirtualGroup group(layout("ababw"), 1);
  settle(group, {1, 2, 3, 4, 5});
  for (const MemberId id : {2, 4}) group.isolate(id, true);
  ASSERT_TRUE(confirms_within(group, 2s));
  const Bytes bulk(4 << 20, 1);
  ASSERT_TRUE(group.disk_of_store(1, 0)->create("bulk").value()->write(0, std::array{ByteView(bulk)}));
  ASSERT_TRUE(confirms_within(group, 1s));
  group.longest_gap = {};
  for (const MemberId id : {2, 4}) {
    group.port_mbps[id] = 10;
    group.isolate(id, false);
  }
  group.run_traffic(5s);
  EXPECT_TRUE(confirms_within(group, 2s));
  EXPECT_LT(to_seconds(group.longest_gap[0]), 2);
  EXPECT_TRUE(group.run_until_whole({1, 2, 3, 4, 5}));
}

TEST(Stalls, NoneOverTwoSecondsIfAMemberReturnsOverANarrowLineThatItsShardKeepsBusy) {
  for (const auto& [sites, all] : {std::pair{"---", group::Members{1, 2, 3}}, {"ababw", {1, 2, 3, 4, 5}}}) {
    VirtualGroup group(layout(sites), 1);
    settle(group, all);
    const Bytes bulk(60'000, 1);
    for (int step = 0; step < 400; ++step) {
      for (const MemberId id : {2, 4}) {
        group.port_mbps[id] = 10;
        if (step == 0 || step == 100) group.isolate(id, step == 0);
      }
      if (step == 100) group.longest_gap = {};
      for (const MemberId id : all) {
        if (group.member(id)->owner(0) != id) continue;
        ASSERT_TRUE(group.disk_of_store(id, 0)->create("bulk").value()->write(0, std::array{ByteView(bulk)}));
      }
      group.run_traffic(100ms);
    }
    EXPECT_LT(to_seconds(group.longest_gap[0]), 2) << sites;
    EXPECT_TRUE(group.is_whole(all)) << sites;
  }
}

TEST(Stalls, NoneWhileAnotherMemberHasTheRelaysThatTheOwnerLacks) {
  VirtualGroup group(3, 1);
  settle(group);
  for (const MemberId id : {1, 2, 3}) group.member(id)->set_silent_relays({static_cast<NodeId>(id)});
  group.peers_are_cut_off = true;
  const auto has_moved = [&] { return group.member(3)->owner(0) != 1; };
  EXPECT_TRUE(group.time.run_until(has_moved, 20s));
}

TEST(Heartbeat, IsReadWithAllItsExtensionsAtOnce) {
  group::Heartbeat said{.health = {.has_failed = true},
                        .has_leftovers = true,
                        .is_fenced = true,
                        .stall = 300ms,
                        .dead_ends = {3},
                        .store_format = 1,
                        .fencing_era = 7,
                        .clock = WallTime(1h)};
  said.shards[2].filling_for = 4s;
  const std::optional<group::Message> heard = group::parse_message(flatten(group::encode(said).pieces));
  ASSERT_TRUE(heard);
  const auto& read = std::get<group::Heartbeat>(*heard);
  EXPECT_EQ(std::tie(read.health, read.stall, read.dead_ends, read.shards[2].filling_for),
            std::tie(said.health, said.stall, said.dead_ends, said.shards[2].filling_for));
  EXPECT_EQ(std::tie(read.fencing_era, read.clock), std::tie(said.fencing_era, said.clock));
}

TEST(StoreFormat, RisesOnlyOnceEveryListedMemberIsHeardToReadIt) {
  VirtualGroup group(3, 1);
  group.plain_readers = {3};
  settle(group);
  EXPECT_EQ(group.member(1)->common_store_format(), 0U);
  for (const MemberId id : {1, 3}) group.kill(id);
  group.start(1);
  group.time.run_for(3s);
  EXPECT_EQ(group.member(1)->common_store_format(), 0U);
  group.plain_readers = {};
  group.start(3);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  for (const MemberId id : {1, 2, 3}) EXPECT_EQ(group.member(id)->common_store_format(), 1U);
}

TEST(StoreFormat, KeepsOutANewcomerThatCannotReadIt) {
  VirtualGroup group(3, 1);
  group.store_format = 1;
  settle(group);
  group.kill(3);
  group.disk(3).restore({});
  group.plain_readers = {3};
  group.start(3);
  EXPECT_FALSE(group.run_until_whole({1, 2, 3}, 10s));
  EXPECT_TRUE(confirms_within(group, 5s));
  group.plain_readers = {};
  EXPECT_TRUE(group.run_until_whole({1, 2, 3}));
}

TEST(Stalls, NoShardStaysAtTwoCopiesBehindASlowFollower) {
  VirtualGroup group(3, 1);
  settle(group);
  group.port_mbps[3] = 10;
  const Bytes bulk(500'000, 1);
  for (int step = 0; step < 120; ++step) {
    ASSERT_TRUE(group.disk_of_store(1, 0)->create("bulk").value()->write(0, std::array{ByteView(bulk)}));
    group.run_traffic(100ms);
  }
  known_bug("left behind", [&] { EXPECT_EQ(group.member(1)->report().shards[0].copies, 3U) << "left behind"; });
}

TEST(Stalls, AFourthMemberTakesTheCopyOfASlowFollower) {
  VirtualGroup group(4, 1);
  settle(group, {1, 2, 3, 4});
  ASSERT_TRUE(std::ranges::any_of(group.disk(3).snapshot(),
                                  [](const auto& file) { return file.first.starts_with(group::key_of(0)); }));
  group.port_mbps[3] = 10;
  const Bytes bulk(500'000, 1);
  for (int step = 0; step < 150; ++step) {
    ASSERT_TRUE(group.disk_of_store(1, 0)->create("bulk").value()->write(0, std::array{ByteView(bulk)}));
    group.run_traffic(100ms);
    ASSERT_GE(group.member(1)->report().shards[0].copies, 3U) << step;
  }
}

TEST(Stalls, NoneOverTwoSecondsIfAMemberFailsWhileAnotherIsBeingRemoved) {
  for (const auto& [removed, failed] : {std::pair<MemberId, MemberId>{1, 3}, {3, 2}}) {
    VirtualGroup group(4, 1);
    settle(group, {1, 2, 3, 4});
    const Bytes bulk(32 << 20, 1);
    ASSERT_TRUE(group.disk_of_store(1, 0)->create("bulk").value()->write(0, std::array{ByteView(bulk)}));
    group.run_traffic(1s);
    group.port_mbps[4] = 100;
    ASSERT_EQ(group.refusal_of_change(1, removed, std::nullopt), "");
    group.longest_gap = {};
    group.kill(failed, true);
    group.run_traffic(7s);
    EXPECT_LT(to_seconds(group.longest_gap[0]), 2) << int{removed};
    EXPECT_FALSE(group.member(4)->report().shards[0].record.roster.contains(removed));
  }
}

TEST(Stalls, NoneOverTwoSecondsIfAHolderFailsWhileTheFollowerHasABacklog) {
  VirtualGroup group(3, 1);
  settle(group);
  group.port_mbps[3] = 100;
  const Bytes bulk(32 << 20, 1);
  ASSERT_TRUE(group.disk_of_store(1, 0)->create("bulk").value()->write(0, std::array{ByteView(bulk)}));
  ASSERT_TRUE(confirms_within(group, 200ms));
  group.kill(2);
  known_bug("too late", [&] { EXPECT_TRUE(confirms_within(group, 2s)) << "too late"; });
  EXPECT_TRUE(confirms_within(group, 3s));
}

}  // namespace
}  // namespace relaymesh::testing
