// A member that comes back with an old copy is sent only what it lacks. All times are virtual.

#include <gmock/gmock.h>

#include "group/election/pledges.h"
#include "group/replication/borrowed.h"
#include "group/replication/copy.h"
#include "group/virtual_group.h"
#include "support/known_bug.h"

namespace relaymesh::testing::mending_test {
namespace {

using group::kPartBytes;
using group::MemberId;

const group::Members kAll{1, 2, 3};

/// The first shard's store has files of the test's beside its own. Member 1 owns it, and 2 is its second holder.
struct Mending {
  explicit Mending(uint64_t seed) : group(3, seed), random(Random::from_seed(seed)) {
    EXPECT_TRUE(group.run_until_whole(kAll));
    group.run_traffic(3s);
    EXPECT_EQ(group.member(1)->report().shards[0].record.second, 2);
  }
  ~Mending() { EXPECT_EQ(group.violation, std::nullopt); }

  [[nodiscard]] store::DiskPtr store() const { return group.disk_of_store(1, 0); }
  void write(const store::FilePtr& file, uint64_t offset, size_t size) {
    Bytes bytes(size);
    random.fill(bytes);
    EXPECT_TRUE(file->write(offset, std::array{ByteView(bytes)}));
  }

  void change_at_random() {
    const auto any_name = [&] { return fmt::format("bulk-{}", random.below(5)); };
    const auto any_size = [&] { return random.below(2) == 0 ? random.below(4) * kPartBytes : random.below(1 << 20); };
    const std::string name = any_name();
    const uint64_t offset = any_size() * (1 + 4 * random.below(2));
    const uint64_t size = any_size();
    const auto file = store()->open(name);
    switch (file ? random.below(7) : 0) {
      case 0:
        return write(store()->create(name).value(), 0, size);
      case 1:
        ASSERT_TRUE(store()->remove(name));
        return;
      case 2:
        if (const std::string other = any_name(); other != name) {
          ASSERT_TRUE(store()->rename(name, other));
        }
        return;
      case 3:
        return (*file)->discard(offset, size);
      case 4:
        ASSERT_TRUE((*file)->write(offset, std::array{ByteView(Bytes(size + 1))}));
        return;
      default:
        return write(*file, offset, size + 1);
    }
  }

  SimulatedDisk::Image copy_on(MemberId id) {
    SimulatedDisk::Image files;
    for (auto& [name, bytes] : group.disk(id).snapshot()) {
      const size_t at = name.find(".store.");
      if (name.starts_with(group::key_of(0)) && at != std::string::npos) files[name.substr(at)] = std::move(bytes);
    }
    return files;
  }

  bool ends_with_three_equal_copies() {
    const bool is_whole = group.run_until_whole(kAll);
    group.time.run_for(2s);
    return is_whole && copy_on(1) == copy_on(2) && copy_on(1) == copy_on(3);
  }

