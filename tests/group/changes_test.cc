// Changes of members that must be refused, and those next to them that must not. All times are virtual.

#include <gmock/gmock.h>

#include "group/virtual_group.h"

namespace relaymesh::testing {
namespace {

using group::MemberId;
using ::testing::HasSubstr;

template <MemberId Count>
class Changes : public ::testing::Test {
 protected:
  void SetUp() override {
    for (MemberId id = 1; id <= Count; ++id) all.insert(id);
    ASSERT_TRUE(group.run_until_whole(all));
    group.run_traffic(10s);
    held = group.member(1)->report().shards[0].record;
    std::ranges::copy_if(all, std::back_inserter(others), [&](MemberId id) { return !held.is_held_by(id); });
  }
  void TearDown() override { EXPECT_EQ(group.violation, std::nullopt); }

  void kill(std::initializer_list<MemberId> members) {
    for (const MemberId id : members) group.kill(id, true);
    group.run_traffic(3s);
  }
  bool first_shard_serves() {
    group.run_traffic(5s);
    const size_t before = group.confirmed(0);
    group.run_traffic(1s);
    return group.confirmed(0) > before;
  }

  VirtualGroup group{Count, 1};
  group::Members all;
  group::Record held;            ///< Of the first shard.
  std::vector<MemberId> others;  ///< Than its holders.
};

using OfThree = Changes<3>;
using OfFour = Changes<4>;
using OfFive = Changes<5>;

TEST_F(OfFour, WithTwoDeadNobodyIsRemoved) {
  kill({others[0], others[1]});
  for (const MemberId id : all)
    EXPECT_THAT(group.refusal_of_change(held.owner, id, std::nullopt), HasSubstr("too few members answer"));
  EXPECT_TRUE(first_shard_serves());
  for (const MemberId id : others) group.start(id);
  EXPECT_EQ(group.refusal_of_change(held.owner, 1, "elsewhere"), "");
  EXPECT_TRUE(group.run_until_whole(all));
}

TEST_F(OfFour, AShardGoesOnIfTwoDieJustAfterARemoval) {
  group.register_delay = 100ms;
  group.member(held.owner)->change_member(listing(others[0], std::nullopt), [](const Status& taken) {
    EXPECT_TRUE(taken);
  });
  group.time.run_for(150ms);
  for (const MemberId id : others) group.kill(id);
  EXPECT_TRUE(first_shard_serves());
}

TEST_F(OfFour, TheOneThatARestartedMemberWaitsForIsRemoved) {
  kill({held.owner, others[0]});
  group.start(others[0]);
  ASSERT_FALSE(first_shard_serves());
  EXPECT_EQ(group.refusal_of_change(others[0], held.owner, std::nullopt), "");
  all.erase(held.owner);
  EXPECT_TRUE(group.run_until_whole(all));
}

TEST_F(OfFive, WithTwoDeadNoLiveOneIsRemoved) {
  kill({others[0], others[1]});
  EXPECT_THAT(group.refusal_of_change(held.owner, others[2], std::nullopt), HasSubstr("too few members answer"));
  EXPECT_TRUE(first_shard_serves());
}

TEST_F(OfFive, ADeadHolderStaysUntilTheOtherIsBack) {
  kill({held.owner, held.second});
  EXPECT_THAT(group.refusal_of_change(others[0], held.owner, std::nullopt), HasSubstr("may have the only copy"));
  group.start(held.second);
  group.run_traffic(1s);
  EXPECT_EQ(group.refusal_of_change(others[0], held.owner, std::nullopt), "");
  EXPECT_TRUE(first_shard_serves());
}

TEST_F(OfThree, ANewcomerMustHaveRoomForItsCopies) {
  // The first shard's place in the order then gives the newcomer a copy.
  for (const MemberId id : all) group.member(id)->set_weights({1, 2, 3, 4});
  group.backlog_bytes = 500 << 20;
  group.run_traffic(5s);
  group.disk(4).set_capacity(600 << 20);
  group.start(4);
  group.member(4)->set_weights({1, 2, 3, 4});
  EXPECT_THAT(group.refusal_of_change(1, 4, "there"), HasSubstr("member 4 would need 757 MiB"));
  group.disk(4).set_capacity(800 << 20);
  group.run_traffic(5s);
  EXPECT_TRUE(group.is_whole(all));
  EXPECT_EQ(group.refusal_of_change(2, 4, "there"), "");
  EXPECT_TRUE(group.run_until_whole({1, 2, 3, 4}));
}

}  // namespace
}  // namespace relaymesh::testing
