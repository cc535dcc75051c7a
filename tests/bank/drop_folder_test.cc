#include "bank/drop_folder.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/time.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "bank/poor_file_system.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"
#include "support/thread_shortage.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Key;
using ::testing::Pair;

class DropFolderTest : public ::testing::Test {
 protected:
  DropFolderTest() { EXPECT_TRUE(folder_.complete(now_)); }
  ~DropFolderTest() override { is_on_fuse = false; }

  void drop(const std::string& name, std::string_view text = "bytes") {
    std::ofstream(outbox_ / name, std::ios::app) << text;
  }

  void rename_in(const std::string& name) {
    drop(name + ".part");
    fs::rename(outbox_ / (name + ".part"), outbox_ / name);
  }

  /// Looks now, and again once whatever it saw has had time to settle.
  std::vector<std::string> taken(DropFolder& folder) {
    EXPECT_TRUE(folder.complete(now_));
    now_ += 2s;
    std::vector<std::string> names = folder.complete(now_).value();
    std::erase_if(names, [&](const std::string& name) { return !folder.take(name, scratch_.path() / name).value(); });
    return names;
  }

  /// Longer than a tick of any file system's clock that the tests run on.
  static void let_the_clock_tick() { std::this_thread::sleep_for(25ms); }

  ScratchFolder scratch_;
  fs::path outbox_ = scratch_.path() / "outbox";
  std::unique_ptr<RenameWatch> watch_ = RenameWatch::start().value();
  DropFolder folder_{*watch_, outbox_, {.settle = 2s}};
  DropFolder by_default_{*watch_, outbox_, {}};
  Instant now_;
};

TEST_F(DropFolderTest, TakesFilesInTheOrderOfTheirArrival) {
  std::ofstream(outbox_ / "written-first.part") << "bytes";
  for (const char* name : {"z", "a"}) {
    let_the_clock_tick();
    drop(name);
  }
  let_the_clock_tick();
  fs::rename(outbox_ / "written-first.part", outbox_ / "m");
  EXPECT_THAT(taken(folder_), ElementsAre("z", "a", "m"));
  EXPECT_TRUE(fs::is_empty(outbox_));
}

TEST_F(DropFolderTest, AMarkedFilePassesNoneThatWasRenamedInAsTheLookBegan) {
  before_next_statx = [this] {
    rename_in("z");
    for (const char* name : {"a", "a.ready"}) drop(name);
  };
  EXPECT_THAT(by_default_.complete(now_).value(), IsEmpty());
  EXPECT_THAT(taken(by_default_), ElementsAre("z", "a"));
}

TEST_F(DropFolderTest, NorOneWhoseMarkerGetsAChmodDuringABusyLook) {
  const auto unseeing_watch = RenameWatch::start().value();
  DropFolder restarted(*unseeing_watch, outbox_, {});
  for (const char* name : {"z", "z.ready", "a", "a.ready"}) {
    drop(name);
    let_the_clock_tick();
  }
  const auto look = [&](DropFolder& folder) {
    // The folder is stamped before the listing and after it.
    before_next_statx = [this] {
      before_next_statx = [this] {
        let_the_clock_tick();
        rename_in(".other");
        fs::permissions(outbox_ / "z.ready", fs::perms::owner_all);
      };
    };
    return folder.complete(now_).value();
  };
  EXPECT_THAT(look(by_default_), ElementsAre("z", "a"));
  EXPECT_THAT(look(restarted), IsEmpty());
  EXPECT_THAT(taken(restarted), ElementsAre("z", "a"));
}

TEST_F(DropFolderTest, ByDefaultAFileNeedsItsWritersWordAndSaysSo) {
  drop("dead", "half");
  for (const char* name : {"z", "a", "appended"}) rename_in(name);
  drop("appended", "half");
  EXPECT_THAT(taken(by_default_), ElementsAre("z", "a"));
  EXPECT_THAT(by_default_.waiting(now_), ElementsAre(Key("appended"), Pair("dead", HasSubstr("dead.ready"))));
  drop("dead.ready", "");
  EXPECT_THAT(taken(by_default_), ElementsAre("dead"));
}

