// One member's disk or links are in trouble while its process runs well. All times are virtual.

#include <gmock/gmock.h>

#include "group/virtual_group.h"

namespace relaymesh::testing {
namespace {

using group::MemberId;

class Ailing : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group.run_until_whole(all));
    group.run_traffic(5s);
  }
  void TearDown() override { EXPECT_EQ(group.violation, std::nullopt); }

  /// Of the shards that are served, as another member sees it.
  size_t shards_held_by(MemberId id, bool only_as_owner = false) {
    return std::ranges::count_if(group.member(id % 3 + 1)->report().shards, [&](const group::ShardReport& shard) {
      return !shard.is_served || (only_as_owner ? shard.record.owner == id : shard.record.is_held_by(id));
    });
  }

  bool confirms_on_every_busy_shard() {
    std::array<size_t, VirtualGroup::kBusyShards> before{};
    for (size_t shard = 0; shard < before.size(); ++shard) before[shard] = group.confirmed(shard);
    group.run_traffic(1s);
    for (size_t shard = 0; shard < before.size(); ++shard) {
      if (group.confirmed(shard) == before[shard]) return false;
    }
    return true;
  }

  void leave_no_room_for_a_second_copy() {
    for (const MemberId id : all)
      group.disk(id).set_capacity(group.disk(id).used_bytes() * 5 / 4 - SimulatedDisk::kLogBytes / 4);
  }

  /// With no traffic, which would need room of its own.
  bool becomes_whole() {
    return group.time.run_until([&] { return group.is_whole(all); }, 30s);
  }

  const group::Members all{1, 2, 3};
  VirtualGroup group{3, 1};
};

TEST_F(Ailing, AMemberWhoseDiskHangsStandsAsideUntilItAnswers) {
  for (const MemberId id : all) {
    group.set_disk_hangs(id, true);
    group.run_traffic(9s);
    EXPECT_EQ(shards_held_by(id), 0);
    EXPECT_TRUE(confirms_on_every_busy_shard());
    group.set_disk_hangs(id, false);
    ASSERT_TRUE(group.run_until_whole(all));
    group.run_traffic(5s);
    EXPECT_GT(shards_held_by(id, true), 0);
  }
}

TEST_F(Ailing, ASecondHolderWhoseDiskHangsIsNotChosenAgain) {
  for (const MemberId id : all) {
    const auto before = group.member(id)->report().shards;
    group.set_disk_hangs(id, true);
    group.longest_gap = {};
    group.run_traffic(12s);
    for (group::ShardId shard = 0; shard < VirtualGroup::kBusyShards; ++shard) {
      if (before[shard].record.second != id) continue;
      EXPECT_LT(to_seconds(group.longest_gap[shard]), 4) << int{id};
    }
    group.set_disk_hangs(id, false);
    ASSERT_TRUE(group.run_until_whole(all));
    group.run_traffic(5s);
  }
}

TEST_F(Ailing, AFullMemberThatRestartsIsStillFull) {
  group.disk(1).set_capacity(100 << 20);
  group.run_traffic(10s);
  ASSERT_EQ(shards_held_by(1), 0);
  group.kill(1);
  group.start(1);
  for (int look = 0; look < 50; ++look) {
    group.run_traffic(200ms);
    // A store takes no batch with less than this.
    ASSERT_GT(group.disk_of_store(group.member(2)->owner(0).value(), 0)->free_bytes().value(), 128 << 20) << look;
  }
}

TEST_F(Ailing, AMemberWhoseDiskIsFullGivesUpItsCopiesUntilItHasRoom) {
  group.disk(1).set_capacity(32 << 20);
  group.run_traffic(4s);
  EXPECT_EQ(shards_held_by(1), 0);
  EXPECT_THAT(group.disk(1).snapshot(), ::testing::ElementsAre(::testing::Key("group"), ::testing::Key("redo")));
  EXPECT_TRUE(confirms_on_every_busy_shard());
  group.disk(1).set_capacity(1 << 30);
  EXPECT_TRUE(group.run_until_whole(all));
}

