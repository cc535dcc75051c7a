#include "bank/folders/doubts.h"

#include <gmock/gmock.h>

#include "bank/btrfs.h"
#include "bank/client/volume.h"
#include "bank/fake_gateway.h"
#include "bank/flaky_share.h"
#include "bank/folder_contents.h"
#include "bank/folders/collector.h"
#include "bank/power_cuts.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class FilesInDoubt : public ::testing::Test {
 protected:
  /// Ends a run where it stands, as SIGKILL does.
  struct Kill {};
  enum class Moment : uint8_t { kBeforeItsLine, kAfterItsLine };

  FilesInDoubt() { gateway_.inbox = {{"a", "one"}, {"b", "two"}, {"c", "three"}}; }

  void use_hot_folders(Collected when) {
    when_ = when;
    inbox_ = InboxFolders::of_hot_folders(scratch_.path(), "peer");
  }

  /// With a new collector. Gives the error, if there is one.
  std::string run() {
    const Announce announce = [this](const fs::path& file, const std::function<Status()>& begin) -> Status {
      const bool is_last = file.filename() == "000000000002-b";
      if (is_last && kill_ == Moment::kBeforeItsLine) throw Kill();
      RM_TRY(begin());
      if (is_last && output_fails_) return fail("no room");
      announced_.push_back(file.filename().string().substr(13));
      if (is_last && kill_ == Moment::kAfterItsLine) throw Kill();
      return {};
    };
    const bool is_receive = when_ == Collected::kOnceSaved;
    Collector collector =
        Collector::open(client_, "peer", inbox_, when_, is_receive ? announce : Announce(), room_).value();
    while (true) {
      if (!is_receive) {
        EXPECT_THAT(collector.look(0).value().absent, IsEmpty());
      }
      const auto files = collector.collect(0s);
      if (!files) return files.error().message;
      if (files->empty()) return "";
    }
  }

  void kill_at_second_file(Moment moment) {
    kill_ = moment;
    EXPECT_THROW(run(), Kill);
    kill_.reset();
  }

  /// As a collector does that takes over from another.
  void start_with_doubts(uint64_t first, uint64_t last) const {
    ASSERT_TRUE(save_cursor(inbox_.cursor(), {.in_doubt = SeqSet(SeqSet::interval_type::closed(first, last))}));
  }

  /// The hot folders were moving the files into view, and the disk has them all as staged.
  void stage_again(bool keeps_them_in_view) const {
    for (const NumberedFile& file : list_numbered(inbox_.view).value_or(std::vector<NumberedFile>())) {
      fs::create_hard_link(file.path, inbox_.own / file.path.filename());
      if (!keeps_them_in_view) fs::remove(file.path);
    }
    mark_unshown(inbox_.cursor(), SeqSet(SeqSet::interval_type::closed(1, gateway_.inbox.size())));
  }
  void lose_power_during_moves() const { fs::rename(inbox_.own / "resting", inbox_.own / "moving-in-boot-earlier"); }

  void settle(uint64_t seq, Settlement settlement) const {
    ASSERT_TRUE(Doubts(inbox_).settle(SeqSet(seq), settlement));
  }
  [[nodiscard]] std::vector<std::string> in_doubt() const {
    return Doubts(inbox_).names_of(Doubts(inbox_).unsettled().value(), SIZE_MAX);
  }

  ScratchFolder scratch_;
  Collected when_ = Collected::kOnceSaved;
  InboxFolders inbox_ = InboxFolders::of_receive(scratch_.path() / "incoming", "peer");
  FakeGateway gateway_;
  Client client_ = gateway_.client();
  Room room_;
  std::optional<Moment> kill_;
  bool output_fails_ = false;
  std::vector<std::string> announced_;
};

TEST_F(FilesInDoubt, APathThatMayHaveBeenPrintedStopsEveryRunUntilItIsSettledAsDone) {
  kill_at_second_file(Moment::kAfterItsLine);
  for (int runs = 0; runs < 2; ++runs) EXPECT_THAT(run(), HasSubstr("may have had 000000000002-b already"));
  EXPECT_THAT(announced_, ElementsAre("a", "b"));
  EXPECT_FALSE(fs::exists(inbox_.view / "000000000003-c"));
  EXPECT_EQ(gateway_.collected, 1);
  settle(2, Settlement::kDone);
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "b", "c"));
  EXPECT_EQ(gateway_.collected, 3);
}