TEST_F(DropFolderTest, NorIsTheRenameOfAnInterruptedRsyncWhichDatesItsPartIn1970) {
  drop("stale.ready", "");
  let_the_clock_tick();
  for (const char* name : {"pay", "stale"}) {
    drop(".draft", "half");
    const std::array<timeval, 2> times{timeval{0, 5}, timeval{0, 5}};
    ASSERT_EQ(::utimes((outbox_ / ".draft").c_str(), times.data()), 0);
    fs::rename(outbox_ / ".draft", outbox_ / name);
  }
  EXPECT_THAT(taken(by_default_), IsEmpty());
  EXPECT_THAT(taken(folder_), IsEmpty());
  EXPECT_THAT(by_default_.waiting(now_), ElementsAre(Pair("pay", HasSubstr("rsync")), Key("stale")));
  rename_in("stale");
  drop("pay.ready", "");
  EXPECT_THAT(taken(by_default_), ElementsAre("pay", "stale"));
}

/// These are the calls of an interrupted `rsync -P`.
TEST_F(DropFolderTest, NorOfOneThatKeepsNoTimes) {
  drop(".pay.Xq3b7Z", "half");
  fs::permissions(outbox_ / ".pay.Xq3b7Z", fs::perms::owner_read | fs::perms::owner_write);
  fs::rename(outbox_ / ".pay.Xq3b7Z", outbox_ / "pay");
  const std::vector<std::string> names = taken(by_default_);
  known_bug("half a file was taken", [&] { EXPECT_THAT(names, IsEmpty()) << "half a file was taken"; });
}

TEST_F(DropFolderTest, ARenameThatWentUnseenIsNoWord) {
  rename_in("early");
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {});
  EXPECT_THAT(taken(restarted), IsEmpty());
}

TEST_F(DropFolderTest, NoRenameGoesUnseenWhileTheFolderIsLookedAt) {
  constexpr size_t kRenames = 100'000;
  drop("0");
  std::atomic<bool> done = false;
  std::thread looker([&] {
    while (!done) EXPECT_TRUE(watch_->watch(outbox_));
  });
  const int folder = watch_->watch(outbox_).value();
  size_t seen = 0;
  for (size_t i = 0; i < kRenames; ++i) {
    fs::rename(outbox_ / std::to_string(i), outbox_ / std::to_string(i + 1));
    seen += watch_->renames(folder).count(std::to_string(i + 1));
  }
  done = true;
  looker.join();
  EXPECT_EQ(seen, kRenames);
}

TEST_F(DropFolderTest, AMarkerSaysNothingOfWhatIsWrittenAfterIt) {
  drop("daily.ready", "");
  let_the_clock_tick();
  drop("daily", "half");
  EXPECT_THAT(taken(by_default_), IsEmpty());
  EXPECT_THAT(by_default_.waiting(now_).at("daily"), HasSubstr("written after"));
}

TEST_F(DropFolderTest, NotEvenIfItsWriterThenDatesItBack) {
  drop("daily.ready", "");
  let_the_clock_tick();
  drop("daily", "half");
  fs::last_write_time(outbox_ / "daily", fs::file_time_type::clock::now() - 1h);
  EXPECT_THAT(taken(by_default_), IsEmpty());
  ASSERT_EQ(::utimes((outbox_ / "daily.ready").c_str(), nullptr), 0);
  EXPECT_THAT(taken(by_default_), ElementsAre("daily"));
}