/// The first shard grows while member 3 is away, and that returns to a disk that it will soon find full.
class Refilled : public Ailing {
 protected:
  void expect_no_copy_to_stay_on_a_disk_of(uint64_t bytes) {
    group.kill(3);
    group.run_traffic(3s);
    const Bytes backlog(32 << 20, 1);
    const store::DiskPtr disk = group.disk_of_store(group.member(1)->owner(0).value(), 0);
    ASSERT_TRUE(disk->create("backlog").value()->write(0, std::array{ByteView(backlog)}));
    group.run_traffic(3s);
    group.most_delay = bytes > backlog.size() ? 100ms : 1ms;
    group.disk(3).set_capacity(bytes);
    group.start(3);
    ASSERT_TRUE(group.time.run_until([&] { return group.disk(3).used_bytes() > (4 << 20); }, 2s));
    group.run_traffic(10s);
    EXPECT_LT(group.disk(3).used_bytes(), 64 << 10);
    group.most_delay = 1ms;
    group.disk(3).set_capacity(1 << 30);
    EXPECT_TRUE(group.run_until_whole(all));
  }
};

TEST_F(Refilled, AMemberGivesUpANewCopyThatHasTakenItsLastByte) { expect_no_copy_to_stay_on_a_disk_of(8 << 20); }

TEST_F(Refilled, AMemberGivesUpANewCopyThatItsOwnerHasStoppedMaking) { expect_no_copy_to_stay_on_a_disk_of(60 << 20); }

TEST_F(Ailing, AMemberThatReachesNoRelayOwnsNothingAndKeepsItsCopies) {
  group.member(1)->set_reach(0);
  group.run_traffic(8s);
  EXPECT_EQ(shards_held_by(1, true), 0);
  EXPECT_TRUE(group.is_whole(all));
  group.member(1)->set_reach(VirtualGroup::kRelays);
  group.run_traffic(5s);
  EXPECT_GT(shards_held_by(1, true), 0);
}

TEST_F(Ailing, AMemberThatReachesFewerRelaysThanAnotherOwnsNothing) {
  group.member(1)->set_reach(1);
  group.member(2)->set_reach(2);
  group.run_traffic(5s);
  EXPECT_EQ(shards_held_by(1, true) + shards_held_by(2, true), 0);
  EXPECT_TRUE(group.is_whole(all));
}

/// Only the first member reaches enough relays. One that is not outreached answers 422 for the whole bank.
class Outreached : public Ailing {
 protected:
  void SetUp() override {
    Ailing::SetUp();
    group.time.run_for(10s);
    for (const MemberId id : {2, 3}) lose_relays(id);
    group.time.run_for(300ms);
  }
  void lose_relays(MemberId id) {
    group.member(id)->set_reach(1);
    group.member(id)->set_silent_relays({NodeId{1}, NodeId{2}});
  }
  bool refuses_within(Duration limit) {
    return group.time.run_until([&] { return !group.member(2)->is_outreached(0); }, limit);
  }
};

TEST_F(Outreached, AMemberRefusesNothingWhileTheBetterOneStalls) {
  group.set_paused(1, true);
  EXPECT_FALSE(refuses_within(9s));
  EXPECT_TRUE(refuses_within(2s));
}

TEST_F(Outreached, AMemberRefusesNothingWhileOneThatHasJustStartedDialsItsRelays) {
  group.kill(1);
  group.time.run_for(1s);
  group.start(1);
  group.member(1)->set_reach(0);
  group.member(1)->set_silent_relays({NodeId{1}, NodeId{2}, NodeId{3}});
  ASSERT_TRUE(group.run_until_whole(all));
  EXPECT_FALSE(refuses_within(5s));
  EXPECT_TRUE(refuses_within(6s));
}

TEST_F(Outreached, AMemberRefusesAtOnceWhenTheBetterOneLosesItsRelaysToo) {
  lose_relays(1);
  EXPECT_TRUE(refuses_within(300ms));
}

TEST_F(Outreached, AMemberRefusesNothingUntilTheBetterOnesLinksHaveBeenSilentForTenSeconds) {
  group.time.run_for(20s);
  lose_relays(1);
  EXPECT_FALSE(refuses_within(9s));
  EXPECT_TRUE(refuses_within(2s));
}

TEST_F(Outreached, ARefusalStandsWhenAllLoseOneMoreRelay) {
  lose_relays(1);
  group.time.run_for(20s);
  for (const MemberId id : {2, 3, 1}) {
    group.member(id)->set_reach(0);
    group.member(id)->set_silent_relays({NodeId{1}, NodeId{2}, NodeId{3}});
    group.time.run_for(200ms);
  }
  EXPECT_FALSE(group.time.run_until([&] { return group.member(2)->is_outreached(0); }, 15s));
}

