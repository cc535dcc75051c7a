// What a group says and does while disks are full, have failed, or are all old. All times are virtual.

#include <gmock/gmock.h>

#include "group/virtual_group.h"

namespace relaymesh::testing {
namespace {

using group::MemberId;
using ::testing::HasSubstr;

std::string problem_of(const VirtualGroup& group, MemberId id) {
  return group.member(id)->report().members.at(id - 1).problem;
}

/// It then has room for all but the first shard's batches.
void fill_and_half_free(VirtualGroup& group, MemberId id) {
  group.backlog_bytes = 400 << 20;
  group.disk(id).set_capacity(32 << 20);
  group.time.run_for(5s);
  ASSERT_THAT(problem_of(group, id), HasSubstr("full"));
  group.disk(id).set_capacity(500 << 20);
  group.time.run_for(3s);
}

TEST(FullMember, DoesNotForgetAtARestartThatItsCopiesWouldNotFit) {
  VirtualGroup group(3, 1);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  fill_and_half_free(group, 3);
  group.kill(3);
  group.start(3);
  group.time.run_for(5s);
  EXPECT_THAT(problem_of(group, 3), HasSubstr("full"));
  EXPECT_THAT(group.disk(3).snapshot(), ::testing::ElementsAre(::testing::Key("group"), ::testing::Key("redo")));
}

TEST(FullMember, DoesNotForgetThatItIsFullWhileItHearsNoOwner) {
  VirtualGroup group(3, 1);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  fill_and_half_free(group, 3);
  group.isolate(3, true);
  group.time.run_for(3s);
  group.isolate(3, false);
  group.time.run_for(5s);
  EXPECT_THAT(problem_of(group, 3), HasSubstr("full"));
}

TEST(FullMember, NeedsNoRoomForAShardThatItWouldNotKeep) {
  VirtualGroup group(4, 1);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3, 4}));
  group.time.run_for(5s);
  const auto keeps_the_first = [&](MemberId id) {
    return std::ranges::any_of(group.disk(id).snapshot(),
                               [](const auto& file) { return file.first.starts_with(group::key_of(0)); });
  };
  MemberId spare = 1;
  while (keeps_the_first(spare)) ++spare;
  ASSERT_LE(spare, 4);
  fill_and_half_free(group, spare);
  EXPECT_EQ(problem_of(group, spare), "");
}

TEST(FailedMember, IsNotTakenForOneThatIsCatchingUp) {
  VirtualGroup group(3, 1);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  group.disk(2).fail_sync();
  group.run_traffic(3s);
  for (const MemberId viewer : {1, 2, 3}) {
    for (const group::MemberReport& member : group.member(viewer)->report().members) {
      EXPECT_EQ(member.has_failed, member.member == 2);
      EXPECT_EQ(member.problem, member.member == 2 ? "its disk has failed, and it needs a restart" : "");
    }
  }
}

TEST(RestoredGroup, WhoseRegisterKnowsOfLaterTermsWaitsUntilTheStaffTakeOver) {
  const group::Members all{1, 2, 3};
  VirtualGroup group(3, 1);
  ASSERT_TRUE(group.run_until_whole(all));
  group.time.run_for(4s);
  std::map<MemberId, SimulatedDisk::Image> backups;
  for (const MemberId id : all) backups[id] = group.disk(id).snapshot();
  for (const bool is_restored : {false, true}) {
    for (const MemberId id : all) group.kill(id);
    for (const MemberId id : all) {
      if (is_restored) group.disk(id).restore(backups[id]);
      group.start(id);
    }
    ASSERT_EQ(group.time.run_until([&] { return group.is_whole(all); }, 5s), !is_restored);
  }
  EXPECT_THAT(group.member(1)->report().shards[0].problem, HasSubstr("relaymesh group take-over"));
  EXPECT_EQ(group.refusal_of_takeover(1, {}), "");
  EXPECT_TRUE(group.run_until_whole(all));
  EXPECT_EQ(group.violation, std::nullopt);
}

}  // namespace
}  // namespace relaymesh::testing