  VirtualGroup group;
  Random random;
};

class LargeStore : public ::testing::Test, public Mending {
 protected:
  LargeStore() : Mending(1) {
    write(store()->create("retained").value(), 0, 24 << 20);
    EXPECT_TRUE(store()->open("retained").value()->sync());
    group.run_traffic(8s);
  }
};

TEST_F(LargeStore, AMemberThatWasAwayIsSentLittleMoreThanItMissed) {
  constexpr size_t kMissedBytes = 2 << 20;
  for (const MemberId id : {2, 3}) {
    group.kill(id, true);
    write(store()->open("retained").value(), (20 + id) << 20, kMissedBytes);
    group.run_traffic(3s);
    group.sent_bytes = {};
    group.start(id);
    EXPECT_TRUE(ends_with_three_equal_copies());
    EXPECT_LT(group.sent_bytes[group::channel_of(0)], kMissedBytes + 2 * kPartBytes);
  }
}

TEST_F(LargeStore, IsNotCopiedAgainAfterAPowerCut) {
  for (const MemberId id : kAll) group.kill(id, true);
  group.sent_bytes = {};
  for (const MemberId id : kAll) group.start(id);
  EXPECT_TRUE(ends_with_three_equal_copies());
  EXPECT_LT(group.sent_bytes[group::channel_of(0)], kPartBytes);
}

/// The follower's disk is full, so after a power cut one holder must be the other's second.
class WithoutAFollower : public LargeStore {
 protected:
  WithoutAFollower() {
    group.disk(3).set_capacity(32 << 20);
    EXPECT_TRUE(
        group.time.run_until([&] { return group.disk(3).used_bytes() < SimulatedDisk::kLogBytes + kPartBytes; }, 10s));
  }
};

TEST_F(WithoutAFollower, NoDiskNeedsRoomForTwoCopiesAfterAPowerCut) {
  for (const MemberId id : kAll) group.kill(id, true);
  for (const MemberId id : kAll) group.start(id);
  uint64_t most_used = 0;
  EXPECT_TRUE(group.time.run_until(
      [&] {
        for (const MemberId id : kAll) most_used = std::max(most_used, group.disk(id).used_bytes());
        return group.member(3)->owner(0).has_value();
      },
      3s));
  EXPECT_LT(most_used, 25U << 20);
  EXPECT_TRUE(copy_on(1) == copy_on(2));
}

TEST_F(WithoutAFollower, AShardRecoversFromAPowerCutWithoutHardLinksOrRoomForTwoCopies) {
  for (const MemberId id : kAll) group.kill(id, true);
  for (const MemberId id : kAll) group.disk(id).set_has_links(false);
  for (const MemberId id : {1, 2}) group.disk(id).set_capacity(group.disk(id).used_bytes() * 3 / 2);
  for (const MemberId id : kAll) group.start(id);
  const auto is_served = [&] { return group.member(1)->owner(0).has_value(); };
  known_bug("no room", [&] { EXPECT_TRUE(group.time.run_until(is_served, 5s)) << "no room"; });
  for (const MemberId id : {1, 2}) group.disk(id).set_capacity(uint64_t{1} << 40);
  EXPECT_TRUE(group.time.run_until(is_served, 10s));
}

TEST_F(WithoutAFollower, AHoldersCopyStaysAsItIsUntilTheNewOneIsAdopted) {
  for (const MemberId id : kAll) group.kill(id, true);
  const auto pledge = [&] { return group::read_pledges(*replayed(group.disk(2))).value().shards[0]; };
  const uint64_t old_copy = pledge().copy;
  const std::string name = group::Copy::prefix(0, old_copy) + "store.retained";
  group.disk(2).flip_a_bit(name, 5);
  const Bytes before = group.disk(2).snapshot().at(name);
  group.sent_bytes = {};
  for (const MemberId id : kAll) group.start(id);
  ASSERT_TRUE(group.time.run_until([&] { return group.sent_bytes[group::channel_of(0)] > 8 << 20; }, 3s));
  group.kill(2);
  ASSERT_EQ(pledge().copy, old_copy);
  EXPECT_TRUE(group.disk(2).snapshot().at(name) == before);
  group.disk(3).set_capacity(uint64_t{1} << 40);
  group.start(2);
  EXPECT_TRUE(ends_with_three_equal_copies());
}

TEST(BorrowedFiles, AreLetGoOfBeforeAnyChangeUnderAnyName) {
  using enum group::Operation::Kind;
  SimulatedDisk disk;
  disk.restore({{"old.a", {1, 2}}, {"old.b", {3, 4}}, {"old.c", {5}}});
  const store::DiskPtr files = disk.mount();
  group::Borrowed borrowed(files, "new.", "draft");
  for (const char* name : {"a", "b", "c", "d"}) ASSERT_TRUE(borrowed.borrow("old.", name));
  EXPECT_EQ(disk.used_bytes(), 5U);
  ASSERT_TRUE(borrowed.make_way_for({kRename, "a", "d"}) && files->rename("new.a", "new.d"));
  ASSERT_TRUE(borrowed.make_way_for({kWrite, "d"}));
  ASSERT_TRUE(files->open("new.d").value()->write(0, std::array{ByteView(Bytes{9})}));
  ASSERT_TRUE(borrowed.make_way_for({kDiscard, "b"}));
  files->open("new.b").value()->discard(0, 1);
  ASSERT_TRUE(borrowed.make_way_for({kCreate, "c"}));
  EXPECT_EQ(disk.snapshot(),
            (SimulatedDisk::Image{
                {"old.a", {1, 2}}, {"old.b", {3, 4}}, {"old.c", {5}}, {"new.b", {0, 4}}, {"new.d", {9, 2}}}));
}

TEST_F(LargeStore, NoCopyIsChangedUnderItsOldStamp) {
  group.kill(2);
  const SimulatedDisk::Image old_disk = group.disk(2).snapshot();
  const uint64_t old_bytes = group.disk(2).used_bytes();
  ASSERT_TRUE(store()->remove("retained"));
  group.run_traffic(1s);
  for (int round = 0; round < 10; ++round) {
    group.start(2);
    const Instant deadline = group.time.now() + 10s;
    while (group.disk(2).used_bytes() > old_bytes / 2 && group.time.now() < deadline) group.time.run_for(50us);
    ASSERT_LT(group.time.now(), deadline);
    group.kill(2, true);
    EXPECT_EQ(group::read_pledges(*replayed(group.disk(2))).value().shards[0].stamp, group::Term{});
    group.disk(2).restore(old_disk);
  }
}

/// Writes segments as a store does: each in order, now and then over an old one under a new name.
struct Segmented : Mending {
  using Mending::Mending;