TEST_F(DropFolderTest, NotEvenAfterAChmodOfTheWholeFolder) {
  drop("daily.ready", "");
  let_the_clock_tick();
  drop("daily", "half");
  let_the_clock_tick();
  for (const char* name : {"daily", "daily.ready"}) fs::permissions(outbox_ / name, fs::perms::owner_all);
  EXPECT_THAT(taken(by_default_), IsEmpty());
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {});
  EXPECT_THAT(taken(restarted), IsEmpty());
  EXPECT_THAT(restarted.waiting(now_).at("daily"), HasSubstr("written after"));

  ASSERT_EQ(::utimes((outbox_ / "daily.ready").c_str(), nullptr), 0);
  EXPECT_THAT(taken(restarted), ElementsAre("daily"));
}

TEST_F(DropFolderTest, NorAfterACopyOfItThatKeepsTheTimes) {
  const auto copy = [&](const std::string& name, std::chrono::hours age) {
    drop(name);
    fs::last_write_time(outbox_ / name, fs::file_time_type::clock::now() - age);
  };
  copy("half", 2h);
  copy("half.ready", 3h);
  copy("whole", 2h);
  copy("whole.ready", 1h);
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {});
  EXPECT_THAT(taken(restarted), ElementsAre("whole"));
  EXPECT_THAT(restarted.waiting(now_).at("half"), HasSubstr("written after"));
}

TEST_F(DropFolderTest, AnArchiveMayBringAMarkerBeforeItsFile) {
  const fs::file_time_type date = fs::file_time_type::clock::now() - 1h;
  const auto unpack = [&](const std::string& name, std::chrono::seconds later) {
    drop(name);
    fs::last_write_time(outbox_ / name, date + later);
    let_the_clock_tick();
  };
  for (const char* name : {"whole.ready", "rewritten.ready", "cut-short.ready"}) unpack(name, 0s);
  unpack("whole", 0s);
  unpack("rewritten", 1s);
  drop("cut-short", "half");
  EXPECT_THAT(taken(by_default_), ElementsAre("whole"));
}

/// `sftp put -p` after Ctrl-C, and `tar` on a full disk, give what they have written the whole file's date.
class CopyIsCutShort : public DropFolderTest {
 protected:
  void copy(const std::string& name, size_t bytes, time_t date = 1'000'000'000) {
    drop(name, std::string(bytes, 'x'));
    const std::array<timeval, 2> times{timeval{date, 0}, timeval{date, 0}};
    ASSERT_EQ(::utimes((outbox_ / name).c_str(), times.data()), 0);
  }

  void copy_with_markers_first_and_last() {
    for (const auto& [name, bytes] : {std::pair<std::string, size_t>{"by-sftp", 261'120}, {"by-tar", 0}}) {
      copy(name + ".ready", 0);
      let_the_clock_tick();
      copy(name, bytes);
    }
    copy("undated.ready", 0, 0);
    let_the_clock_tick();
    copy("undated", 4096, 0);
    copy("whole", 4096);
    copy("whole.ready", 0);
  }
};

TEST_F(CopyIsCutShort, AMarkerThatCameFirstDoesNotVouchForIt) {
  copy_with_markers_first_and_last();
  EXPECT_THAT(taken(by_default_), ElementsAre("whole"));
  EXPECT_THAT(by_default_.waiting(now_).at("by-sftp"), HasSubstr("written after"));
  ASSERT_EQ(::utimes((outbox_ / "by-tar.ready").c_str(), nullptr), 0);
  EXPECT_THAT(taken(by_default_), ElementsAre("by-tar"));
}

TEST_F(CopyIsCutShort, NorIfBothCameUnseen) {
  copy_with_markers_first_and_last();
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {});
  EXPECT_THAT(taken(restarted), ElementsAre("whole"));
}

TEST_F(CopyIsCutShort, NorIfTheFileWasBegunInItsMarkersTick) {
  for (const std::string name : {"a", "b", "c", "d"}) {
    copy(name + ".ready", 0);
    drop(name, "");
    let_the_clock_tick();
    copy(name, 261'120);
  }
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {});
  EXPECT_THAT(taken(restarted), IsEmpty());
}

TEST_F(CopyIsCutShort, ButOneThatCameLastDoesThoughTheFilesModeThenChanged) {
  // Some of them are born in the same tick as their markers.
  constexpr size_t kFiles = 20;
  for (size_t i = 0; i < kFiles; ++i) {
    copy(std::to_string(i), 4096);
    copy(std::to_string(i) + ".ready", 0);
  }
  let_the_clock_tick();
  for (size_t i = 0; i < kFiles; ++i) fs::permissions(outbox_ / std::to_string(i), fs::perms::owner_all);
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {});
  EXPECT_EQ(taken(restarted).size(), kFiles);
}

