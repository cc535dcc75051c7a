#include "store/logged_disk.h"

#include <gmock/gmock.h>

#include "store/journal.h"
#include "store/replay.h"
#include "store/segments.h"
#include "store/shared_room.h"
#include "support/scratch_folder.h"
#include "support/simulated_disk.h"

namespace relaymesh::store {
namespace {

using ::testing::HasSubstr;

constexpr uint64_t kSmallHalfBytes = 128 * 1024;

/// A store in little. Commit n has a chunk, a record and a position. Now and then it writes its journal afresh, begins
/// a segment in the file of an old one, and discards an old chunk.
class Committer {
 public:
  static DiskStatus run(Disk& disk, uint64_t commits, uint64_t& confirmed) {
    uint64_t number = last_on(disk).value_or(0);
    RM_ASSIGN(FilePtr position, disk.open("position").or_else([&](auto) { return disk.create("position"); }));
    RM_ASSIGN(Journal journal, Journal::create(disk, record(number)));
    FilePtr segment;
    for (const uint64_t last = number + commits; number++ < last;) {
      if (!segment || number % kPerSegment == 0) {
        RM_ASSIGN(segment, open_segment(disk, number));
      }
      RM_TRY(segment->write(offset(number), std::array{ByteView(chunk(number))}));
      const Bytes mark = Writer().fixed(number).take();
      Marked marked(disk, {position, number % 2 * kPageBytes, {mark}});
      RM_TRY(journal.append(record(number), marked, std::array{segment}));
      confirmed = number;
      if (number % kPerSegment == kKept + 1) segment->discard(offset(number - kKept - 1), kSpacing);
      if (number % 11 > 0) continue;
      RM_ASSIGN(journal, Journal::create(disk, record(number)));
    }
    return {};
  }

  /// Fails unless the store is whole.
  static Result<uint64_t> last_on(Disk& disk) {
    RM_ASSIGN(const JournalContents contents, read_journal(disk));
    const uint64_t last = contents.groups.empty() ? 0 : Reader(contents.groups.back().view()).fixed<uint64_t>();
    for (uint64_t number = last; number > 0 && number + kKept > last; --number) {
      RM_ASSIGN(const Buffer bytes, disk.read_once(name(number), offset(number), chunk(number).size()));
      if (!std::ranges::equal(bytes.view(), chunk(number))) return fail("chunk {} is damaged", number);
    }
    for (const uint64_t slot : {0U, kPageBytes}) {
      if (Reader(disk.read_once("position", slot, 8).value_or(Buffer()).view()).fixed<uint64_t>() > last)
        return fail("the position is ahead of {}", last);
    }
    return last;
  }

 private:
  static constexpr uint64_t kPerSegment = 7;
  static constexpr uint64_t kKept = 3;
  static constexpr uint64_t kSpacing = kPageBytes;

  class Marked : public Folder {
   public:
    Marked(Disk& disk, Write mark) : Folder(DiskPtr(DiskPtr(), &disk), ""), mark_(std::move(mark)) {}
    DiskStatus commit(std::span<const FilePtr> files, std::span<const Write> writes) override {
      std::vector<Write> all(writes.begin(), writes.end());
      all.push_back(mark_);
      return Folder::commit(files, all);
    }

   private:
    Write mark_;
  };

