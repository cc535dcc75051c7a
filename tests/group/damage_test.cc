// A bit rots in some of the three copies of one shard. All times are virtual.

#include <gmock/gmock.h>

#include "group/virtual_group.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using group::MemberId;

/// The parameter is how the damaged file's name ends.
class DamagedCopy : public ::testing::TestWithParam<std::string> {
 protected:
  static constexpr size_t kOffset = 62;

  void SetUp() override {
    ASSERT_TRUE(group.run_until_whole(all));
    group.time.run_for(5s);
    const group::Record record = group.member(1)->report().shards[kShard].record;
    owner = record.owner;
    second = record.second;
    follower = 6 - owner - second;
    for (int i = 0; i < 5; ++i) {
      group.append(owner, kShard);
      group.time.run_for(1s);
    }
    ASSERT_EQ(group.confirmed(kShard), 5);
    group.may_be_damaged = true;
  }
  void TearDown() override { EXPECT_EQ(group.violation, std::nullopt); }

  void damage(MemberId id) {
    for (const auto& [name, bytes] : group.disk(id).snapshot()) {
      if (name.starts_with(group::key_of(kShard)) && name.ends_with(GetParam()))
        group.disk(id).flip_a_bit(name, kOffset);
    }
    ASSERT_FALSE(is_sound(id));
  }

  bool is_sound(MemberId id) {
    SimulatedDisk::Image files;
    for (const auto& [name, bytes] : group.disk(id).snapshot()) {
      const size_t at = name.find(".store.");
      if (name.starts_with(group::key_of(kShard)) && at != std::string::npos) files[name.substr(at + 7)] = bytes;
    }
    SimulatedDisk copy;
    copy.restore(files);
    return Ledger::read(*copy.mount()).value_or(std::vector<uint64_t>()).size() == 5;
  }

  void restart(const group::Members& members) {
    for (const MemberId id : members) group.kill(id);
    group.time.run_for(1s);
    for (const MemberId id : members) group.start(id);
    settle();
  }
  void settle() {
    group.time.run_for(8s);
    ASSERT_TRUE(group.is_whole(all));
  }
  void expect_three_sound_copies() {
    for (const MemberId id : all) EXPECT_TRUE(is_sound(id)) << int{id};
  }

  /// No other traffic goes there.
  static constexpr group::ShardId kShard = VirtualGroup::kBusyShards;
  const group::Members all{1, 2, 3};
  VirtualGroup group{3, 1};
  MemberId owner = 0;
  MemberId second = 0;
  MemberId follower = 0;
};

TEST_P(DamagedCopy, OfAnyMemberIsMendedByARollingRestart) {
  for (const MemberId damaged : {owner, second, follower}) {
    damage(damaged);
    for (const MemberId id : {follower, second, owner}) restart({id});
    expect_three_sound_copies();
  }
}

TEST_P(DamagedCopy, OfAnyMemberIsMendedByARestartOfAll) {
  for (const MemberId damaged : {owner, second, follower}) {
    damage(damaged);
    restart(all);
    expect_three_sound_copies();
  }
}

TEST_P(DamagedCopy, DoesNotReplaceThatOfAHolderWhichIsPausedAfterARestartOfAll) {
  for (Duration into = 0ms; into < 64ms && !HasFailure(); into += 8ms) {
    SCOPED_TRACE(into / 1ms);
    damage(owner);
    for (const MemberId id : all) group.kill(id);
    for (const MemberId id : all) group.start(id);
    group.time.run_for(into);
    group.set_paused(second, true);
    group.time.run_for(1s);
    group.set_paused(second, false);
    settle();
    expect_three_sound_copies();
  }
}

TEST_P(DamagedCopy, WaitsForTheOtherHolderAndSaysSo) {
  damage(owner);
  // Otherwise the follower would have the bytes that the owner lacks.
  if (GetParam() != "journal") damage(follower);
  group.kill(follower);
  group.start(follower);
  ASSERT_TRUE(group.time.run_until([&] { return group.member(follower)->report().waits_for.empty(); }, 1s));
  group.kill(second);
  group.time.run_for(5s);
  EXPECT_EQ(group.member(follower)->report().shards[kShard].problem,
            fmt::format("it waits for its holders: start member {}", second));
  group.start(second);
  settle();
  expect_three_sound_copies();
}