/// As `tar` does after a write error.
TEST_F(CopyIsCutShort, AndGoesOnToBringTheMarker) {
  copy("half", 4096);
  copy("half.ready", 0);
  const std::vector<std::string> names = taken(by_default_);
  known_bug("half a file was taken", [&] { EXPECT_THAT(names, IsEmpty()) << "half a file was taken"; });
}

/// As by `sftp -B 1000`.
TEST_F(CopyIsCutShort, NorIfItEndsWithinABlock) {
  copy("half.ready", 0);
  let_the_clock_tick();
  copy("half", 3000);
  const std::vector<std::string> names = taken(by_default_);
  known_bug("half a file was taken", [&] { EXPECT_THAT(names, IsEmpty()) << "half a file was taken"; });
}

TEST_F(CopyIsCutShort, AndSoForLargerFiles) {
  constexpr size_t kFiles = 20;
  for (size_t i = 0; i < kFiles; ++i) {
    copy(std::to_string(i), 102'400);
    copy(std::to_string(i) + ".ready", 0);
  }
  let_the_clock_tick();
  for (size_t i = 0; i < kFiles; ++i) fs::permissions(outbox_ / std::to_string(i), fs::perms::owner_all);
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {});
  const size_t sent = taken(restarted).size();
  known_bug(
      "whole files wait", [&] { EXPECT_EQ(sent, kFiles) << "whole files wait"; }, KnownBug::kByChance);
}

TEST_F(CopyIsCutShort, ButAWholeFileOfWholeBlocksIsNotTakenForOne) {
  copy("whole.ready", 0);
  let_the_clock_tick();
  copy("whole", 4096);
  const std::vector<std::string> names = taken(by_default_);
  known_bug("the file waits", [&] { EXPECT_THAT(names, ElementsAre("whole")) << "the file waits"; });
}

/// These are the calls of `tar`, for an archive that was made with `--mtime=@0`, and of an interrupted `rsync -aP`.
TEST_F(DropFolderTest, SoMayOneWithNoDatesThatIsSeenToBeUnpacked) {
  drop("dated.ready", "");
  for (const char* name : {"whole.ready", "half.ready", "cut-short.ready", "whole", ".half.Xq3b7Z", "dated"}) {
    let_the_clock_tick();
    drop(name);
    const std::array<timeval, 2> times{};
    ASSERT_EQ(::utimes((outbox_ / name).c_str(), times.data()), 0);
  }
  fs::rename(outbox_ / ".half.Xq3b7Z", outbox_ / "half");
  drop("cut-short", "half");
  EXPECT_THAT(taken(by_default_), ElementsAre("whole"));
}

TEST_F(DropFolderTest, OrOneThatIsUnpackedUnseen) {
  for (const char* name : {"whole.ready", "whole"}) {
    drop(name);
    const std::array<timeval, 2> times{};
    ASSERT_EQ(::utimes((outbox_ / name).c_str(), times.data()), 0);
    let_the_clock_tick();
  }
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {});
  const std::vector<std::string> names = taken(restarted);
  known_bug("the file waits", [&] { EXPECT_THAT(names, ElementsAre("whole")) << "the file waits"; });
}

