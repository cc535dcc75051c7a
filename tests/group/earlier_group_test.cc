// What a bank's earlier group has left behind, on disks or in the register.
#include <gmock/gmock.h>

#include "group/election/pledges.h"
#include "group/virtual_group.h"

namespace relaymesh::testing {
namespace {

using group::MemberId;
using group::Pledges;
using ::testing::HasSubstr;

void rewrite(SimulatedDisk& disk, const std::function<void(Pledges&)>& change) {
  const store::DiskPtr mounted = disk.mount_with_log(group::pledges_fence()).value();
  Pledges pledges = group::read_pledges(*mounted).value();
  change(pledges);
  ASSERT_TRUE(group::write_pledges(*mounted, pledges));
}

/// As if a release before 0.3.3 had counted its terms, from `first` on.
void count_from(uint64_t first, Pledges& pledges) {
  const uint64_t excess = pledges.directory.first_term() - first;
  pledges.directory.listings.front().version = 1;
  for (group::Pledge& pledge : pledges.shards) {
    for (group::Term* term : {&pledge.promise, &pledge.record.term, &pledge.stamp})
      term->number -= term->number == 0 ? 0 : excess;
  }
}

class EarlierGroup : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(earlier.run_until_whole({1, 2, 3}));
    earlier.member(1)->change_member({2, "elsewhere"}, [](const Status& changed) { EXPECT_TRUE(changed); });
    earlier.run_traffic(1s);
    for (int round = 0; round < 3; ++round) {
      earlier.kill(1);
      earlier.run_traffic(2s);
      earlier.start(1);
      ASSERT_TRUE(earlier.run_until_whole({1, 2, 3}));
    }
    earlier.run_traffic(4s);
    for (const MemberId id : {2, 3}) earlier.kill(id);
  }

  /// All that 0.3.1 does differently: it has merged the new group's list into its own, identity and all.
  void give_disk_of_old_release(MemberId id) {
    group.kill(id);
    group.disk(id).restore(earlier.disk(id).snapshot());
    SimulatedDisk founders;
    founders.restore(group.disk(1).snapshot());
    rewrite(group.disk(id), [&](Pledges& pledges) {
      count_from(1000, pledges);
      pledges.directory.listings.front() = group::read_pledges(*replayed(founders)).value().directory.listings.front();
    });
  }

  VirtualGroup earlier{3, 1, false, 24h};
  VirtualGroup group{3, 4};
};

TEST_F(EarlierGroup, DoesNotTakeOverThoughItsMembersCopyTheNewIdentity) {
  for (const MemberId id : {2, 3}) give_disk_of_old_release(id);
  group.run_traffic(1s);
  ASSERT_GT(group.confirmed(0), 0);
  for (const MemberId id : {2, 3}) group.start(id);
  group.run_traffic(10s);
  EXPECT_EQ(group.violation, std::nullopt);
  EXPECT_EQ(group.member(1)->owner(0), 1);
  EXPECT_EQ(group.member(1)->report().members[1].address, "anywhere");

  group.kill(1);
  group.start(1);
  group.run_traffic(1s);
  EXPECT_THAT(group.member(1)->report().waits_for, HasSubstr("member 2 is of another group"));

  for (const MemberId id : {2, 3}) {
    group.kill(id);
    group.disk(id).restore({});
  }
  for (const MemberId id : {2, 3}) group.start(id);
  EXPECT_TRUE(group.run_until_whole({1, 2, 3}));
  group.run_traffic(1s);
  EXPECT_EQ(group.violation, std::nullopt);
}

TEST_F(EarlierGroup, DoesNotTakeOverOneThatTheLastReleaseFounded) {
  for (const MemberId id : {1, 2, 3}) group.kill(id);
  rewrite(group.disk(1), [](Pledges& pledges) { count_from(1, pledges); });
  for (const MemberId id : {1, 2, 3}) group.start(id);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  group.run_traffic(4s);
  give_disk_of_old_release(3);
  group.start(3);
  EXPECT_TRUE(group.run_until_whole({1, 2, 3}));
  group.run_traffic(1s);
  EXPECT_EQ(group.violation, std::nullopt);
}

TEST_F(EarlierGroup, DoesNotTakeOverThroughABackupOfItsRegister) {
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  group.run_traffic(4s);
  group.register_values = earlier.register_values;
  group.kill(1);
  group.run_traffic(2s);
  group.start(1);
  EXPECT_TRUE(group.run_until_whole({1, 2, 3}));
  EXPECT_EQ(group.violation, std::nullopt);
}

TEST_F(EarlierGroup, ServesAgainThoughALaterOneHasUsedItsRegister) {
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  earlier.kill(1);
  earlier.register_values = group.register_values;
  for (const MemberId id : {1, 2, 3}) earlier.start(id);
  EXPECT_TRUE(earlier.run_until_whole({1, 2, 3}));
  EXPECT_EQ(earlier.violation, std::nullopt);
}

/// Here `earlier` has the real data, and `group` was founded by mistake.
using LaterGroup = EarlierGroup;

TEST_F(LaterGroup, DoesNotStopTheFirstThroughEntriesThatNameNoGroup) {
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  // As an earlier release writes and reads them: without the tag, two lengths and 32 digits.
  for (auto& [key, value] : group.register_values) value.resize(value.size() - 35);
  earlier.kill(1);
  earlier.register_values = group.register_values;
  for (const MemberId id : {1, 2, 3}) earlier.start(id);
  EXPECT_TRUE(earlier.run_until_whole({1, 2, 3}));
  EXPECT_EQ(earlier.violation, std::nullopt);
}

TEST_F(EarlierGroup, DoesNotGiveItsIdentityToAnEmptyMemberThroughTheRegister) {
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  group.register_values["members"] = earlier.register_values.at("members");
  group.kill(3);
  group.disk(3).restore({});
  for (const MemberId other : {1, 2}) group.cut(other, 3, true);
  group.start(3);
  std::optional<Status> changed;
  group.member(3)->change_member({3, "a new machine"}, [&](const Status& outcome) { changed = outcome; });
  group.run_traffic(1s);
  EXPECT_TRUE(changed && !*changed);
  for (const MemberId other : {1, 2}) group.cut(other, 3, false);
  EXPECT_TRUE(group.run_until_whole({1, 2, 3}));
}

TEST_F(EarlierGroup, ALeftoverMemberTakesNoChangeThatTheNewGroupWouldNeverHearOf) {
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  group.kill(3);
  group.disk(3).restore(earlier.disk(3).snapshot());
  group.start(3);
  group.run_traffic(2s);
  std::vector<bool> answers;
  for (const MemberId asked : {3, 2}) {
    group.member(asked)->change_member({4, "there"},
                                       [&](const Status& status) { answers.push_back(status.has_value()); });
    group.run_traffic(1s);
  }
  EXPECT_EQ(answers, (std::vector{false, true}));
}

}  // namespace
}  // namespace relaymesh::testing
