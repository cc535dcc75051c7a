// One member's disk or port is slow, and still works. All times are virtual.

#include <gmock/gmock.h>

#include "group/election/slowness.h"
#include "group/virtual_group.h"

namespace relaymesh::testing {
namespace {

using group::MemberId;
using ::testing::HasSubstr;

/// The parameter is a place in `roles`.
class SlowMember : public ::testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group.run_until_whole(all));
    group.run_traffic(5s);
    const group::Record record = group.member(1)->report().shards[0].record;
    roles = {record.owner, record.second, static_cast<MemberId>(6 - record.owner - record.second)};
  }
  void TearDown() override { EXPECT_EQ(group.violation, std::nullopt); }

  /// On the first shard, whose store also writes so much beside its entries.
  size_t confirmations_in(Duration span, double mbps = 0) {
    constexpr Duration kStep = 100ms;
    const Bytes bulk(static_cast<size_t>(mbps * 1e6 / 8 * to_seconds(kStep)), 1);
    const size_t before = group.confirmed(0);
    for (; span > 0s; span -= kStep) {
      for (const MemberId id : all) {
        if (bulk.empty() || group.member(id)->owner(0) != id) continue;
        EXPECT_TRUE(group.disk_of_store(id, 0)->create("bulk").value()->write(0, std::array{ByteView(bulk)}));
      }
      group.run_traffic(kStep);
    }
    return group.confirmed(0) - before;
  }

  void expect_only_it_to_be_named(MemberId slow, const std::string& fault) {
    for (const MemberId viewer : all) {
      for (const group::MemberReport& member : group.member(viewer)->report().members) {
        if (member.member == slow) {
          EXPECT_THAT(member.problem, HasSubstr(fault));
        } else {
          EXPECT_EQ(member.problem, "");
        }
      }
    }
  }

  /// Of the 25 a second that are offered.
  static constexpr size_t kMostOfTenSeconds = 200;
  const group::Members all{1, 2, 3};
  VirtualGroup group{3, 1};
  std::array<MemberId, 3> roles{};  ///< The first shard's owner, second holder and follower.
};

TEST_P(SlowMember, WhoseDiskIsSlowCostsNothingAndIsNamed) {
  const MemberId slow = roles.at(GetParam());
  group.set_disk_delay(slow, 3s);
  group.run_traffic(10s);
  EXPECT_GT(confirmations_in(10s), kMostOfTenSeconds);
  expect_only_it_to_be_named(slow, "disk");
  group.set_disk_delay(slow, group.disk_delay);
  group.run_traffic(20s);
  EXPECT_EQ(group.member(1)->owner(0), roles[0]);
  expect_only_it_to_be_named(0, "");
}

TEST_P(SlowMember, WhosePortIsSlowCostsNothingAndIsNamed) {
  const MemberId slow = roles.at(GetParam());
  group.port_mbps[slow] = 10;
  confirmations_in(15s, 20);
  EXPECT_GT(confirmations_in(10s, 20), kMostOfTenSeconds);
  expect_only_it_to_be_named(slow, "network");
}

TEST_P(SlowMember, StrandsNoShardWhenAnotherRestarts) {
  group.set_disk_delay(roles.at(GetParam()), 4s);
  const MemberId restarted = roles.at((GetParam() + 1) % 3);
  group.kill(restarted);
  group.start(restarted);
  group.run_traffic(30s);
  EXPECT_GT(confirmations_in(10s), kMostOfTenSeconds);
}

INSTANTIATE_TEST_SUITE_P(InEachRole, SlowMember, ::testing::Values(0, 1, 2));

/// Its votes come too late for it to be chosen, and it is not slow enough to go last.
TEST(LateVoter, DoesNotKeepAnOwnerChangingTerms) {
  VirtualGroup group{3, 1};
  group.added_delays[2] = 100ms;
  ASSERT_TRUE(group.run_until_whole({1, 2, 3}));
  group.kill(2);
  group.start(2);
  group.time.run_for(70s);
  const uint64_t before = group.member(1)->report().shards[0].record.term.number;
  group.time.run_for(30s);
  EXPECT_LE(group.member(1)->report().shards[0].record.term.number, before + 1);
}

