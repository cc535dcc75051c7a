#include "store/store.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "store/checksum.h"
#include "support/scratch_folder.h"
#include "support/simulated_disk.h"
#include "support/virtual_time.h"

namespace relaymesh::store {
namespace {

using ::testing::HasSubstr;

std::vector<std::string> groups_on(Disk& disk) {
  const JournalContents contents = read_journal(disk).value();
  std::vector<std::string> groups;
  for (const Buffer& group : contents.groups) {
    if (!group.empty()) groups.emplace_back(as_text(group.view()));
  }
  return groups;
}

TEST(Journal, APowerLossKeepsEverySyncedGroupAndTheNextWholeOrNotAtAll) {
  std::set<size_t> counts;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    testing::SimulatedDisk disk(seed);
    const std::vector<std::string> groups{"snapshot", std::string(400 + seed, 'a'), std::string(3000, 'b')};
    Journal journal = Journal::create(*disk.mount(), as_bytes(groups[0])).value();
    ASSERT_TRUE(journal.append(as_bytes(groups[1])));
    disk.fail_sync();
    ASSERT_FALSE(journal.append(as_bytes(groups[2])));
    disk.lose_power();
    const std::vector<std::string> kept = groups_on(*disk.mount());
    ASSERT_GE(kept.size(), 2);
    EXPECT_TRUE(std::equal(kept.begin(), kept.end(), groups.begin()));
    counts.insert(kept.size());
  }
  EXPECT_EQ(counts.size(), 2);
}

TEST(Journal, AnInterruptedRewriteLeavesTheOldOneOrTheNew) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    testing::SimulatedDisk disk(seed);
    ASSERT_TRUE(Journal::create(*disk.mount(), as_bytes("old")));
    disk.fail_sync(seed % 3);
    ASSERT_FALSE(Journal::create(*disk.mount(), as_bytes("new")));
    disk.lose_power();
    EXPECT_THAT(groups_on(*disk.mount()), ::testing::ElementsAre(::testing::AnyOf("old", "new")));
  }
}

TEST(Journal, APowerLossAndThenDamageToItsEndHideNoGroup) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    testing::SimulatedDisk disk(seed);
    const DiskPtr mount = disk.mount();
    Journal journal = Journal::create(*mount, as_bytes(std::string(5000, 'a'))).value();
    const bool is_alone = seed % 2 == 0;
    if (is_alone) {
      std::ignore = mount->remove("second-journal");
      journal = Journal::reuse(*mount).value();
    }
    ASSERT_TRUE(journal.append(as_bytes("confirmed")));
    disk.lose_power();
    disk.flip_a_bit("journal", journal.bytes() - 1);
    const Result<JournalContents> contents = read_journal(*disk.mount());
    ASSERT_EQ(contents.has_value(), !is_alone) << seed;
    EXPECT_TRUE(is_alone || contents->groups.size() == 2) << seed;
  }
}