TEST_F(DropFolderTest, OneWithNoDatesMustBringItAfter) {
  for (const char* name : {"stale.ready", "stale", "whole", "whole.ready"}) {
    drop(name);
    const std::array<timeval, 2> times{};
    ASSERT_EQ(::utimes((outbox_ / name).c_str(), times.data()), 0);
    let_the_clock_tick();
  }
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {});
  EXPECT_THAT(taken(restarted), ElementsAre("whole"));
}

TEST_F(DropFolderTest, AnOldMarkerThatIsMovedInAfterItsFileVouchesForIt) {
  drop("marker.tmp", "");
  let_the_clock_tick();
  drop("daily");
  fs::rename(outbox_ / "marker.tmp", outbox_ / "daily.ready");
  EXPECT_THAT(taken(by_default_), ElementsAre("daily"));
}

TEST_F(DropFolderTest, GoesOnWhenTheFolderIsTidiedAway) {
  fs::rename(outbox_, scratch_.path() / "old");
  EXPECT_THAT(taken(by_default_), IsEmpty());
  rename_in("a");
  EXPECT_THAT(taken(by_default_), ElementsAre("a"));
}

TEST_F(DropFolderTest, LeavesAFileThatIsOpenForWritingHoweverLongItIsQuiet) {
  std::ofstream writer(outbox_ / "slow");
  writer << "half" << std::flush;
  drop("whole");
  EXPECT_THAT(taken(folder_), ElementsAre("whole"));
  EXPECT_THAT(taken(folder_), IsEmpty());
  writer.close();
  EXPECT_THAT(taken(folder_), ElementsAre("slow"));
}

TEST_F(DropFolderTest, WaitsAgainAfterEachWrite) {
  for (int write = 0; write < 3; ++write) {
    drop("growing");
    now_ += 1h;
    EXPECT_THAT(folder_.complete(now_).value(), IsEmpty());
  }
  EXPECT_THAT(taken(folder_), ElementsAre("growing"));
}

TEST_F(DropFolderTest, EvenOneThatKeepsItsSizeAndDateButNotAfterAChmod) {
  drop("legacy");
  const fs::file_time_type date = fs::last_write_time(outbox_ / "legacy");
  for (const bool writes : {true, true, false}) {
    EXPECT_THAT(folder_.complete(now_).value(), IsEmpty());
    now_ += 1h;
    let_the_clock_tick();
    if (writes) {
      std::ofstream(outbox_ / "legacy") << "other";
      fs::last_write_time(outbox_ / "legacy", date);
    }
    fs::permissions(outbox_ / "legacy", fs::perms::owner_all);
  }
  EXPECT_THAT(folder_.complete(now_).value(), ElementsAre("legacy"));
}

TEST_F(DropFolderTest, AndOneFromTheFarSideOfASharedFileSystem) {
  is_on_fuse = true;
  drop("legacy");
  const fs::path far = scratch_.path() / "far";
  fs::create_hard_link(outbox_ / "legacy", far);
  const fs::file_time_type date = fs::last_write_time(far);
  for (int write = 0; write < 3; ++write) {
    let_the_clock_tick();
    std::ofstream(far) << "other";
    fs::last_write_time(far, date);
    now_ += 1h;
    EXPECT_THAT(folder_.complete(now_).value(), IsEmpty());
  }
  EXPECT_THAT(taken(folder_), ElementsAre("legacy"));
}

TEST_F(DropFolderTest, WhereAChmodStillHoldsBackNoFile) {
  is_on_fuse = true;
  drop("legacy");
  rename_in("renamed");
  ASSERT_THAT(folder_.complete(now_).value(), IsEmpty());
  let_the_clock_tick();
  fs::permissions(outbox_ / "legacy", fs::perms::owner_all);
  const std::vector<std::string> names = folder_.complete(now_ + 1h).value();
  known_bug("chmod passed for a write", [&] { EXPECT_EQ(names.size(), 2) << "chmod passed for a write"; });
}

