#include <gtest/gtest.h>

#include "group/virtual_group.h"

namespace relaymesh::testing {
namespace {

/// Requests go to an owner as soon as one is named.
TEST(OutdatedMember, IsKnownAsSuchWheneverItIsNamedAsAnOwner) {
  VirtualGroup group(3, 1);
  group.outdated = {2};
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  for (const group::MemberId restarted : {1, 2}) {
    group.kill(restarted);
    group.start(restarted);
    int times_named = 0;
    for (Duration done{}; done < 10s; done += 5ms) {
      group.time.run_for(5ms);
      for (group::ShardId shard = 0; shard < group::kShards; ++shard) {
        const std::optional<group::MemberId> owner = group.member(1)->owner(shard);
        if (!owner) continue;
        ASSERT_EQ(group.member(1)->is_outdated(*owner), *owner == 2);
        times_named += *owner == 2 ? 1 : 0;
      }
    }
    EXPECT_GT(times_named, 0);
  }
  group.outdated = {};
  EXPECT_TRUE(group.time.run_until([&] { return !group.member(1)->is_outdated(2); }, 1s));
}

TEST(OutdatedMember, HoldsNewFormatsBackEvenWhileItIsAway) {
  VirtualGroup group(3, 1);
  group.outdated = {2};
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  group.kill(2);
  group.run_traffic(2s);
  EXPECT_TRUE(group.member(1)->has_outdated_member());
  group.outdated = {};
  group.start(2);
  EXPECT_TRUE(group.time.run_until([&] { return !group.member(1)->has_outdated_member(); }, 1s));
}

/// A group can go back until it has used something new, so such a member is let in.
TEST(OutdatedMember, ThatJoinsEmptyHoldsThemBackBeforeItGetsAnyCopy) {
  VirtualGroup group(3, 1);
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  ASSERT_FALSE(group.member(1)->has_outdated_member());
  group.kill(3);
  group.run_traffic(1s);
  group.disk(3).restore({});
  group.outdated = {3};
  group.on_sent = [&](group::MemberId to, const group::Message& message) {
    if (to != 3 || !std::holds_alternative<group::Shipment>(message)) return;
    for (const group::MemberId id : {1, 2}) ASSERT_TRUE(group.member(id)->has_outdated_member());
  };
  group.start(3);
  EXPECT_TRUE(group.run_until_whole({1, 2, 3}));
  group.on_sent = nullptr;
}

}  // namespace
}  // namespace relaymesh::testing