  static Bytes record(uint64_t number) {
    // Some take several pages, and some are too long for the log.
    return Writer().fixed(number).raw(Bytes(number % 13 == 0 ? 9000 : number % 4 == 0 ? 3000 : 20, 7)).take();
  }
  static Bytes chunk(uint64_t number) {
    Bytes bytes(number % 5 == 0 ? kSpacing : 700);
    Random::from_seed(number).fill(bytes);
    return bytes;
  }
  static std::string name(uint64_t number) { return fmt::format("chunks-{}", number / kPerSegment % 3); }
  static uint64_t offset(uint64_t number) { return number % kPerSegment * kSpacing; }
  static DiskResult<FilePtr> open_segment(Disk& disk, uint64_t number) {
    if (number % kPerSegment == 0) std::ignore = disk.rename(name(number + kPerSegment), name(number));
    RM_ASSIGN(FilePtr file, disk.open(name(number)).or_else([&](auto) { return disk.create(name(number)); }));
    return disk.sync_names().map([&] { return file; });
  }
};

struct Logged : ::testing::Test {
  Result<DiskPtr> mount() { return disk.mount_with_log(journal_fence(), kSmallHalfBytes); }
  /// Leaves live entries, and homes that lack them.
  void commit_and_lose_power() {
    const DiskPtr logged = mount().value();
    ASSERT_TRUE(Committer::run(*logged, 1, confirmed));
    Journal journal = Journal::create(*logged, as_bytes("snapshot")).value();
    testing::SimulatedDisk::Image before = disk.snapshot();
    for (const char* group : {"one", "two"}) ASSERT_TRUE(journal.append(as_bytes(group), *logged, {}));
    before[kRedoName] = disk.snapshot().at(kRedoName);
    disk.restore(before);
  }
  static std::string groups_on(Disk& disk) {
    const Result<JournalContents> contents = read_journal(disk);
    return contents ? std::string(as_text(flatten(contents->groups).view())) : contents.error().message;
  }
  static std::string loss_on(Disk& disk, uint64_t confirmed) {
    const Result<uint64_t> last = Committer::last_on(disk);
    return !last ? last.error().message : *last < confirmed ? fmt::format("{} of {} are left", *last, confirmed) : "";
  }
  void flip_in_the_log(Random& random) {
    const DiskResult<RedoContents> contents = read_redo(*disk.mount());
    if (!contents) return;
    const auto& entries = contents->entries;
    const auto& [offset, entry] = random.below(2) == 0 ? entries.back() : entries.at(random.below(entries.size()));
    const uint64_t in_half = random.below(8) == 0 ? random.below(36) : offset + random.below(entry.size());
    disk.flip_a_bit(kRedoName, random.below(2) * kSmallHalfBytes + in_half);
  }

  testing::SimulatedDisk disk;
  uint64_t confirmed = 0;
};

TEST_F(Logged, ASmallCommitTakesOneSyncAndALargeOneTwo) {
  const DiskPtr logged = mount().value();
  const FilePtr segment = logged->create("segment").value();
  Journal journal = Journal::create(*logged, as_bytes("snapshot")).value();
  uint64_t end = 0;
  const auto syncs_for = [&](size_t size) {
    const uint64_t before = disk.syncs();
    EXPECT_TRUE(segment->write(std::exchange(end, end + size), std::array{ByteView(Bytes(size))}));
    EXPECT_TRUE(journal.append(as_bytes("group"), *logged, std::array{segment}));
    return disk.syncs() - before;
  };
  EXPECT_EQ(syncs_for(5000), 2);
  EXPECT_EQ(syncs_for(500), 1);
  EXPECT_EQ(syncs_for(5000), 2);
  EXPECT_EQ(syncs_for(500), 1);
}

TEST_F(Logged, NoCrashAtAnyCallWithAFlippedBitAndASecondCrashLosesWhatWasConfirmed) {
  constexpr uint64_t kCallsOfAWholeRun = 620;
  bool has_ended = false;
  for (uint64_t seed = 0; seed < 3 * kCallsOfAWholeRun; ++seed) {
    Random random = Random::from_seed(seed);
    disk = testing::SimulatedDisk(seed);
    confirmed = 0;
    const uint64_t flipped_life = random.below(2);
    for (uint64_t life = 0; life < 3; ++life) {
      disk.end_mount_after(life == 0 ? seed / 3 : life == 1 ? random.below(70) : UINT64_MAX);
      if (const Result<DiskPtr> logged = mount(); logged && (*logged)->list()) {
        ASSERT_EQ(loss_on(**logged, confirmed), "") << seed;
        has_ended |= Committer::run(**logged, life == 0 ? 36 : 3, confirmed) && life == 0;
      } else {
        ASSERT_LT(life, 2) << seed << logged.error().message;
      }
      if (random.below(4) > 0) disk.lose_power();
      if (life == flipped_life) flip_in_the_log(random);
    }
  }
  EXPECT_TRUE(has_ended);
}

TEST_F(Logged, NoFailedSyncOrWriteThenAKillAndAPowerLossLosesWhatWasConfirmed) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    disk = testing::SimulatedDisk(seed);
    confirmed = 0;
    seed % 2 == 0 ? disk.fail_sync(seed / 4) : disk.fail_write(seed / 2);
    if (const Result<DiskPtr> logged = mount()) std::ignore = Committer::run(**logged, 36, confirmed);
    disk.fail_sync(UINT64_MAX);
    disk.fail_write(UINT64_MAX);
    if (seed % 4 < 2) {
      ASSERT_TRUE(mount()) << seed;
    }
    disk.lose_power();
    ASSERT_EQ(loss_on(*mount().value(), confirmed), "") << seed;
  }
}