TEST_F(DropFolderTest, LeavesAFileThatChangesBetweenTheLookAndTheMove) {
  drop("late");
  ASSERT_TRUE(folder_.complete(now_));
  ASSERT_THAT(folder_.complete(now_ + 1h).value(), ElementsAre("late"));
  drop("late", "more");
  EXPECT_FALSE(folder_.take("late", scratch_.path() / "late").value());
}

TEST_F(DropFolderTest, LeavesTemporaryNamesLinksAndFolders) {
  for (const char* name : {".hidden", "a.part", "A.TMP", "b.filepart", "c~", "~$sheet.xlsx", "orphan.ready"})
    drop(name);
  std::ofstream(scratch_.path() / "secret") << "bytes";
  fs::create_symlink(scratch_.path() / "secret", outbox_ / "link");
  fs::create_directory(outbox_ / "folder");
  EXPECT_THAT(taken(folder_), IsEmpty());
}

TEST_F(DropFolderTest, WaitsForAMarkerWhereTheKernelWillNotSayWhoWrites) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can make a file that belongs to another user";
  constexpr uid_t kNobody = 65534;
  drop("foreign");
  for (const fs::path& path : {scratch_.path(), outbox_, outbox_ / "foreign"}) fs::permissions(path, fs::perms::all);
  ASSERT_EQ(::seteuid(kNobody), 0);
  EXPECT_THAT(taken(folder_), IsEmpty());
  drop("foreign.ready", "");
  EXPECT_THAT(taken(folder_), ElementsAre("foreign"));
  ASSERT_EQ(::seteuid(0), 0);
}

TEST_F(DropFolderTest, AMarkerVouchesForOneFileOnly) {
  DropFolder strict(*watch_, outbox_, {.require_marker = true});
  drop("batch");
  EXPECT_THAT(taken(strict), IsEmpty());
  drop("batch.ready", "");
  EXPECT_THAT(taken(strict), ElementsAre("batch"));
  drop("batch");
  EXPECT_THAT(taken(strict), IsEmpty());
}

TEST_F(DropFolderTest, ANewModeOrLinkDoesNotChangeTheOrder) {
  for (const char* name : {"z", "m", "a"}) rename_in(name);
  let_the_clock_tick();
  fs::create_hard_link(outbox_ / "m", scratch_.path() / "link");
  let_the_clock_tick();
  fs::permissions(outbox_ / "z", fs::perms::owner_all);
  ASSERT_THAT(by_default_.complete(now_).value(), ElementsAre("z", "m", "a"));
  let_the_clock_tick();
  fs::permissions(outbox_ / "z", fs::perms::owner_read);
  EXPECT_TRUE(by_default_.take("z", scratch_.path() / "z").value()) << "the others would overtake it";
}

TEST_F(DropFolderTest, NorDoesItForMarkedFilesThatCameUnseen) {
  for (const char* name : {"z", "z.ready", "a", "a.ready"}) {
    drop(name);
    let_the_clock_tick();
  }
  fs::permissions(outbox_ / "z", fs::perms::owner_all);
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {});
  EXPECT_THAT(taken(restarted), ElementsAre("z", "a"));
}

TEST_F(DropFolderTest, NorDoesAChangeOfModeThatEndsWithTheFolder) {
  for (const char* name : {"z", "z.ready", "a", "a.ready"}) {
    drop(name);
    let_the_clock_tick();
  }
  for (int tick = 0; tick < 3; ++tick) let_the_clock_tick();
  for (const char* name : {"a", "a.ready", "z", "z.ready", "."}) {
    fs::permissions(outbox_ / name, fs::perms::group_write, fs::perm_options::add);
    let_the_clock_tick();
  }
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {});
  EXPECT_THAT(taken(restarted), ElementsAre("z", "a"));
}

TEST_F(DropFolderTest, NorOneThatFollowsACopyWhichSetTheFoldersDateBack) {
  for (const char* name : {"z", "z.ready", "a", "a.ready"}) {
    drop(name);
    let_the_clock_tick();
  }
  fs::last_write_time(outbox_, fs::file_time_type::clock::now() - 1h);
  for (const char* name : {"a", "a.ready", "z", "z.ready", "."}) {
    let_the_clock_tick();
    fs::permissions(outbox_ / name, fs::perms::group_write, fs::perm_options::add);
  }
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {});
  EXPECT_THAT(taken(restarted), ElementsAre("z", "a"));
}