  void begin_segment() {
    const std::string name = store::segment_name(++segment);
    const std::string spare = store::segment_name(segment - 2);
    EXPECT_TRUE(store()->open_to_read(spare) ? store()->rename(spare, name).has_value()
                                             : store()->create(name).has_value());
    EXPECT_TRUE(store()->sync_names());
    end = 0;
  }
  void append(size_t bytes, bool syncs = true) {
    const store::FilePtr file = store()->open(store::segment_name(segment)).value();
    write(file, std::exchange(end, end + bytes), bytes);
    EXPECT_TRUE(!syncs || file->sync());
  }
  void cut_all_power() {
    for (const MemberId id : kAll) group.kill(id, true);
    group.last_unread = {};
  }

  uint64_t segment = 1;
  uint64_t end = 0;
};

TEST(SettledSegments, AreNotReadBeforeServiceReturnsButRotInThemIsMendedSoonAfter) {
  Segmented store(1);
  VirtualGroup& group = store.group;
  store.begin_segment();
  store.append(12 << 20);
  group.run_traffic(3s);
  store.cut_all_power();
  for (const auto& [name, bytes] : group.disk(3).snapshot()) {
    if (name.ends_with(store::segment_name(2))) group.disk(3).flip_a_bit(name, 1000);
  }
  for (const MemberId id : kAll) group.start(id);
  ASSERT_TRUE(group.time.run_until([&] { return group.member(3)->owner(0).has_value(); }, 3s));
  EXPECT_EQ(group.last_unread, (store::SegmentLengths{{2, 12 << 20}}));
  const std::string name = ".store." + store::segment_name(2);
  EXPECT_FALSE(store.copy_on(1).at(name) == store.copy_on(3).at(name));
  group.run_traffic(12s);
  EXPECT_TRUE(store.ends_with_three_equal_copies());
}

TEST(SettledSegments, AreReadPastTheirLastWholePartSinceThatMayBeSent) {
  Segmented store(1);
  VirtualGroup& group = store.group;
  store.begin_segment();
  store.append((12 << 20) + kPartBytes / 2);
  group.run_traffic(3s);
  store.cut_all_power();
  for (const MemberId id : kAll) group.start(id);
  ASSERT_TRUE(group.time.run_until([&] { return group.member(3)->owner(0).has_value(); }, 3s));
  EXPECT_EQ(group.last_unread, (store::SegmentLengths{{2, 12 << 20}}));
}

TEST(SettledSegments, AreReadInFullIfTheyAreSentInFull) {
  Segmented store(1);
  VirtualGroup& group = store.group;
  for (int i = 0; i < 2; ++i) {
    store.begin_segment();
    store.append(12 << 20);
    group.run_traffic(3s);
  }
  store.cut_all_power();
  SimulatedDisk::Image too_long = group.disk(3).snapshot();
  for (auto& [name, bytes] : too_long) {
    if (name.ends_with(store::segment_name(3))) bytes.push_back(1);
  }
  group.disk(3).restore(too_long);
  for (const MemberId id : kAll) group.start(id);
  ASSERT_TRUE(group.time.run_until([&] { return group.member(3)->owner(0).has_value(); }, 3s));
  EXPECT_EQ(group.last_unread, (store::SegmentLengths{{2, 12 << 20}}));
}

TEST(SettledSegments, OfAnEarlierTermAreComparedSinceTheirNamesMayHaveComeBack) {
  Segmented store(1);
  VirtualGroup& group = store.group;
  store.begin_segment();
  store.append(12 << 20);
  group.run_traffic(3s);
  group.kill(3, true);
  const group::Term noted = group.member(1)->report().shards[0].record.term;
  // A shipment that is lost ends the term.
  group.cut(1, 2, true);
  store.append(kPartBytes);
  group.run_traffic(150ms);
  group.cut(1, 2, false);
  group.run_traffic(4s);
  ASSERT_EQ(group.member(1)->owner(0), 1);
  ASSERT_GT(group.member(1)->report().shards[0].record.term, noted);
  --store.segment;
  store.begin_segment();
  store.append(12 << 20);
  group.run_traffic(1s);
  store.cut_all_power();
  for (const MemberId id : kAll) group.start(id);
  EXPECT_TRUE(store.ends_with_three_equal_copies());
  EXPECT_TRUE(group.last_unread.empty());
}

TEST(SettledSegments, LeaveOutWhatOnlyTheFollowerHasSynced) {
  Segmented store(1);
  VirtualGroup& group = store.group;
  store.begin_segment();
  store.append(12 << 20);
  store.append(12 << 20, false);
  group.run_traffic(3s);
  store.cut_all_power();
  for (const MemberId id : kAll) group.start(id);
  ASSERT_TRUE(group.time.run_until([&] { return group.member(3)->owner(0).has_value(); }, 3s));
  EXPECT_EQ(group.last_unread, (store::SegmentLengths{{2, 12 << 20}}));
  const group::Record record = group.member(3)->report().shards[0].record;
  EXPECT_TRUE(store.copy_on(record.owner) == store.copy_on(record.second));
}

TEST(SettledSegments, AreComparedIfTheOwnersCopyIsOlderThanTheNote) {
  Segmented store(1);
  VirtualGroup& group = store.group;
  store.begin_segment();
  group.run_traffic(1s);
  group.time.run_for(1s);
  const std::array old_disks{group.disk(1).snapshot(), group.disk(2).snapshot()};
  store.append(12 << 20);
  group.time.run_for(3s);
  store.cut_all_power();
  for (const MemberId id : {1, 2}) group.disk(id).restore(old_disks.at(id - 1));
  for (const MemberId id : kAll) group.start(id);
  EXPECT_TRUE(store.ends_with_three_equal_copies());
  EXPECT_TRUE(group.last_unread.empty());
}

TEST(SettledSegments, EqualTheOwnersWheneverThePowerFails) {
  size_t unread = 0;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Segmented store(seed);
    VirtualGroup& group = store.group;
    for (int round = 0; round < 3; ++round) {
      store.begin_segment();
      for (int step = 0; step < 12; ++step) {
        if (store.random.below(4) == 0) store.begin_segment();
        store.append(1 + store.random.below(6 << 20), store.random.below(3) != 0);
        store.random.below(6) == 0 ? group.kill(3, true) : group.start(3);
        group.run_traffic(Duration(store.random.below(700'000)));
      }
      store.cut_all_power();
      for (const MemberId id : kAll) group.start(id);
      ASSERT_TRUE(group.time.run_until([&] { return group.member(3)->owner(0).has_value(); }, 3s));
      const group::Record record = group.member(3)->report().shards[0].record;
      group.time.run_for(600ms);
      ASSERT_TRUE(store.copy_on(record.owner) == store.copy_on(record.second)) << seed << " " << round;
      unread += group.last_unread.size();
      group.run_traffic(12s);
    }
  }
  EXPECT_GT(unread, 8U);
}

TEST(MendedCopy, EqualsTheOwnersWhateverIsWrittenMeanwhileAndWheneverThePowerFails) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Mending mending(seed);
    VirtualGroup& group = mending.group;
    for (int round = 0; round < 12; ++round) {
      group.kill(3, mending.random.below(2) == 0);
      for (uint64_t left = mending.random.below(6); left > 0; --left) mending.change_at_random();
      group.start(3);
      for (uint64_t left = mending.random.below(12); left > 0; --left) {
        group.time.run_for(Duration(mending.random.below(20'000)));
        mending.change_at_random();
      }
      if (round % 2 == 0) continue;
      ASSERT_TRUE(mending.ends_with_three_equal_copies()) << seed << " " << round;
    }
  }
}

}  // namespace
}  // namespace relaymesh::testing::mending_test