TEST_F(FilesInDoubt, ASettlementAsAgainPrintsThePathInItsPlaceAndAnswersNoLaterDoubt) {
  kill_at_second_file(Moment::kAfterItsLine);
  ASSERT_NE(run(), "");
  settle(2, Settlement::kAgain);
  kill_at_second_file(Moment::kAfterItsLine);
  ASSERT_NE(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "b", "b"));
  settle(2, Settlement::kAgain);
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "b", "b", "b", "c"));
}

TEST_F(FilesInDoubt, AKillDuringASettlementSavesNoSecondCopyInASharedFolder) {
  fs::create_directories(InboxFolders::of_receive(inbox_.view, "other").own);
  kill_at_second_file(Moment::kAfterItsLine);
  ASSERT_NE(run(), "");
  settle(2, Settlement::kAgain);
  const Cursor cursor = load_cursor(inbox_.cursor()).value().value_or(Cursor());
  ASSERT_FALSE(Doubts(inbox_).review(cursor, [](const Cursor&) -> Status { return fail("killed"); }));
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "b", "b", "c"));
}

TEST_F(FilesInDoubt, TwoSettlementsThatDisagreeSettleNothing) {
  kill_at_second_file(Moment::kAfterItsLine);
  ASSERT_NE(run(), "");
  settle(2, Settlement::kAgain);
  settle(2, Settlement::kDone);
  EXPECT_NE(run(), "");
  EXPECT_THAT(in_doubt(), ElementsAre("000000000002-b"));
}

TEST_F(FilesInDoubt, AFileThatLeavesTheFolderStaysInDoubtAndComesAgainIfTheStaffSaySo) {
  kill_at_second_file(Moment::kAfterItsLine);
  ASSERT_NE(run(), "");
  fs::remove(inbox_.view / "000000000002-b");
  EXPECT_THAT(run(), HasSubstr("may have had 000000000002-b already"));
  EXPECT_EQ(gateway_.collected, 1);
  settle(2, Settlement::kAgain);
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "b", "b", "c"));
  EXPECT_EQ(gateway_.collected, 3);
}

TEST_F(FilesInDoubt, AFileThatLeavesTheFolderBeforeItsLineIsInDoubt) {
  kill_at_second_file(Moment::kBeforeItsLine);
  fs::remove(inbox_.view / "000000000002-b");
  EXPECT_THAT(run(), HasSubstr("may have had 000000000002-b already"));
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(FilesInDoubt, AStagedFileThatACleanUpTakesBetweenTwoRunsIsNotCollected) {
  kill_at_second_file(Moment::kBeforeItsLine);
  fs::remove(inbox_.own / "000000000003-c");
  EXPECT_THAT(run(), HasSubstr("may have had 000000000003-c already"));
  EXPECT_EQ(gateway_.collected, 2);
  settle(3, Settlement::kAgain);
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "b", "c"));
}

TEST_F(FilesInDoubt, NorIsOneWhereRemovingCollects) {
  use_hot_folders(Collected::kOnceRemoved);
  ASSERT_EQ(run(), "");
  stage_again(false);
  fs::remove(inbox_.own / "000000000001-a");
  EXPECT_THAT(run(), HasSubstr("may have had 000000000001-a already"));
  EXPECT_THAT(contents_of(inbox_.view), IsEmpty());
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(FilesInDoubt, AGatewayThatAwaitsBatchesIsNotToldOfThoseThatAreOnlyStaged) {
  kill_at_second_file(Moment::kAfterItsLine);
  gateway_.awaited = 3;
  ASSERT_NE(run(), "");
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(FilesInDoubt, AFileInTheFolderIsNoRecordThatItsPathWasPrinted) {
  kill_at_second_file(Moment::kBeforeItsLine);
  fs::remove_all(inbox_.own);
  EXPECT_THAT(run(), HasSubstr("may have had 000000000001-a and 1 more"));
  EXPECT_EQ(gateway_.collected, 0);
  settle(1, Settlement::kDone);
  settle(2, Settlement::kAgain);
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "b", "c"));
}

TEST_F(FilesInDoubt, AStagedFileFromABackupIsNotShownUnderALaterCursor) {
  use_hot_folders(Collected::kOnceDone);
  ASSERT_EQ(run(), "");
  fs::copy(inbox_.view / "000000000002-b", inbox_.own);
  EXPECT_THAT(run(), HasSubstr("may have had 000000000002-b already"));
  EXPECT_THAT(contents_of(inbox_.view), ::testing::SizeIs(3));
}