TEST_F(Logged, AHomeWhoseSyncHasFailedIsNeverRetired) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    disk = testing::SimulatedDisk(seed);
    const DiskPtr logged = mount().value();
    const FilePtr file = logged->create("file").value();
    ASSERT_TRUE(Journal::create(*logged, as_bytes("snapshot")));
    disk.fail_sync(seed);
    std::vector<uint64_t> offsets;
    for (uint64_t offset = 0; offset < 60 * kPageBytes; offset += kPageBytes) {
      if (logged->commit({}, std::array{Write{file, offset, {as_bytes("x")}}})) offsets.push_back(offset);
    }
    disk.lose_power();
    const DiskPtr after = mount().value();
    for (const uint64_t offset : offsets)
      ASSERT_EQ(as_text(after->read_once("file", offset, 1).value_or(Buffer()).view()), "x") << seed;
  }
}

TEST_F(Logged, NoWriteIsReplayedOntoAnotherFileOfItsNameOrOverALaterOne) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    disk = testing::SimulatedDisk(seed);
    const DiskPtr logged = mount().value();
    const auto commit = [&](const char* name, const char* text) {
      return logged->commit({}, std::array{Write{logged->open(name).value(), 0, {as_bytes(text)}}});
    };
    for (const char* name : {"kept", "draft", "written over"}) ASSERT_TRUE(logged->create(name));
    ASSERT_TRUE(Journal::create(*logged, as_bytes("snapshot")));
    ASSERT_TRUE(commit("kept", "old file") && commit("draft", "new file") && commit("written over", "1"));
    ASSERT_TRUE(commit_in_turn({}, std::array{Write{logged->open("written over").value(), 0, {as_bytes("2")}}}));
    ASSERT_TRUE(logged->rename("draft", "kept") && commit("kept", "NEW"));
    disk.lose_power();
    ASSERT_TRUE(mount());
    outcomes.emplace(as_text(disk.snapshot().at("kept")));
    EXPECT_EQ(as_text(disk.snapshot().at("written over")), "2");
  }
  EXPECT_THAT(outcomes, ::testing::ElementsAre("NEW file", "old file"));
}

TEST_F(Logged, AnEntryThatWasTornInOneCopyHasBothBeforeAnyOfItIsReplayed) {
  commit_and_lose_power();
  const RedoContents contents = read_redo(*disk.mount()).value();
  disk.flip_a_bit(kRedoName, contents.entries.back().first);
  const testing::SimulatedDisk::Image torn = disk.snapshot();
  for (uint64_t calls = 0; disk.snapshot().at("journal") == torn.at("journal"); ++calls) {
    disk.restore(torn);
    disk.end_mount_after(calls);
    ASSERT_FALSE(mount());
  }
  disk.lose_power();
  disk.flip_a_bit(kRedoName, kSmallHalfBytes + contents.entries.back().first);
  EXPECT_EQ(read_redo(*disk.mount()).value().writes.size(), contents.writes.size());
}

