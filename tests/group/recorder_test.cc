#include "group/replication/recorder.h"

#include <gmock/gmock.h>

#include "store/journal.h"
#include "support/simulated_disk.h"

namespace relaymesh::group {
namespace {

using ::testing::ElementsAre;
using Kind = Operation::Kind;

struct RecorderTest : ::testing::Test {
  std::vector<Kind> kinds_of(const Recorder::Taken& taken) {
    std::vector<Kind> kinds(taken.operations.size());
    std::ranges::transform(taken.operations, kinds.begin(), &Operation::kind);
    for (const Operation& operation : taken.operations) tip += operation.length();
    return kinds;
  }

  testing::SimulatedDisk disk;
  int early_syncs = 0;
  std::shared_ptr<Recorder> recorder = Recorder::create_on(disk.mount(), 0, false, [this] { ++early_syncs; }).value();
  store::FilePtr file = recorder->create("file").value();
  Position tip = 0;
};

TEST_F(RecorderTest, ListsASyncAsItBeginsButCountsItAsMadeOnlyIfItEnds) {
  disk.fail_sync(0);
  EXPECT_FALSE(file->sync());
  const Recorder::Taken taken = recorder->take();
  EXPECT_THAT(kinds_of(taken), ElementsAre(Kind::kCreate, Kind::kSync));
  EXPECT_EQ(early_syncs, 1);
  EXPECT_EQ(taken.made, taken.operations.front().length());
  EXPECT_TRUE(recorder->failure());
}

TEST_F(RecorderTest, AJobThatEndsInTheSyncOfAnUncachedFileIsMarkedToo) {
  const store::FilePtr segment = recorder->open_uncached("file").value();
  const Position awaited = recorder->run_and_find_sync([&] { EXPECT_TRUE(segment->sync()); });
  const Recorder::Taken taken = recorder->take();
  EXPECT_THAT(kinds_of(taken), ElementsAre(Kind::kCreate, Kind::kSync, Kind::kMark));
  EXPECT_EQ(awaited, tip);
  EXPECT_EQ(taken.made, tip);
}

TEST_F(RecorderTest, CutsAWriteIntoWholePagesWhateverItsParts) {
  const Bytes head(5, 1);
  const Bytes body(600'000, 2);
  ASSERT_TRUE(file->write(store::kPageBytes, std::array{ByteView(head), ByteView(), ByteView(body)}));
  Bytes shipped;
  for (const Operation& write : recorder->take().operations) {
    if (write.kind != Kind::kWrite) continue;
    EXPECT_EQ(write.offset, store::kPageBytes + shipped.size());
    EXPECT_EQ(write.offset % store::kPageBytes, 0U);
    std::ranges::copy(write.bytes.view(), std::back_inserter(shipped));
  }
  EXPECT_TRUE(shipped == to_bytes(ByteView(disk.snapshot().at("file")).subspan(store::kPageBytes)));
}

TEST(SettledCopy, HasItsJournalResumedWithNoSyncUnlessThatIsTorn) {
  testing::SimulatedDisk disk;
  const auto recorded = [&](bool is_settled) {
    return Recorder::create_on(disk.mount(), 0, is_settled, [] {}).value();
  };
  ASSERT_TRUE(store::Journal::create(*disk.mount(), as_bytes("snapshot")));
  EXPECT_FALSE(store::Journal::resume(*recorded(false)));

  const uint64_t syncs = disk.syncs();
  const std::shared_ptr<Recorder> settled = recorded(true);
  store::Journal journal = store::Journal::resume(*settled).value();
  EXPECT_EQ(disk.syncs(), syncs);
  ASSERT_TRUE(journal.append(as_bytes("group")));
  const std::vector<Buffer> groups = store::read_journal(*settled).value().groups;
  EXPECT_EQ(as_text(flatten(groups).view()), "snapshotgroup");

  ASSERT_TRUE(settled->open("journal").value()->write(journal.bytes(), std::array{as_bytes("half a frame")}));
  EXPECT_FALSE(store::Journal::resume(*recorded(true)));
}

}  // namespace
}  // namespace relaymesh::group