/// Each member reaches as many relays as the others, but the first has one that they lack.
class EquallyOutreached : public Outreached {
 protected:
  void SetUp() override {
    Outreached::SetUp();
    lack_other_relays();
    group.time.run_for(20s);
  }
  void lack_other_relays() {
    group.member(1)->set_reach(1);
    group.member(1)->set_silent_relays({NodeId{2}, NodeId{3}});
  }
};

TEST_F(EquallyOutreached, AMemberRefusesNothingWhileTheUntriedOneStalls) {
  group.set_paused(1, true);
  EXPECT_FALSE(refuses_within(9s));
  EXPECT_TRUE(refuses_within(2s));
}

TEST_F(EquallyOutreached, AMemberRefusesNothingWhileTheUntriedOneRecoversFromItsStalls) {
  for (int stall = 0; stall < 5; ++stall) {
    for (const bool is_paused : {true, false}) {
      group.set_paused(1, is_paused);
      ASSERT_FALSE(refuses_within(700ms));
    }
  }
  EXPECT_FALSE(refuses_within(10s));
}

TEST_F(EquallyOutreached, AMemberRefusesNothingWhileTheUntriedOnesLinksAreBrieflySilent) {
  group.member(1)->set_reach(0);
  group.member(1)->set_silent_relays({NodeId{1}, NodeId{2}, NodeId{3}});
  EXPECT_FALSE(refuses_within(8s));
  lack_other_relays();
  EXPECT_FALSE(refuses_within(5s));
}

TEST_F(Outreached, AMemberRefusesAtOnceWhenTheBetterOneHangsUp) {
  group.member(2)->on_hung_up(1);
  EXPECT_FALSE(group.member(2)->is_outreached(0));
}

TEST_F(Ailing, AMemberThatReachesNoRelayHandsOnItsShardsThoughAThirdIsAbsent) {
  group.kill(3);
  group.member(1)->set_reach(0);
  group.run_traffic(5s);
  EXPECT_EQ(shards_held_by(1, true), 0);
  EXPECT_TRUE(confirms_on_every_busy_shard());
}

TEST_F(Ailing, AMemberKnowsThatItsMapIsOldThoughTheOneThatToldItHasDied) {
  group.member(3)->set_map_version(2);
  group.run_traffic(100ms);
  group.kill(3);
  group.run_traffic(2s);
  EXPECT_FALSE(group.member(1)->has_newest_map());
  group.member(1)->set_map_version(2);
  EXPECT_TRUE(group.member(1)->has_newest_map());
}

TEST_F(Ailing, AnUploadDoesNotKeepShardsWithAMemberThatReachesNoRelay) {
  group.hosts_are_busy = true;
  group.member(1)->set_reach(0);
  group.run_traffic(8s);
  EXPECT_EQ(shards_held_by(1, true), 0);
}

TEST_F(Ailing, ASecondHolderThatHearsNobodyIsReplacedThoughItIsHeard) {
  const MemberId deaf = group.member(1)->report().shards[0].record.second;
  for (const MemberId id : all) group.cut(id, deaf, true);
  group.longest_gap = {};
  group.run_traffic(10s);
  EXPECT_TRUE(confirms_on_every_busy_shard());
  EXPECT_LT(group.longest_gap[0], 1s);
  for (const MemberId id : all) group.cut(id, deaf, false);
  EXPECT_TRUE(group.run_until_whole(all));
}

TEST_F(Ailing, NothingMovesWhenAllLoseTheirRelaysOrFillTheirDisks) {
  const VirtualGroup::RegisterValues before = group.register_values;
  for (const bool is_linked : {false, true}) {
    for (const MemberId id : all) {
      group.member(id)->set_reach(is_linked ? VirtualGroup::kRelays : 0);
      group.run_traffic(500ms);
    }
    group.run_traffic(10s);
  }
  EXPECT_EQ(group.register_values, before);
  for (const MemberId id : all) group.disk(id).set_capacity(32 << 20);
  group.run_traffic(5s);
  EXPECT_TRUE(group.run_until_whole(all));
}

TEST_F(Ailing, MembersWhoseDisksAreOverHalfFullComeBackFromARestart) {
  group.time.run_for(1s);
  leave_no_room_for_a_second_copy();
  for (const group::Members& restarted : {group::Members{1}, {2}, {3}, all}) {
    for (const MemberId id : restarted) group.kill(id);
    for (const MemberId id : restarted) group.start(id);
    ASSERT_TRUE(becomes_whole()) << restarted.size();
    group.time.run_for(5s);
  }
}