TEST_F(FilesInDoubt, ABacklogInWhichTheLastReleaseStoppedGoesOnWithNoDoubt) {
  fs::create_directories(inbox_.own);
  std::ofstream(inbox_.cursor()) << R"({"version":1,"seq":3,"chain":"first3","in_doubt":[],"others_through":0})";
  std::ofstream(inbox_.view / "000000000001-a") << "one";
  std::ofstream(inbox_.view / "000000000002-b") << "two";
  std::ofstream(inbox_.own / "000000000002^b").flush();
  std::ofstream(inbox_.own / "000000000003-c") << "three";
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("b", "c"));
  EXPECT_EQ(gateway_.collected, 3);
}

TEST_F(FilesInDoubt, AMoveThatFailsAfterItHasHadItsEffectLosesAndDoublesNothing) {
  const FlakyShare share({.fails_move_to = inbox_.view / "000000000002-b"});
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "b", "c"));
}

TEST_F(FilesInDoubt, AFileWhoseWriteWasLostIsNotShown) {
  {
    const FlakyShare share({.loses_write_of = "000000000002_"});
    EXPECT_THAT(run(), HasSubstr("cannot write"));
  }
  EXPECT_LT(gateway_.collected, 2);
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "b", "c"));
  EXPECT_EQ(fs::file_size(inbox_.view / "000000000002-b"), 3);
}

TEST_F(FilesInDoubt, AKillBeforeALineLeavesNoDoubt) {
  kill_at_second_file(Moment::kBeforeItsLine);
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "b", "c"));
}

TEST_F(FilesInDoubt, AKillAmongPathsThatShareASyncLeavesOnlyOneInDoubt) {
  room_ = [] { return SIZE_MAX; };
  kill_at_second_file(Moment::kAfterItsLine);
  ASSERT_TRUE(fs::exists(inbox_.view / "000000000003-c"));
  for (int boot = 0; boot < 2; ++boot) {
    ASSERT_NE(run(), "");
    EXPECT_THAT(in_doubt(), ElementsAre("000000000002-b"));
    EXPECT_THAT(announced_, ElementsAre("a", "b"));
    EXPECT_EQ(gateway_.collected, 1);
    reboot(scratch_.path());
  }
  settle(2, Settlement::kAgain);
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "b", "b", "c"));
  EXPECT_EQ(gateway_.collected, 3);
}

TEST_F(FilesInDoubt, AKillOfAnEarlierReleaseLeavesOnlyOneInDoubt) {
  room_ = [] { return SIZE_MAX; };
  kill_at_second_file(Moment::kAfterItsLine);
  // The note of 0.7.0 names the boot, and not the mounting.
  const std::string note = "moving-in-boot-" + mounting_of(inbox_.own);
  fs::rename(inbox_.own / note, inbox_.own / note.substr(0, note.rfind('-')));
  ASSERT_NE(run(), "");
  known_bug("more are in doubt", [&] { EXPECT_EQ(in_doubt().size(), 1) << "more are in doubt"; });
}

TEST_F(FilesInDoubt, APowerLossBeforeALineLeavesItInDoubt) {
  kill_at_second_file(Moment::kBeforeItsLine);
  reboot(scratch_.path());
  EXPECT_NE(run(), "");
  EXPECT_THAT(in_doubt(), ElementsAre("000000000002-b"));
}

TEST_F(FilesInDoubt, AFailedOutputAndARebootLeaveNoDoubt) {
  const Btrfs btrfs;
  output_fails_ = true;
  ASSERT_EQ(run(), "no room");
  output_fails_ = false;
  reboot(scratch_.path());
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "b", "c"));
}

TEST_F(FilesInDoubt, ADoubtOutlivesTheCursor) {
  kill_at_second_file(Moment::kAfterItsLine);
  ASSERT_NE(run(), "");
  fs::remove(inbox_.cursor());
  EXPECT_THAT(run(), HasSubstr("may have had 000000000002-b already"));
  settle(2, Settlement::kDone);
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "b", "c"));
}

TEST_F(FilesInDoubt, ACleanUpDuringTheWaitLosesNoFileAndKeepsTheOrder) {
  start_with_doubts(1, 2);
  ASSERT_NE(run(), "");
  for (const char* name : {"000000000001-a", "000000000003-c"}) fs::remove(inbox_.own / name);
  for (const uint64_t seq : {1, 2}) settle(seq, Settlement::kAgain);
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "b", "c"));
}

