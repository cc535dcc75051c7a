#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/files.h"
#include "store/checksum.h"
#include "store/store.h"
#include "support/known_bug.h"
#include "support/simulated_disk.h"
#include "support/virtual_time.h"

namespace relaymesh::store {
namespace {

/// A store whose records are a list of chunks, of which only the newest are kept.
class Chunks : public Journaled {
 public:
  explicit Chunks(uint64_t seed) : time(seed), disk(seed) { start(); }

  /// Expects all that was confirmed, and that no record names bytes which are not there.
  void start() {
    store_.reset();
    kept_.clear();
    listed_.clear();
    changes_ = {};
    const DiskPtr mount = disk.mount();
    journal_ = read_journal(*mount).value();
    EXPECT_FALSE(journal_.damage);
    for (const Buffer& group : journal_.groups) {
      for (Reader in(group.view()); in.remaining() > 0;)
        listed_.push_back({in.varint(), in.fixed<uint32_t>(), in.fixed<uint32_t>(), in.fixed<uint64_t>()});
    }
    EXPECT_GE(listed_.size(), confirmed);
    const auto segments = std::make_shared<Segments>(6 << 20);
    for (const Extent& extent : std::span(listed_).last(std::min(kKept, listed_.size()))) {
      EXPECT_TRUE(read_chunk(*mount, extent));
      const auto payload = std::make_shared<Payload>(segments);
      payload->add(extent);
      kept_.push_back(payload);
    }
    EXPECT_TRUE(segments->survey(*mount));
    store_ = Store::open(time, mount, segments, *this, [] {}).value();
    confirmed = listed_.size();
  }

  void put(size_t size) {
    Buffer bytes = Buffer::allocate(size);
    time.random().fill(bytes.writable());
    const std::shared_ptr<Payload> payload = store_->new_payload();
    store_->put(*payload, {bytes}, checksum(bytes.view()));
    write(changes_, listed_.emplace_back(payload->extents().front()));
    kept_.push_back(payload);
    if (kept_.size() > kKept) kept_.pop_front();
    store_->when_durable([this, count = listed_.size()] { confirmed = store_->failure() ? confirmed : count; });
  }

  void put_and_wait(size_t size) {
    put(size);
    time.run_until([this] { return confirmed == listed_.size() || store_->failure(); }, 1s);
  }

  /// With no record, so that no commit has to sync the journal.
  void let_go() { kept_.clear(); }
  Store& store() { return *store_; }

  Bytes take_changes() override { return std::exchange(changes_, {}).take(); }
  [[nodiscard]] Bytes snapshot() const override {
    Writer writer;
    for (const Extent& extent : listed_) write(writer, extent);
    return writer.take();
  }
  [[nodiscard]] uint64_t rough_snapshot_bytes() const override { return 0; }
  [[nodiscard]] std::span<const Extent> unproven_chunks() const override { return journal_.unproven_chunks; }

  testing::VirtualTime time;
  testing::SimulatedDisk disk;
  size_t confirmed = 0;

 private:
  static constexpr size_t kKept = 24;

  static void write(Writer& writer, const Extent& extent) {
    writer.varint(extent.segment).fixed(extent.offset).fixed(extent.size).fixed(extent.checksum);
  }

  JournalContents journal_;
  std::vector<Extent> listed_;
  std::deque<PayloadPtr> kept_;
  Writer changes_;
  std::unique_ptr<Store> store_;
};

TEST(Commits, OneWriterInTurnSyncsItsSegmentAndBothJournalsAndNeverWaitsToGather) {
  Chunks chunks(1);
  chunks.put_and_wait(3000);
  const uint64_t syncs = chunks.disk.syncs();
  const Instant start = chunks.time.now();
  for (int i = 0; i < 200; ++i) chunks.put_and_wait(3000);
  EXPECT_EQ(chunks.disk.syncs() - syncs, 3 * 200);
  EXPECT_LT(chunks.time.now() - start, 200 * 2ms);
  EXPECT_LE(chunks.disk.snapshot().at(segment_name(1)).size(), 201 * kPageBytes);
}

TEST(Commits, ManyWritersShareTheirCommits) {
  Chunks chunks(1);
  for (int i = 0; i < 2000; ++i) {
    chunks.put(100);
    chunks.time.run_for(50us);
  }
  EXPECT_LE(chunks.store().commits(), 60);
}

TEST(Commits, NoKillOrPowerLossOrFailedSyncLosesAGroupOrKeepsOneWithoutItsChunks) {
  for (uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Chunks chunks(seed);
    Random& random = chunks.time.random();
    for (int life = 0; life < 12; ++life) {
      if (random.below(2) == 0) chunks.disk.fail_sync(random.below(8));
      for (uint64_t step = random.below(3) * random.below(16); step > 0; --step) {
        // A burst fills more than one lane.
        const bool bursts = random.below(60) == 0;
        for (int i = 0; i < (bursts ? 20 : 1); ++i) chunks.put(bursts ? kChunkBytes : 1 + random.below(20'000));
        if (random.below(12) == 0) {
          chunks.time.run_for(random.below(2) * 1min);
          chunks.store().tidy();
        }
        chunks.time.run_for(Duration(random.below(4000)));
      }
      chunks.disk.fail_sync(UINT64_MAX);
      if (random.below(2) == 0) chunks.disk.lose_power();
      chunks.start();
    }
  }
}

TEST(Commits, NoRecordGoesWithItsSegment) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Chunks chunks(seed);
    for (int i = 0; i < 5; ++i) chunks.put_and_wait(kChunkBytes);
    chunks.let_go();
    chunks.store().tidy();
    chunks.time.run_for(1s);
    ASSERT_FALSE(chunks.disk.snapshot().contains(segment_name(1)));
    chunks.disk.lose_power();
    EXPECT_EQ(read_journal(*chunks.disk.mount()).value().groups.size(), 6) << seed;
  }
}

TEST(Commits, NoFlippedBitAfterAPowerLossDropsOneThatWasConfirmed) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    Chunks chunks(seed);
    for (int i = 0; i < 4; ++i) chunks.put_and_wait(3000);
    chunks.disk.lose_power();
    const testing::SimulatedDisk::Image image = chunks.disk.snapshot();
    for (const auto& [name, bytes] : image) {
      for (size_t at = 0; at < bytes.size(); at += 7) {
        chunks.disk.restore(image);
        chunks.disk.flip_a_bit(name, at);
        ASSERT_EQ(read_journal(*chunks.disk.mount()).value_or(JournalContents()).groups.size(), 5) << name << " " << at;
      }
    }
  }
}