TEST_F(Logged, AReaderThatKnowsNoLogRefusesACrashedStoreAndOpensOneThatWasStopped) {
  commit_and_lose_power();
  EXPECT_THAT(groups_on(*disk.mount()), HasSubstr("If a newer release wrote it"));
  EXPECT_EQ(groups_on(*mount().value()), "snapshotonetwo");
  disk.lose_power();
  EXPECT_EQ(groups_on(*disk.mount()), "snapshotonetwo");
}

TEST_F(Logged, AStoreIsCheckedWithNoChangeAndReadOnAReadOnlyDisk) {
  commit_and_lose_power();
  const testing::SimulatedDisk::Image before = disk.snapshot();
  EXPECT_EQ(groups_on(*read_with_log(disk.mount(), journal_fence()).value().disk), "snapshotonetwo");
  disk.set_read_only(true);
  const DiskPtr logged = mount().value();
  EXPECT_EQ(groups_on(*logged), "snapshotonetwo");
  EXPECT_TRUE(logged->create("file").error().is_read_only);
  EXPECT_TRUE(disk.snapshot() == before);
}

TEST_F(Logged, AReplayOnAFullDiskTakesTheRoomOfTheLog) {
  commit_and_lose_power();
  disk.set_capacity(disk.used_bytes());
  const DiskPtr logged = mount().value();
  EXPECT_EQ(groups_on(*logged), "snapshotonetwo");
  EXPECT_TRUE(Journal::create(*logged, as_bytes("next")));
  EXPECT_FALSE(disk.snapshot().contains(kRedoName));
}

TEST_F(Logged, ALogThatIsLostOrDamagedInBothCopiesStopsAStartButNotASalvage) {
  commit_and_lose_power();
  const RedoContents contents = read_redo(*disk.mount()).value();
  for (const uint64_t half : {uint64_t{0}, kSmallHalfBytes})
    disk.flip_a_bit(kRedoName, half + contents.entries.at(contents.entries.size() - 2).first);
  EXPECT_THAT(mount().error().message, HasSubstr("damaged in both copies"));
  ASSERT_TRUE(disk.mount()->remove(kRedoName));
  EXPECT_THAT(mount().error().message, HasSubstr("salvage"));
  const Replayed homes = read_with_log(disk.mount(), journal_fence()).value();
  EXPECT_TRUE(homes.damage);
  EXPECT_EQ(groups_on(*homes.disk), "snapshot");
}

/// The log has entries for one journal, and then for the one that replaced it.
struct Outdated : Logged {
  void SetUp() override {
    const DiskPtr logged = mount().value();
    Journal journal = Journal::create(*logged, as_bytes("first")).value();
    ASSERT_TRUE(journal.append(as_bytes("old"), *logged, {}));
    earlier_log = disk.snapshot().at(kRedoName);
    journal = Journal::create(*logged, as_bytes("a longer snapshot than the first, and ")).value();
    ASSERT_TRUE(journal.append(as_bytes("new"), *logged, {}));
    killed = disk.snapshot();
    disk.restore(killed);
  }
  void expect_refusal_that_changes_nothing(const Bytes& log) {
    testing::SimulatedDisk::Image damaged = killed;
    damaged[kRedoName] = log;
    disk.restore(damaged);
    const Result<DiskPtr> started = mount();
    EXPECT_THAT(started ? "it started" : started.error().message, HasSubstr("salvage"));
    EXPECT_TRUE(disk.snapshot() == damaged);
    const Replayed homes = read_with_log(disk.mount(), journal_fence()).value();
    EXPECT_TRUE(homes.damage);
    EXPECT_EQ(groups_on(*homes.disk), "a longer snapshot than the first, and new");
  }

  Bytes earlier_log;
  testing::SimulatedDisk::Image killed;
};