TEST_F(Ailing, MembersWhoseDisksAreOverHalfFullComeBackFromTwoRestartsInTurn) {
  const group::Record record = group.member(1)->report().shards[0].record;
  const Bytes uncollected(32 << 20, 1);
  ASSERT_TRUE(
      group.disk_of_store(record.owner, 0)->create("large").value()->write(0, std::array{ByteView(uncollected)}));
  group.run_traffic(3s);
  leave_no_room_for_a_second_copy();
  group.kill(record.owner);
  group.time.run_for(3s);
  const MemberId second = group.member(record.second)->report().shards[0].record.second;
  group.kill(second);
  for (const MemberId id : {record.owner, second}) group.start(id);
  EXPECT_TRUE(becomes_whole());
}

TEST_F(Ailing, AnOwnersFailureSoonAfterAnothersRestartWaitsForNoWholeCopy) {
  const group::Record record = group.member(1)->report().shards[0].record;
  const Bytes retained(32 << 20, 1);
  ASSERT_TRUE(
      group.disk_of_store(record.owner, 0)->create("retained").value()->write(0, std::array{ByteView(retained)}));
  group.run_traffic(2s);
  const MemberId follower = 6 - record.owner - record.second;
  group.port_mbps[follower] = 40;
  group.kill(follower);
  group.start(follower);
  group.run_traffic(2500ms);
  group.kill(record.owner);
  group.longest_gap = {};
  const size_t before = group.confirmed(0);
  group.run_traffic(15s);
  ASSERT_GT(group.confirmed(0), before + 10);
  EXPECT_LT(to_seconds(group.longest_gap[0]), 1);
}

TEST_F(Ailing, AFollowerThatIsNotQuiteFullDoesNotLimitTheOthers) {
  const group::Record record = group.member(1)->report().shards[0].record;
  group.disk(6 - record.owner - record.second).set_capacity(100 << 20);
  group.run_traffic(10s);
  const uint64_t free_bytes = group.disk_of_store(group.member(1)->owner(0).value(), 0)->free_bytes().value();
  // A store takes no batch with less than this.
  EXPECT_GT(free_bytes, 128 << 20);
}

TEST_F(Ailing, OneThatABacklogHasFilledKeepsItsCopies) {
  const VirtualGroup::RegisterValues before = group.register_values;
  group.backlog_bytes = 500 << 20;
  group.disk(2).set_capacity(group.disk(2).used_bytes() + (128 << 20));
  group.run_traffic(10s);
  EXPECT_TRUE(group.is_whole(all));
  EXPECT_EQ(group.register_values, before);
}

TEST_F(Ailing, AMemberThatHasLessRoomThanABacklogNeedsKeepsNoCopies) {
  group.backlog_bytes = 500 << 20;
  group.disk(2).set_capacity(80 << 20);
  group.run_traffic(10s);
  EXPECT_EQ(shards_held_by(2), 0);
  // Too little for the backlog.
  group.disk(2).set_capacity(580 << 20);
  group.run_traffic(10s);
  EXPECT_EQ(shards_held_by(2), 0);
  group.disk(2).set_capacity(1 << 30);
  EXPECT_TRUE(group.run_until_whole(all));
}

TEST_F(Ailing, TheSmallestHoldersDiskSaysWhatCouldNeverFit) {
  const group::Record record = group.member(1)->report().shards[0].record;
  group.disk(6 - record.owner - record.second).set_capacity(400 << 20);
  group.run_traffic(10s);
  EXPECT_EQ(group.disk_of_store(group.member(1)->owner(0).value(), 0)->size_bytes(),
            (400 << 20) - SimulatedDisk::kLogBytes);
}

TEST_F(Ailing, TheSmallestDiskSaysWhatCouldNeverFitEvenWhileItsMemberIsAway) {
  const group::Record record = group.member(1)->report().shards[0].record;
  const MemberId follower = 6 - record.owner - record.second;
  group.disk(follower).set_capacity(400 << 20);
  group.run_traffic(10s);
  group.kill(follower);
  group.run_traffic(10s);
  EXPECT_EQ(group.disk_of_store(group.member(record.owner)->owner(0).value(), 0)->size_bytes(),
            (400 << 20) - SimulatedDisk::kLogBytes);
}

/// Those may be all that lead to one peer.
TEST_F(Ailing, AnOwnerThatLosesHalfOfItsRelaysWaitsForNoUpload) {
  group.hosts_are_busy = group.peers_are_cut_off = true;
  for (const group::MemberId member : {2, 3}) group.member(member)->set_reach(2 * VirtualGroup::kRelays);
  group.run_traffic(20s);
  EXPECT_EQ(shards_held_by(1, true), 0);
}