TEST_F(FilesInDoubt, ABatchThatIsSettledDoesNotPassAnEarlierOneInDoubt) {
  start_with_doubts(2, 3);
  EXPECT_THAT(run(), HasSubstr("000000000002-b and 1 more, through batch 3"));
  settle(3, Settlement::kAgain);
  EXPECT_NE(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a"));
  settle(2, Settlement::kDone);
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("a", "c"));
  EXPECT_EQ(gateway_.collected, 3);
}

TEST_F(FilesInDoubt, OneSettlementCoversMoreBatchesThanAreFetchedAtOnce) {
  gateway_.inbox.assign(1002, {"pay", "1"});
  gateway_.inbox.push_back({"new", "2"});
  start_with_doubts(1, 1002);
  ASSERT_NE(run(), "");
  ASSERT_TRUE(Doubts(inbox_).settle(Doubts(inbox_).unsettled().value(), Settlement::kDone));
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("new"));
  EXPECT_EQ(gateway_.collected, 1003);
}

TEST_F(FilesInDoubt, OnBtrfsAHalfStoredMoveDoublesNoFileThatTheImporterTakesFirst) {
  const Btrfs btrfs;
  use_hot_folders(Collected::kOnceRemoved);
  ASSERT_EQ(run(), "");
  stage_again(true);
  lose_power_during_moves();
  fs::rename(inbox_.view / "000000000001-a", scratch_.path() / "imported");
  for (const char* name : {"000000000002-b", "000000000003-c"}) fs::remove(inbox_.view / name);
  gateway_.inbox.push_back({"d", "four"});
  for (int boot = 0; boot < 2; ++boot) {
    EXPECT_THAT(run(), HasSubstr("000000000001-a and 2 more"));
    reboot(scratch_.path());
  }
  EXPECT_THAT(contents_of(inbox_.view), IsEmpty());
  EXPECT_EQ(gateway_.collected, 0);
  for (const uint64_t seq : {1, 2}) settle(seq, Settlement::kDone);
  settle(3, Settlement::kAgain);
  ASSERT_EQ(run(), "");
  EXPECT_EQ(contents_of(inbox_.view), (Contents{{"000000000003-c", "three"}, {"000000000004-d", "four"}}));
  EXPECT_EQ(gateway_.collected, 2);
}

TEST_F(FilesInDoubt, OnBtrfsTheLogIsEmptiedBeforeAFileComesIntoTheInbox) {
  const Btrfs btrfs;
  use_hot_folders(Collected::kOnceDone);
  PowerCuts cuts(scratch_.path(), [this]() -> uint64_t {
    EXPECT_TRUE(Btrfs::has_committed() || names_in(inbox_.view).empty());
    return 0;
  });
  ASSERT_EQ(run(), "");
  EXPECT_EQ(contents_of(inbox_.view).size(), 3);
}

TEST_F(FilesInDoubt, OnBtrfsAFileThatStillHasBothNamesIsNotInDoubt) {
  const Btrfs btrfs;
  use_hot_folders(Collected::kOnceDone);
  ASSERT_EQ(run(), "");
  const Contents all = contents_of(inbox_.view);
  stage_again(true);
  lose_power_during_moves();
  ASSERT_EQ(run(), "");
  EXPECT_EQ(contents_of(inbox_.view), all);
}

TEST_F(FilesInDoubt, OnBtrfsARebootBetweenGroupsHoldsNoFileEvenAfterABackupByHardLinks) {
  const Btrfs btrfs;
  use_hot_folders(Collected::kOnceDone);
  ASSERT_EQ(run(), "");
  const Contents all = contents_of(inbox_.view);
  const ScratchFolder backup;
  for (const bool is_backed_up : {false, true}) {
    stage_again(false);
    reboot(scratch_.path());
    if (is_backed_up)
      fs::copy(scratch_.path(), backup.path(), fs::copy_options::recursive | fs::copy_options::create_hard_links);
    ASSERT_EQ(run(), "");
    EXPECT_EQ(contents_of(inbox_.view), all);
  }
}

TEST_F(FilesInDoubt, AFileThatTheLastReleaseHeldIsInDoubt) {
  use_hot_folders(Collected::kOnceDone);
  ASSERT_EQ(run(), "");
  stage_again(false);
  ASSERT_TRUE(open_to_write(inbox_.own / "000000000001#held"));
  EXPECT_NE(run(), "");
  EXPECT_THAT(in_doubt(), ElementsAre("000000000001-a"));
  settle(1, Settlement::kAgain);
  ASSERT_EQ(run(), "");
  EXPECT_EQ(contents_of(inbox_.view).size(), 3);
}

}  // namespace
}  // namespace relaymesh::bank