TEST_F(DropFolderTest, AnOldFileThatCameUnseenWithItsOldMarkerOvertakesNone) {
  for (const char* name : {"../moved", "../moved.ready", "written", "written.ready"}) {
    drop(name);
    let_the_clock_tick();
  }
  for (const char* name : {"copied", "copied.ready"}) {
    drop(name);
    fs::last_write_time(outbox_ / name, fs::file_time_type::clock::now() - 1h);
  }
  let_the_clock_tick();
  for (const char* name : {"moved", "moved.ready"}) fs::rename(scratch_.path() / name, outbox_ / name);
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {});
  EXPECT_THAT(taken(restarted), ElementsAre("written", "copied", "moved"));
}

TEST_F(DropFolderTest, NotEvenIfACopyThenSetsTheFoldersDateBack) {
  for (const bool brings_a_file : {true, false}) {
    for (const char* name : {"../moved", "../moved.ready", "first", "first.ready"}) {
      drop(name);
      let_the_clock_tick();
    }
    const fs::file_time_type sources_date = fs::last_write_time(outbox_);
    for (const char* name : {"moved", "moved.ready"}) fs::rename(scratch_.path() / name, outbox_ / name);
    if (brings_a_file) drop("copied");
    fs::last_write_time(outbox_, sources_date);
    const auto later_watch = RenameWatch::start().value();
    const std::vector<std::string> names = DropFolder(*later_watch, outbox_, {}).complete(now_).value();
    ASSERT_EQ(names.size(), 2);
    const auto check = [&] { EXPECT_EQ(names.front(), "first") << "the move passed for a chmod"; };
    brings_a_file ? check() : known_bug("the move passed for a chmod", check);
    fs::remove_all(outbox_);
    fs::create_directory(outbox_);
  }
}

TEST_F(DropFolderTest, NorDoesItForUnmarkedFilesThatCameUnseen) {
  for (const char* name : {"z", "a"}) {
    drop(name);
    let_the_clock_tick();
  }
  fs::permissions(outbox_ / "z", fs::perms::owner_all);
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {.settle = 2s});
  const std::vector<std::string> names = taken(restarted);
  ASSERT_EQ(names.size(), 2);
  known_bug("chmod passed for a move", [&] { EXPECT_EQ(names.front(), "z") << "chmod passed for a move"; });
}

TEST_F(DropFolderTest, AnOldFileThatWasMovedInUnseenStaysLastThoughItsModeChanged) {
  drop("moved.part");
  let_the_clock_tick();
  drop("written");
  fs::rename(outbox_ / "moved.part", outbox_ / "moved");
  let_the_clock_tick();
  fs::permissions(outbox_ / "moved", fs::perms::owner_all);
  const auto later_watch = RenameWatch::start().value();
  DropFolder restarted(*later_watch, outbox_, {.settle = 2s});
  EXPECT_THAT(taken(restarted), ElementsAre("written", "moved"));
}

TEST_F(DropFolderTest, AFileThatKeepsATemporaryNameSaysWhyItWaits) {
  for (const char* name : {".keep", "X.TMP", "day.ready"}) drop(name);
  EXPECT_THAT(taken(folder_), IsEmpty());
  EXPECT_THAT(folder_.waiting(now_), IsEmpty());
  now_ += 1min;
  EXPECT_THAT(taken(folder_), IsEmpty());
  EXPECT_THAT(folder_.waiting(now_), ElementsAre(Pair("X.TMP", HasSubstr("another name")), Key("day.ready")));
}