TEST_F(Ailing, APeerThatIsCutOffFromEveryMemberMovesNothing) {
  const VirtualGroup::RegisterValues before = group.register_values;
  group.hosts_are_busy = group.peers_are_cut_off = true;
  group.run_traffic(20s);
  EXPECT_EQ(group.register_values, before);
}

TEST_F(Ailing, OneRelayThatIgnoresAnOwnerCutsNoUpload) {
  group.hosts_are_busy = true;
  const size_t before = shards_held_by(1, true);
  group.member(1)->set_reach(VirtualGroup::kRelays - 1);
  group.run_traffic(20s);
  EXPECT_EQ(shards_held_by(1, true), before);
  group.hosts_are_busy = false;
  group.run_traffic(2s);
  EXPECT_EQ(shards_held_by(1, true), 0);
}

TEST(PausedMember, GoesOnFromTheLogWhicheverOfItsMessagesComesFirst) {
  for (uint64_t seed = 30; seed < 34; ++seed) {
    VirtualGroup group{3, seed};
    const auto copies = [&] {
      std::vector<std::string> names;
      for (const auto& [name, bytes] : group.disk(3).snapshot()) {
        if (name.starts_with(group::key_of(0)) && name.ends_with("position")) names.push_back(name);
      }
      return names;
    };
    ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
    group.run_traffic(5s);
    const std::vector<std::string> before = copies();
    for (int pause = 0; pause < 4; ++pause) {
      group.set_paused(3, true);
      group.run_traffic(3s);
      group.set_paused(3, false);
      group.run_traffic(1s);
    }
    EXPECT_EQ(copies(), before) << seed;
  }
}

TEST_F(Ailing, WhatACopyHasYetToWriteIsNotTakenForFreeSpace) {
  constexpr uint64_t kBytes = 6 << 20;
  group.disk(3).set_capacity(500 << 20);
  group.run_traffic(4s);
  group.time.run_for(1s);
  const store::DiskPtr disk = group.disk_of_store(1, 0);
  const uint64_t before = disk->free_bytes().value();
  const uint64_t share = group.grants[1].limit;
  group.set_disk_hangs(3, true);
  const Bytes bytes(kBytes);
  ASSERT_TRUE(disk->create("bulk").value()->write(0, std::array{ByteView(bytes)}));
  group.time.run_for(300ms);
  EXPECT_LE(disk->free_bytes().value(), before - kBytes);
  // Each of the three has a sixth of the room.
  EXPECT_LE(group.grants[1].limit, share - kBytes / 6);
}

TEST_F(Ailing, AnIdleOwnerHearsThatATightDiskHasFilledWithinASecond) {
  group.disk(2).set_capacity(500 << 20);
  group.run_traffic(4s);
  group.time.run_for(600ms);
  group.disk(2).set_capacity(300 << 20);
  group.time.run_for(1s);
  EXPECT_LT(group.disk_of_store(1, 0)->free_bytes().value(), 300 << 20);
}

TEST_F(Ailing, AskingATightDiskForItsRoomHoldsBackNoRemoval) {
  constexpr uint64_t kBytes = 6 << 20;
  for (const MemberId member : {1, 2, 3}) group.disk(member).set_capacity(500 << 20);
  group.run_traffic(4s);
  const store::DiskPtr disk = group.disk_of_store(1, 0);
  const Bytes bytes(kBytes);
  ASSERT_TRUE(disk->create("bulk").value()->write(0, std::array{ByteView(bytes)}));
  group.time.run_for(3s);
  const std::array before{group.disk(2).used_bytes(), group.disk(3).used_bytes()};
  ASSERT_TRUE(disk->remove("bulk"));
  group.time.run_for(3s);
  EXPECT_LT(group.disk(2).used_bytes(), before[0] - kBytes / 2);
  EXPECT_LT(group.disk(3).used_bytes(), before[1] - kBytes / 2);
}

TEST_F(Ailing, AnIdleOwnerHearsThatACopyHasRoomAgain) {
  group.disk(2).set_capacity(100 << 20);
  group.run_traffic(1s);
  ASSERT_LT(group.disk_of_store(1, 0)->free_bytes().value(), 100 << 20);
  group.time.run_for(1s);
  group.disk(2).set_capacity(1 << 30);
  group.time.run_for(4s);
  EXPECT_GT(group.disk_of_store(1, 0)->free_bytes().value(), 900 << 20);
}

}  // namespace
}  // namespace relaymesh::testing