TEST(SixMembers, NameNoneOfThreeWhoseDisksAreLoadedAlike) {
  VirtualGroup group{6, 1};
  ASSERT_TRUE(group.run_until_whole({1, 2, 3, 4, 5, 6}));
  for (const MemberId id : {1, 2, 3}) group.set_disk_hangs(id, true);
  group.run_traffic(4s);
  for (const group::MemberReport& member : group.member(6)->report().members) EXPECT_EQ(member.problem, "");
}

/// The first shard's store keeps several writes under way, as it does for a large upload.
class LargeUpload : public ::testing::Test {
 protected:
  struct Store {
    Runtime& runtime;
    store::DiskPtr disk;
  };

  void SetUp() override {
    group.open_first_store = [this](Runtime& runtime, store::DiskPtr disk) {
      auto opened = std::make_shared<Store>(Store{runtime, std::move(disk)});
      store = opened;
      return opened;
    };
    ASSERT_TRUE(group.time.run_until([&] { return group.is_whole({1, 2, 3}); }, 30s));
    group.time.run_for(10s);
    ASSERT_EQ(group.member(3)->owner(0), 1);
  }

  /// Whether the store closes within that time.
  bool is_cut_within(Duration span) {
    group.hosts_are_busy = true;
    for (int lane = 0; lane < 8; ++lane) write_next();
    return group.time.run_until([first = store] { return first.expired(); }, span);
  }

  void write_next() {
    const std::shared_ptr<Store> open = store.lock();
    const auto write = [disk = open->disk, name = fmt::format("part-{}", ++parts)] {
      const Bytes part(kPartBytes, 1);
      if (const auto file = disk->create(name)) std::ignore = (*file)->write(0, std::array{ByteView(part)});
    };
    open->runtime.offload(Work::kDisk, write, [this] { write_next(); });
  }

  static constexpr size_t kPartBytes = 256 * 1024;
  int parts = 0;
  std::weak_ptr<Store> store;
  VirtualGroup group{3, 1};
};

TEST_F(LargeUpload, StaysWithAnOwnerWhoseDiskIsOnlyBusy) {
  group.disk_rates = {{1, 1}, {2, 1}, {3, 1}};
  EXPECT_FALSE(is_cut_within(70s));
  for (const group::MemberReport& member : group.member(3)->report().members) EXPECT_EQ(member.problem, "");
}

TEST_F(LargeUpload, DoesNotKeepItsShardOnADiskThatIsFarSlower) {
  group.disk_rates = {{1, 1}, {2, 10}, {3, 10}};
  EXPECT_TRUE(is_cut_within(4s));
}

TEST_F(LargeUpload, DoesNotKeepItsShardOnABusyDiskThatHangs) {
  group.disk_rates = {{1, 2}, {2, 2}, {3, 2}};
  ASSERT_FALSE(is_cut_within(5s));
  group.set_disk_hangs(1, true);
  EXPECT_TRUE(group.time.run_until([first = store] { return first.expired(); }, 3s));
}

TEST(Complaint, MustLastAndIsSlowerToEndWithEachRelapse) {
  group::Complaint complaint;
  Instant now = Instant() + 10s;
  const auto time_until = [&](bool is_seen) {
    const Instant began = now;
    while (complaint.stands() != is_seen) complaint.note(is_seen, now += 100ms);
    return std::chrono::round<std::chrono::seconds>(now - began);
  };
  for (const Duration probation : {2s, 16s, 128s, 600s}) {
    EXPECT_EQ(time_until(true), 2s);
    EXPECT_EQ(time_until(false), probation);
  }
  now += 1h;
  time_until(true);
  EXPECT_EQ(time_until(false), 2s);
}

}  // namespace
}  // namespace relaymesh::testing