TEST_P(DamagedCopy, IsHandedToASoundFollowerThoughTheOtherHolderIsAway) {
  damage(owner);
  group.kill(follower);
  group.start(follower);
  ASSERT_TRUE(group.time.run_until([&] { return group.member(follower)->report().waits_for.empty(); }, 1s));
  group.kill(second);
  group.time.run_for(10s);
  ASSERT_TRUE(is_sound(follower));
  const auto check = [&] { EXPECT_TRUE(group.member(follower)->report().shards[kShard].is_served) << "it waits"; };
  // Only the journal says what the right bytes are.
  GetParam() == "journal" ? known_bug("it waits", check) : check();
  group.start(second);
  settle();
  expect_three_sound_copies();
}

TEST_P(DamagedCopy, IsServedOnceTheOtherHolderIsRemoved) {
  group.no_copy_verifies = true;
  group.kill(follower);
  group.start(follower);
  ASSERT_TRUE(group.time.run_until([&] { return group.member(follower)->report().waits_for.empty(); }, 1s));
  group.kill(second);
  group.start(4);
  group.time.run_for(2s);
  ASSERT_EQ(group.refusal_of_change(owner, 4, "anywhere"), "");
  ASSERT_EQ(group.refusal_of_change(owner, second, std::nullopt), "");
  EXPECT_TRUE(group.run_until_whole({owner, follower, 4}));
}

TEST_P(DamagedCopy, ThatIsMovedAsideIsNotTakenForAnEmptyStore) {
  for (const MemberId id : all) group.kill(id);
  damage(owner);
  SimulatedDisk::Image rest = group.disk(owner).snapshot();
  std::erase_if(rest, [](const auto& file) {
    return file.first.starts_with(group::key_of(kShard)) && file.first.find(".store.") != std::string::npos;
  });
  group.disk(owner).restore(rest);
  for (const MemberId id : all) group.start(id);
  settle();
  expect_three_sound_copies();
}

TEST_P(DamagedCopy, OfBothHoldersIsMendedFromTheFollowers) {
  damage(owner);
  damage(second);
  group.failed_stores.insert({owner, kShard});
  settle();
  expect_three_sound_copies();
}

TEST_P(DamagedCopy, ThatItsStoreMeetsIsMendedWithNoRestart) {
  damage(owner);
  group.failed_stores.insert({owner, kShard});
  settle();
  expect_three_sound_copies();
}

TEST_P(DamagedCopy, ThatNothingAsksForIsFoundAndMended) {
  for (const group::Members& damaged :
       std::vector<group::Members>{{follower}, {owner, second}, {second, follower}, {owner, follower}}) {
    for (const MemberId id : damaged) damage(id);
    for (int looks = 0; looks < 60 && !std::ranges::all_of(all, [&](MemberId id) { return is_sound(id); }); ++looks)
      group.time.run_for(5s);
    settle();
    expect_three_sound_copies();
  }
}

TEST_P(DamagedCopy, OfEveryMemberIsNotPassedRoundForEver) {
  group.no_copy_verifies = true;
  for (const group::Members& restarted : {group::Members{follower}, all}) {
    restart(restarted);
    settle();
    const VirtualGroup::RegisterValues before = group.register_values;
    settle();
    EXPECT_EQ(group.register_values, before);
  }
}

TEST_P(DamagedCopy, OfEveryMemberIsReported) {
  group.no_copy_verifies = true;
  restart({follower});
  settle();
  for (const MemberId id : all)
    EXPECT_EQ(group.member(id)->report().shards[kShard].problem, "the owner's copy is damaged");
}

INSTANTIATE_TEST_SUITE_P(In, DamagedCopy, ::testing::Values("entries-0", "journal"));

using DamagedCopies = DamagedCopy;