TEST_F(DropFolderTest, AMarkerStaysUntilItsFileHasMoved) {
  drop("a");
  drop("a.ready", "");
  ASSERT_THAT(by_default_.complete(now_).value(), ElementsAre("a"));
  EXPECT_FALSE(by_default_.take("a", scratch_.path() / "missing/a"));
  EXPECT_THAT(taken(by_default_), ElementsAre("a"));
  EXPECT_TRUE(fs::is_empty(outbox_));
}

TEST_F(DropFolderTest, AMarkerThatComesAfterItsFileWasTakenIsRemoved) {
  rename_in("a");
  ASSERT_THAT(taken(by_default_), ElementsAre("a"));
  drop("a.ready", "");
  EXPECT_THAT(taken(by_default_), IsEmpty());
  EXPECT_TRUE(fs::is_empty(outbox_));
}

TEST_F(DropFolderTest, LeavesAFileThatIsReplacedBetweenTheLookAndTheMove) {
  rename_in("a");
  ASSERT_THAT(by_default_.complete(now_).value(), ElementsAre("a"));
  fs::remove(outbox_ / "a");
  drop("a", "half");
  EXPECT_FALSE(by_default_.take("a", scratch_.path() / "a").value());
  EXPECT_THAT(taken(by_default_), IsEmpty());
}

TEST_F(DropFolderTest, ALinkAndAnUnlinkAreARename) {
  drop("sftp.filepart");
  fs::create_hard_link(outbox_ / "sftp.filepart", outbox_ / "sftp");
  drop("in-place");
  drop("just-made", "");
  EXPECT_THAT(taken(by_default_), IsEmpty());
  fs::remove(outbox_ / "sftp.filepart");
  rename_in("later");
  EXPECT_THAT(taken(by_default_), ElementsAre("sftp", "later"));
}

TEST_F(DropFolderTest, EvenForAnEmptyFile) {
  drop("nil.filepart", "");
  fs::create_hard_link(outbox_ / "nil.filepart", outbox_ / "nil");
  fs::remove(outbox_ / "nil.filepart");
  EXPECT_THAT(taken(by_default_), ElementsAre("nil"));
}

TEST_F(DropFolderTest, ButNotForOneWhoseWriterClearsAwayAnOldDraft) {
  for (const char* name : {"open.part", "dead.part", "lock.part"}) drop(name);
  // As `flock` makes it.
  const Descriptor lock(::open((outbox_ / "lock").c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0666));
  const std::ofstream writer(outbox_ / "open");
  drop("dead", "");
  for (const char* name : {"open.part", "dead.part", "lock.part"}) fs::remove(outbox_ / name);
  EXPECT_THAT(taken(by_default_), IsEmpty());
}

/// A write by `io_submit` raises no event, so such a file shows only that it was made and then closed.
TEST_F(DropFolderTest, AFileThatWasOpenForWritingUnderItsOwnNameWasNotLinkedIn) {
  drop("aio.filepart");
  fs::create_hard_link(outbox_ / "aio.filepart", outbox_ / "aio");
  fs::remove(outbox_ / "aio.filepart");
  rename_in("renamed");
  for (const char* name : {"aio", "renamed"}) std::ofstream(outbox_ / name, std::ios::app).close();
  EXPECT_THAT(taken(by_default_), ElementsAre("renamed"));
}

TEST_F(DropFolderTest, NeverReplacesAFile) {
  std::ofstream(scratch_.path() / "a") << "earlier";
  rename_in("a");
  ASSERT_TRUE(by_default_.complete(now_));
  EXPECT_FALSE(by_default_.take("a", scratch_.path() / "a"));
  EXPECT_EQ(fs::file_size(scratch_.path() / "a"), 7);
}

TEST(RenameWatch, SaysSoWhenItCanHaveNoThread) {
  const testing::ThreadShortage shortage;
  const auto watch = RenameWatch::start();
  ASSERT_FALSE(watch);
  EXPECT_TRUE(watch.error().message.starts_with("cannot start a thread"));
}

}  // namespace
}  // namespace relaymesh::bank
