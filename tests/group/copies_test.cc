// What whole copies take of the members' disks. All times are virtual.

#include <gmock/gmock.h>

#include "group/election/placement.h"
#include "group/virtual_group.h"

namespace relaymesh::testing {
namespace {

using group::MemberId;

void write_to_first_shard(VirtualGroup& group, const Bytes& bytes) {
  const store::DiskPtr disk = group.disk_of_store(group.member(1)->owner(0).value(), 0);
  ASSERT_TRUE(disk->create("bulk").value()->write(0, std::array{ByteView(bytes)}));
  group.run_traffic(3s);
}

/// What that wrote, as each of the member's copies has it.
std::vector<Bytes> written_on(VirtualGroup& group, MemberId id) {
  std::vector<Bytes> found;
  for (auto& [name, bytes] : group.disk(id).snapshot()) {
    if (name.ends_with("bulk")) found.push_back(std::move(bytes));
  }
  return found;
}

TEST(WholeCopy, LeavesOutTheHolesBetweenSmallBatches) {
  for (const size_t size : {8 << 20, (8 << 20) + 1, (8 << 20) + 30'000}) {
    VirtualGroup group{3, 1};
    ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
    group.run_traffic(5s);
    Bytes sparse(size);
    for (size_t at = 0; at < (7 << 20); at += 100'003) std::fill_n(sparse.begin() + at, 1 + at % 5000, 1);
    write_to_first_shard(group, sparse);
    const group::Record record = group.member(1)->report().shards[0].record;
    const MemberId follower = 6 - record.owner - record.second;
    group.kill(follower);
    group.disk(follower).restore({});
    group.sent_bytes = {};
    group.start(follower);
    ASSERT_TRUE(group.time.run_until([&] { return group.is_whole({1, 2, 3}); }, 30s));
    group.time.run_for(1s);
    EXPECT_TRUE(written_on(group, follower) == std::vector<Bytes>(1, sparse)) << size;
    EXPECT_LT(group.sent_bytes[group::channel_of(0)], 1 << 20) << size;
  }
}

/// Of four members, one has no copy of the first shard.
class FourthMember : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group.run_until_whole(all));
    group.run_traffic(10s);
    group.backlog_bytes = 500 << 20;
    write_to_first_shard(group, Bytes(16 << 20, 1));
    ASSERT_TRUE(written_on(group, spare).empty());
  }
  void TearDown() override { EXPECT_EQ(group.violation, std::nullopt); }

  void leave_free(uint64_t bytes) {
    group.disk(spare).set_capacity(group.disk(spare).used_bytes() + bytes);
    group.run_traffic(3s);
  }

  const group::Members all{1, 2, 3, 4};
  const std::vector<MemberId> order = group::place_shards(all, {})[0];
  const MemberId spare = order.back();
  VirtualGroup group{4, 1};
};

TEST_F(FourthMember, StandsInForAnAbsentOneOnlyIfItHasRoom) {
  for (const MemberId absent : std::span(order).first(3)) {
    leave_free(600 << 20);
    group.kill(absent);
    const size_t before = group.confirmed(0);
    group.run_traffic(10s);
    EXPECT_GT(group.confirmed(0), before + 20);
    EXPECT_TRUE(written_on(group, spare).empty());
    leave_free(800 << 20);
    EXPECT_EQ(written_on(group, spare).size(), 1);
    group.start(absent);
    ASSERT_TRUE(group.run_until_whole(all));
    group.run_traffic(10s);
  }
}

TEST_F(FourthMember, StandsInForAnAbsentOneOnceTheBacklogHasGone) {
  leave_free(200 << 20);
  group.kill(order[2]);
  group.run_traffic(5s);
  EXPECT_TRUE(written_on(group, spare).empty());
  group.backlog_bytes = 0;
  group.run_traffic(5s);
  EXPECT_EQ(written_on(group, spare).size(), 1);
}

TEST_F(FourthMember, AnOwnerThatLacksRelaysHandsOnThoughItHasNoRoom) {
  leave_free(600 << 20);
  group.member(order[0])->set_reach(0);
  group.run_traffic(8s);
  EXPECT_EQ(group.member(spare)->owner(0), order[1]);
  EXPECT_TRUE(written_on(group, spare).empty());
}

TEST_F(FourthMember, IsNotOverfilledByTheRemovalOfAnother) {
  leave_free(200 << 20);
  EXPECT_THAT(group.refusal_of_change(spare, order[2], std::nullopt), ::testing::HasSubstr("would need 757 MiB"));
  group.run_traffic(3s);
  EXPECT_TRUE(written_on(group, spare).empty());
  EXPECT_TRUE(group.is_whole(all));
  leave_free(800 << 20);
  EXPECT_EQ(group.refusal_of_change(order[0], order[2], std::nullopt), "");
  group.run_traffic(3s);
  EXPECT_EQ(written_on(group, spare).size(), 1);
}

}  // namespace
}  // namespace relaymesh::testing