TEST_F(DamagedCopies, AreNotSeenInAShortageOfDescriptors) {
  const VirtualGroup::RegisterValues before = group.register_values;
  for (const bool has_descriptors : {false, true}) {
    for (const MemberId id : all) group.disk(id).set_has_descriptors(has_descriptors);
    group.time.run_for(20s);
    EXPECT_EQ(group.member(owner)->report().shards[kShard].problem, "");
  }
  EXPECT_EQ(group.register_values, before);
}

/// The parameter is how many entries it lacks. With many, it has been replaced since.
class OldJournal : public DamagedCopy {};

TEST_P(OldJournal, OfTheOwnerIsNotTakenAtTheWordOfItsPosition) {
  const SimulatedDisk::Image old = group.disk(owner).snapshot();
  const size_t entries = std::stoul(GetParam());
  for (size_t i = 0; i < entries; ++i) {
    group.append(owner, kShard);
    group.time.run_for(100ms);
  }
  for (const MemberId id : all) group.kill(id);
  SimulatedDisk::Image mixed = group.disk(owner).snapshot();
  for (const auto& [name, bytes] : old) {
    if (name.starts_with(group::key_of(kShard)) && name.ends_with("journal")) mixed[name] = bytes;
  }
  group.disk(owner).restore(mixed);
  restart(all);
  for (const MemberId id : all) group.append(id, kShard);
  group.time.run_for(1s);
  EXPECT_EQ(group.confirmed(kShard), 6 + entries);
}

INSTANTIATE_TEST_SUITE_P(By, OldJournal, ::testing::Values("1", "25"));

class SoundFollower : public DamagedCopy {};

TEST_P(SoundFollower, KeepsAFileThatTheSecondHolderHasLost) {
  damage(owner);
  for (const MemberId id : all) group.kill(id);
  SimulatedDisk::Image image = group.disk(second).snapshot();
  const auto is_lost = [&](const auto& file) {
    return file.first.starts_with(group::key_of(kShard)) && file.first.ends_with(GetParam());
  };
  ASSERT_EQ(std::erase_if(image, is_lost), 1);
  group.disk(second).restore(image);
  for (const MemberId id : all) group.start(id);
  group.time.run_for(1min);
  EXPECT_TRUE(is_sound(follower)) << "the sound copy is gone";
}

TEST_P(SoundFollower, IsAskedAgainIfItWasSilentInARepair) {
  group.opens_despite_rot = true;
  for (const MemberId id : {owner, second}) damage(id);
  group.kill(follower);
  group.start(follower);
  bool is_asked = false;
  group.on_sent = [&](MemberId to, const group::Message& message) {
    if (to == follower && std::holds_alternative<group::Need>(message) && !std::exchange(is_asked, true))
      group.set_paused(follower, true);
  };
  ASSERT_TRUE(group.time.run_until([&] { return is_asked; }, 5min));
  group.time.run_for(20s);
  group.set_paused(follower, false);
  group.time.run_for(1min);
  EXPECT_TRUE(is_sound(follower)) << "the sound copy is gone";
}

TEST_P(SoundFollower, KeepsBytesThatRotAtBothHoldersJustAfterTheOwnerHasReadThem) {
  group.opens_despite_rot = true;
  group.kill(follower);
  group.start(follower);
  bool has_rotted = false;
  group.on_verified = [&](MemberId id, group::ShardId shard) {
    if (id != owner || shard != kShard || std::exchange(has_rotted, true)) return;
    for (const MemberId holder : {owner, second}) damage(holder);
  };
  group.time.run_for(1min);
  ASSERT_TRUE(has_rotted);
  expect_three_sound_copies();
}

INSTANTIATE_TEST_SUITE_P(In, SoundFollower, ::testing::Values("entries-0"));

TEST_F(DamagedCopies, AreMendedFromEachOtherIfEachHasLostAnotherEntry) {
  for (const MemberId id : all) {
    for (const auto& [name, bytes] : group.disk(id).snapshot()) {
      if (name.starts_with(group::key_of(kShard)) && name.ends_with("entries-0"))
        group.disk(id).flip_a_bit(name, bytes.size() / 5 * id);
    }
  }
  group.time.run_for(40s);
  expect_three_sound_copies();
}

}  // namespace
}  // namespace relaymesh::testing