/// As when a journal is replayed that was not written afresh at the last start.
TEST(Segments, ANumberThatTheJournalNamesIsNotUsedAgain) {
  testing::SimulatedDisk disk(1);
  Segments segments;
  const Extent expired{.segment = 1, .size = 200'000};
  segments.hold(expired);
  segments.release(expired);
  ASSERT_TRUE(segments.survey(*disk.mount()));
  EXPECT_EQ(segments.place(0, 5, 0, std::nullopt).segment, 2);
}

/// 0.3.0 did use one again.
TEST(Segments, AFileNeedOnlyReachTheChunksOfItsLatestUse) {
  for (const size_t file_bytes : {5, 4}) {
    testing::SimulatedDisk disk(1);
    const DiskPtr mount = disk.mount();
    const Bytes bytes(file_bytes, 1);
    ASSERT_TRUE(mount->create(segment_name(1)).value()->write(0, std::array{ByteView(bytes)}));
    Segments segments;
    const Extent expired{.segment = 1, .size = 200'000};
    segments.hold(expired);
    segments.release(expired);
    segments.hold({.segment = 1, .size = 5});
    ASSERT_TRUE(segments.survey(*mount));
    EXPECT_EQ(segments.loss().has_value(), file_bytes < 5);
  }
}

TEST(SimulatedDisk, DropsDirectWritesThatWereNotSynced) {
  std::set<bool> outcomes;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    testing::SimulatedDisk disk(seed);
    const DiskPtr mount = disk.mount();
    ASSERT_TRUE(mount->create("file") && mount->sync_names());
    const Bytes page(kPageBytes, 7);
    ASSERT_TRUE(mount->open_uncached("file").value()->write(0, std::array{ByteView(page)}));
    disk.lose_power();
    outcomes.insert(disk.snapshot().at("file") == page);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST(Checksum, DoesNotDependOnHowTheBytesAreCut) {
  Buffer bytes = Buffer::allocate(3000);
  Random::from_seed(1).fill(bytes.writable());
  for (size_t size = 0; size < bytes.size(); size += 7) {
    const std::array pieces{bytes.slice(0, size / 3), bytes.slice(size / 3, size - size / 3)};
    ASSERT_EQ(checksum(pieces), checksum(bytes.view().first(size)));
  }
}

struct NoRecords : Journaled {
  Bytes take_changes() override { return {}; }
  [[nodiscard]] Bytes snapshot() const override { return {}; }
  [[nodiscard]] uint64_t rough_snapshot_bytes() const override { return 0; }
};

class RealStore : public ::testing::Test, public NoRecords {
 protected:
  PayloadPtr put(const Buffer& bytes) {
    const auto payload = store->new_payload();
    store->put(*payload, {bytes}, checksum(bytes.view()));
    return payload;
  }

  uint64_t tidy_and_measure() {
    time.run_for(1min);
    store->tidy();
    time.run_for(1s);
    uint64_t bytes = 0;
    for (const auto& file : std::filesystem::directory_iterator(folder.path() / "store")) {
      struct stat status {};
      if (segment_number(file.path().filename().string()) && ::stat(file.path().c_str(), &status) == 0) {
        bytes += status.st_blocks * 512;
      }
    }
    return bytes;
  }

  /// Four whole chunks, and the gaps between them.
  static constexpr uint32_t kSegmentBytes = 4 * kChunkBytes + 3 * kPageBytes;

  bool may_fail = false;
  ScratchFolder folder;
  testing::VirtualTime time;
  DiskPtr disk = open_directory(folder.path() / "store").value();
  std::unique_ptr<Store> store = Store::open(time, disk, std::make_shared<Segments>(kSegmentBytes), *this, [this] {
                                   EXPECT_TRUE(may_fail);
                                 }).value();
};

TEST_F(RealStore, AHurriedCommitSkipsTheBatchingDelayAndTheNextHasItAgain) {
  int durable = 0;
  store->when_durable([&] { ++durable; }, 1min);
  store->hurry();
  time.run_for(1s);
  EXPECT_EQ(durable, 1);
  store->when_durable([&] { ++durable; }, 1min);
  time.run_for(1s);
  EXPECT_EQ(durable, 1);
}

TEST_F(RealStore, OneKeptChunkDoesNotKeepItsSegment) {
  std::vector<std::pair<Buffer, PayloadPtr>> chunks;
  for (size_t i = 0; i < 1000; ++i) {
    Buffer bytes = Buffer::allocate(3000 + i);
    time.random().fill(bytes.writable());
    chunks.emplace_back(bytes, put(bytes));
  }
  EXPECT_GT(tidy_and_measure(), 3'000'000);
  chunks = {chunks[5], chunks[400], chunks[401], chunks[999]};
  EXPECT_LT(tidy_and_measure(), 150'000);

  const Buffer later = Buffer::copy_of(as_bytes("written next to a hole"));
  chunks.emplace_back(later, put(later));
  tidy_and_measure();
  for (const auto& [bytes, payload] : chunks) {
    EXPECT_EQ(to_bytes(read_chunk(*disk, payload->extents()[0]).value().view()), to_bytes(bytes.view()));
  }
  EXPECT_FALSE(store->failure());
}

TEST_F(RealStore, ANewSegmentGetsTimeToEmptyBeforeHolesArePunched) {
  std::vector<PayloadPtr> chunks;
  for (size_t i = 0; i < 100; ++i) chunks.push_back(put(Buffer::copy_of(Bytes(5000, 1))));
  chunks.resize(1);
  EXPECT_GT(tidy_and_measure(), 400'000);
  EXPECT_LT(tidy_and_measure(), 100'000);
}

TEST_F(RealStore, ABusyStoreWritesOverUnusedSegmentsAndAnIdleOneRemovesThem) {
  for (int second = 0; second < 40; ++second) {
    Buffer bytes = Buffer::allocate(kChunkBytes - second);
    time.random().fill(bytes.writable());
    const PayloadPtr payload = put(bytes);
    store->tidy();
    time.run_for(1s);
    const Extent& extent = payload->extents()[0];
    EXPECT_TRUE(to_bytes(read_chunk(*disk, extent).value().view()) == to_bytes(bytes.view()));
    const bool was_full = disk->open(segment_name(extent.segment)).value()->size().value() > 1'000'000;
    EXPECT_TRUE(second < 12 || was_full) << second;
  }
  EXPECT_EQ(tidy_and_measure(), 0);
}

TEST_F(RealStore, TheSparesThatABacklogLeftGoWhileTheStoreStaysBusy) {
  const Buffer chunk = Buffer::copy_of(Bytes(kChunkBytes, 7));
  const auto files_after = [&](int seconds) {
    for (int second = 0; second < seconds; ++second) {
      for (int i = 0; i < 4; ++i) put(chunk);
      store->tidy();
      time.run_for(1s);
    }
    return disk->list().value().size();
  };
  const size_t usual = files_after(20);
  std::vector<PayloadPtr> backlog(28);
  std::ranges::generate(backlog, [&] { return put(chunk); });
  EXPECT_GT(files_after(1), usual + 4);
  backlog.clear();
  EXPECT_LE(files_after(20), usual);
}

TEST_F(RealStore, ASpareThatALaneHardlyUsedGoesToo) {
  for (int i = 0; i < 4; ++i) put(Buffer::copy_of(Bytes(kChunkBytes, 7)));
  store->tidy();
  time.run_for(1s);
  put(Buffer::copy_of(as_bytes("all that the lane gets")));
  EXPECT_GT(tidy_and_measure(), 1'000'000);
  EXPECT_EQ(tidy_and_measure(), 0);
}

TEST(Lanes, EveryChunkThatWasCalledDurableSurvivesAPowerLoss) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    testing::VirtualTime time(seed);
    testing::SimulatedDisk disk(seed);
    NoRecords state;
    auto store = Store::open(time, disk.mount(), std::make_shared<Segments>(8 << 20), state, [] {}).value();
    Buffer bytes = Buffer::allocate(2 * kChunkBytes);
    time.random().fill(bytes.writable());
    std::vector<Extent> durable;
    const auto payload = store->new_payload();
    for (int burst = 0; burst < 4; ++burst) {
      // A short one is written by the job that syncs it, and a long one fills every lane.
      const uint64_t chunks = time.random().below(2) == 0 ? 3 : 70;
      for (uint64_t i = 0; i < chunks; ++i) {
        const Buffer chunk = bytes.slice(time.random().below(kChunkBytes), kChunkBytes - time.random().below(9000));
        store->put(*payload, {chunk}, checksum(chunk.view()));
      }
      EXPECT_TRUE(chunks == 3 || store->crowded());
      store->when_durable([&, extents = payload->extents()] { durable = extents; });
      if (burst < 3) time.run_for(Duration(time.random().below(20'000)));
    }
    while (durable.empty()) time.run_for(10us);
    disk.lose_power();
    const DiskPtr after = disk.mount();
    for (const Extent& extent : durable) ASSERT_TRUE(read_chunk(*after, extent)) << seed;
  }
}

TEST(RecentChunks, TheOldestGivesWayWhateverItsSegment) {
  RecentChunks recent(20);
  const std::array<Extent, 3> extents{
      {{.segment = 2, .size = 10}, {.segment = 1, .size = 10}, {.segment = 1, .offset = 10, .size = 10}}};
  for (const Extent& extent : extents) recent.add(extent, {Buffer::allocate(extent.size)});
  EXPECT_TRUE(recent.take(extents[0]).empty());
  EXPECT_EQ(size_of(recent.take(extents[1])), 10);
  EXPECT_TRUE(recent.take(extents[1]).empty());
  EXPECT_EQ(size_of(recent.take(extents[2])), 10);
}

TEST_F(RealStore, TheSpaceOfEveryLaneComesBack) {
  std::vector<PayloadPtr> payloads(60);
  std::ranges::generate(payloads, [&] { return put(Buffer::copy_of(Bytes(kChunkBytes, 7))); });
  EXPECT_GE(tidy_and_measure(), 60 * kChunkBytes);
  payloads.clear();
  tidy_and_measure();
  EXPECT_EQ(tidy_and_measure(), 0);
}

TEST_F(RealStore, AnUncachedFileKeepsWritesOfAnyLength) {
  ASSERT_TRUE(disk->create("file"));
  const FilePtr file = disk->open_uncached("file").value();
  uint64_t offset = 0;
  for (const size_t size : {1U, kPageBytes, kPageBytes + 1, 2U << 20, (5U << 20) + 7}) {
    Bytes bytes(size);
    time.random().fill(bytes);
    ASSERT_TRUE(file->write(offset, std::array{ByteView(bytes).first(size / 3), ByteView(bytes).subspan(size / 3)}));
    Bytes read(size);
    ASSERT_TRUE(disk->open("file").value()->read(offset, read));
    EXPECT_TRUE(read == bytes) << size;
    offset += (size + kPageBytes - 1) / kPageBytes * kPageBytes;
  }
}

TEST_F(RealStore, ChunksComeBackWhereverTheirPiecesLayInMemory) {
  Random& random = time.random();
  Buffer memory = Buffer::allocate(2 * kChunkBytes);
  random.fill(memory.writable());
  std::vector<std::pair<Pieces, PayloadPtr>> chunks;
  for (int i = 0; i < 300; ++i) {
    Pieces pieces(1 + random.below(3));
    for (Buffer& piece : pieces) {
      piece = memory.slice(random.below(kChunkBytes), 1 + random.below(kChunkBytes / 3 >> 6 * random.below(3)));
    }
    const auto payload = store->new_payload();
    store->put(*payload, pieces, checksum(pieces));
    chunks.emplace_back(pieces, payload);
    if (random.below(8) == 0) tidy_and_measure();
  }
  tidy_and_measure();
  for (const auto& [pieces, payload] : chunks) {
    ASSERT_TRUE(to_bytes(read_chunk(*disk, payload->extents()[0]).value().view()) == to_bytes(flatten(pieces).view()));
  }
}

TEST_F(RealStore, OnlyALongChunkIsPlacedToBeWrittenWithNoCopy) {
  if (!disk->writes_in_place()) GTEST_SKIP() << "the scratch folder is in memory";
  const Buffer memory = Buffer::copy_of(Bytes(kChunkBytes, 7));
  put(memory.slice(0, 100));
  EXPECT_EQ(put(memory.slice(1, 100))->extents()[0].offset, 100);
  for (const size_t skipped : {0, 1, 4000}) {
    EXPECT_EQ(put(memory.slice(skipped))->extents()[0].offset % kPageBytes, offset_in_page(memory.data() + skipped));
  }
}

TEST_F(RealStore, AFileThatEndsInMidPageIsReadToItsEndAndNoFurther) {
  const Bytes bytes(kChunkBytes + 10, 7);
  ASSERT_TRUE(disk->create("file").value()->write(0, std::array{ByteView(bytes)}));
  EXPECT_TRUE(to_bytes(disk->read_once("file", 10, kChunkBytes).value().view()) == Bytes(kChunkBytes, 7));
  EXPECT_THAT(disk->read_once("file", 11, kChunkBytes).error().message, HasSubstr("ends early"));
}

TEST_F(RealStore, NothingIsDurableOnceItsSegmentIsDeleted) {
  may_fail = true;
  const PayloadPtr first = put(Buffer::copy_of(as_bytes("first")));
  tidy_and_measure();
  std::filesystem::remove(folder.path() / "store" / segment_name(1));
  const PayloadPtr second = put(Buffer::copy_of(as_bytes("second")));
  store->when_durable([&] { EXPECT_THAT(store->failure(), ::testing::Optional(HasSubstr("was deleted"))); });
  time.run_for(1s);
  EXPECT_TRUE(store->failure());
}

TEST_F(RealStore, AnIdleStoreNoticesThatItsDirectoryWasReplaced) {
  may_fail = true;
  std::filesystem::rename(folder.path() / "store", folder.path() / "aside");
  std::filesystem::create_directory(folder.path() / "store");
  tidy_and_measure();
  EXPECT_THAT(store->failure(), ::testing::Optional(HasSubstr("moved or replaced")));
}

TEST_F(RealStore, AJournalThatWasDeletedTakesNoGroup) {
  Journal journal = Journal::create(*disk, as_bytes("snapshot")).value();
  std::filesystem::remove(folder.path() / "store" / "journal");
  EXPECT_FALSE(journal.append(as_bytes("group")).error().is_shortage);
}

TEST_F(RealStore, ADirectoryIsPrivateAndHasOneUserAtATime) {
  EXPECT_EQ(std::filesystem::status(folder.path() / "store").permissions(), std::filesystem::perms::owner_all);
  EXPECT_THAT(open_directory(folder.path() / "store").error().message, HasSubstr("in use by another process"));
  store.reset();
  disk.reset();
  EXPECT_TRUE(open_directory(folder.path() / "store"));
}

}  // namespace
}  // namespace relaymesh::store