TEST_F(Outdated, ALogThatIsCutInBothHalvesStopsAStart) {
  for (const size_t bytes : {size_t{3} * kPageBytes, size_t{4} * kPageBytes + 1, kSmallHalfBytes - 1})
    expect_refusal_that_changes_nothing(to_bytes(ByteView(killed.at(kRedoName)).first(bytes)));
}

TEST_F(Outdated, ALogThatIsCutInItsSecondHalfIsReplayed) {
  killed.at(kRedoName).resize(kSmallHalfBytes + 100);
  disk.restore(killed);
  EXPECT_EQ(groups_on(*mount().value()), "a longer snapshot than the first, and new");
}

TEST_F(Outdated, ALogThatLacksItsNewestEntriesSpoilsNoLaterJournal) {
  expect_refusal_that_changes_nothing(earlier_log);
}

TEST_F(Logged, AReplayLeavesAFileThatWasCutAsShortAsItIs) {
  constexpr size_t kSyncedBytes = kPageBytes + 3000;
  for (const size_t cut_at : {size_t{0}, size_t{kPageBytes}, kSyncedBytes - 1, kSyncedBytes}) {
    disk.restore({});
    const DiskPtr logged = mount().value();
    const FilePtr segment = logged->create("segment").value();
    Journal journal = Journal::create(*logged, as_bytes("snapshot")).value();
    const auto commit = [&](uint64_t offset, const Bytes& chunk) {
      return segment->write(offset, std::array{ByteView(chunk)}) &&
             journal.append(as_bytes("."), *logged, std::array{segment});
    };
    ASSERT_TRUE(commit(0, Bytes(kSyncedBytes, 1)) && commit(2 * kPageBytes, Bytes(10, 2)));
    testing::SimulatedDisk::Image image = disk.snapshot();
    image.at("segment").resize(cut_at);
    disk.restore(image);
    EXPECT_EQ(groups_on(*mount().value()), "snapshot..");
    EXPECT_EQ(disk.snapshot().at("segment").size(), cut_at < kSyncedBytes ? cut_at : 2 * kPageBytes + 10);
  }
}

TEST_F(Logged, AStartSyncsTheFilesThatAnotherProgramHasRestored) {
  const Bytes batches(50 * kPageBytes, 7);
  ASSERT_TRUE(disk.mount()->create("segment").value()->write(0, std::array{ByteView(batches)}));
  const DiskPtr logged = mount().value();
  disk.lose_power();
  EXPECT_TRUE(disk.snapshot().at("segment") == batches);
}

TEST_F(Logged, AStartWithoutTheJournalKeepsTheLogForWhenItIsPutBack) {
  commit_and_lose_power();
  for (const std::string& name : journal_fence().names) ASSERT_TRUE(disk.mount()->rename(name, name + ".away"));
  EXPECT_THAT(groups_on(*mount().value()), HasSubstr("is missing"));
  for (const std::string& name : journal_fence().names) ASSERT_TRUE(disk.mount()->rename(name + ".away", name));
  EXPECT_EQ(groups_on(*mount().value()), "snapshotonetwo");
}

TEST_F(Logged, ABackupThatIsCopiedOverACrashedStoreGetsNothingOfItsLog) {
  ASSERT_TRUE(Journal::create(*disk.mount(), as_bytes("backup 1")));
  testing::SimulatedDisk::Image backup = disk.snapshot();
  disk.restore({});
  commit_and_lose_power();
  backup[kRedoName] = disk.snapshot().at(kRedoName);
  disk.restore(backup);
  EXPECT_EQ(groups_on(*mount().value()), "backup 1");
  EXPECT_EQ(disk.snapshot().at("journal"), backup.at("journal"));
}

/// Lets several threads use a simulated disk, one call at a time.
class TurnTakingDisk final : public Folder {
 public:
  explicit TurnTakingDisk(DiskPtr disk) : Folder(std::move(disk), "") {}