TEST(Commits, TheJournalIsReadThoughNoSegmentCanBe) {
  Chunks chunks(1);
  for (int i = 0; i < 4; ++i) chunks.put_and_wait(3000);
  chunks.disk.fail_reads(segment_name(1));
  EXPECT_EQ(read_journal(*chunks.disk.mount()).value_or(JournalContents()).groups.size(), 5);
}

class LostJournalEnds : public ::testing::Test {
 protected:
  /// 0.4.0 wrote three groups with a page each, and the journal's files keep only the first.
  LostJournalEnds() {
    for (const auto& file : std::filesystem::directory_iterator(RELAYMESH_SOURCE_DIR "/tests/store/trail-v4"))
      image[file.path().filename()] = read_file(file.path(), 1 << 20).value();
  }

  size_t groups() {
    disk.restore(image);
    return read_journal(*disk.mount()).value().groups.size() - 1;
  }

  testing::SimulatedDisk disk;
  testing::SimulatedDisk::Image image;
};

TEST_F(LostJournalEnds, DamageToAnEarlierTrailerIsNotTakenForATornWrite) {
  image[segment_name(1)][2 * size_t{kPageBytes} - 50] ^= 1;
  disk.restore(image);
  EXPECT_FALSE(read_journal(*disk.mount()));
}

TEST_F(LostJournalEnds, DamageToAnEarlierChunkIsNotTakenForATornWrite) {
  EXPECT_EQ(groups(), 3);
  image[segment_name(1)][kPageBytes] ^= 1;
  EXPECT_EQ(groups(), 3);
  image[segment_name(1)][2 * size_t{kPageBytes}] ^= 1;
  EXPECT_EQ(groups(), 2);
}

TEST_F(LostJournalEnds, WhatTheJournalHasIsReadThoughItsSegmentCannotBe) {
  ASSERT_EQ(groups(), 3);
  disk.fail_reads(segment_name(1));
  const Result<JournalContents> contents = read_journal(*disk.mount());
  ASSERT_TRUE(contents);
  EXPECT_EQ(contents->groups.size(), 2);
  EXPECT_TRUE(contents->hidden_end);
}

TEST_F(LostJournalEnds, TheStoreOpensWithNoRoomForThemAndLosesNone) {
  struct Unchanged : Journaled {
    Bytes take_changes() override { return {}; }
    [[nodiscard]] Bytes snapshot() const override { return {}; }
    [[nodiscard]] uint64_t rough_snapshot_bytes() const override { return 0; }
    [[nodiscard]] std::span<const Extent> unproven_chunks() const override { return {}; }
  } state;
  testing::VirtualTime time(1);
  disk.restore(image);
  disk.set_capacity(disk.used_bytes());
  const auto store = Store::open(time, disk.mount(), std::make_shared<Segments>(6 << 20), state, [] {});
  disk.lose_power();
  image = disk.snapshot();
  EXPECT_EQ(groups(), 3);
  known_bug("No space", [&] { EXPECT_TRUE(store) << store.error().message; });
}

TEST_F(LostJournalEnds, AJournalThatIsReusedGetsThemBack) {
  disk.restore(image);
  ASSERT_TRUE(Journal::reuse(*disk.mount()));
  disk.lose_power();
  image = disk.snapshot();
  image.erase(segment_name(1));
  EXPECT_EQ(groups(), 3);
}

}  // namespace
}  // namespace relaymesh::store