  using Opened = DiskResult<FilePtr>;
  Opened open(const std::string& name) override {
    return wrap(in_turn([&] { return Folder::open(name); }));
  }
  Opened open_to_read(const std::string& name) override { return open(name); }
  Opened create(const std::string& name) override {
    return wrap(in_turn([&] { return Folder::create(name); }));
  }
  DiskResult<Buffer> read_once(const std::string& name, uint64_t offset, size_t size) override {
    return in_turn([&] { return Folder::read_once(name, offset, size); });
  }
  DiskResult<std::vector<std::string>> list() override {
    return in_turn([&] { return Folder::list(); });
  }
  DiskStatus rename(const std::string& from, const std::string& to) override {
    return in_turn([&] { return Folder::rename(from, to); });
  }
  DiskStatus sync_names() override {
    return in_turn([&] { return Folder::sync_names(); });
  }

 private:
  struct Shared final : File {
    explicit Shared(FilePtr file) : file(std::move(file)) {}
    DiskStatus write(uint64_t offset, std::span<const ByteView> parts) override {
      return in_turn([&] { return file->write(offset, parts); });
    }
    DiskStatus read(uint64_t offset, MutableBytes out) override {
      return in_turn([&] { return file->read(offset, out); });
    }
    DiskStatus sync() override {
      return in_turn([&] { return file->sync(); });
    }
    void reserve(uint64_t /*offset*/, uint64_t /*size*/) override {}
    void discard(uint64_t offset, uint64_t size) override {
      in_turn([&] { file->discard(offset, size); });
    }
    DiskResult<uint64_t> size() override {
      return in_turn([&] { return file->size(); });
    }
    FilePtr file;
  };

  template <typename Call>
  static std::invoke_result_t<Call> in_turn(const Call& call) {
    std::this_thread::yield();
    const std::lock_guard lock(mutex_);
    return call();
  }
  static Opened wrap(const Opened& file) { return file ? Opened(std::make_shared<Shared>(*file)) : file; }

  static inline std::mutex mutex_;
};

TEST_F(Logged, StoresOnManyThreadsLoseNothingInAPowerLoss) {
  constexpr size_t kStores = 8;
  const auto prefix = [](size_t store) { return store == 0 ? "" : fmt::format("{}.", store); };
  for (uint64_t seed = 0; seed < 60; ++seed) {
    disk = testing::SimulatedDisk(seed);
    std::array<uint64_t, kStores> counts{};
    {
      const DiskPtr shared = std::make_shared<TurnTakingDisk>(disk.mount());
      const DiskPtr logged = open_with_log(shared, journal_fence(), {kSmallHalfBytes}).value();
      ASSERT_TRUE(Journal::create(*logged, Writer().fixed(uint64_t{0}).view()));
      disk.end_mount_after(seed * 97);
      std::vector<std::jthread> threads;
      for (size_t store = 0; store < kStores; ++store) {
        threads.emplace_back([&, store] {
          Folder own(logged, prefix(store));
          EXPECT_FALSE(Committer::run(own, UINT32_MAX, counts.at(store)));
        });
      }
    }
    disk.lose_power();
    const DiskPtr after = mount().value();
    for (size_t store = 0; store < kStores; ++store) {
      Folder own(after, prefix(store));
      ASSERT_EQ(loss_on(own, counts.at(store)), "") << seed;
    }
  }
}

TEST(LoggedDirectory, ConfirmsNothingOnceAJournalIsDeleted) {
  const ScratchFolder folder;
  const DiskPtr logged = open_with_log(open_directory(folder.path() / "store").value(), journal_fence()).value();
  Journal journal = Journal::create(*logged, as_bytes("snapshot")).value();
  ASSERT_TRUE(journal.append(as_bytes("one"), *logged, {}));
  std::filesystem::remove(folder.path() / "store/journal");
  EXPECT_THAT(journal.append(as_bytes("two"), *logged, {}).error().message, HasSubstr("deleted"));
}

}  // namespace
}  // namespace relaymesh::store
