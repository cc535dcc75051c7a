#include "bank/folders/drop_folder.h"

#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "bank/folder_contents.h"
#include "bank/poor_file_system.h"
#include "support/scratch_folder.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Key;
using ::testing::Pair;
using enum SendRule::Kind;

class DropFolderTest : public ::testing::Test {
 protected:
  DropFolderTest() { fs::create_directory(outbox_); }

  DropFolder with(SendRule rule) {
    return {outbox_, {[rule](const std::string&) { return rule; }}};
  }
  void write(const std::string& name, std::string_view text = "bytes") { std::ofstream(outbox_ / name) << text; }
  void vouch(const std::string& name, std::string_view text = "bytes") { write_checksum(outbox_ / name, text); }
  void drop(const std::string& name) {
    write(name);
    vouch(name);
  }

  Result<bool> take(DropFolder& folder, const std::string& name) {
    const fs::path to = scratch_.path() / std::to_string(++moves_);
    return folder.take(name, to, to.string() + ".sum");
  }
  /// Looks now, and again once whatever it saw has had time to settle.
  std::vector<std::string> taken(DropFolder& folder) {
    EXPECT_TRUE(folder.ready(now_));
    now_ += 2s;
    std::vector<std::string> names = folder.ready(now_).value();
    std::erase_if(names, [&](const std::string& name) { return !take(folder, name).value(); });
    return names;
  }

  /// Gives the file system's new time.
  int64_t await_tick() {
    const auto read_clock = [this] {
      std::ofstream(scratch_.path() / "clock") << "tick";
      return stamp_of(scratch_.path() / "clock").value_or(FileStamp()).changed_ns;
    };
    // A file that has been looked at may get a finer time than others.
    for (const int64_t began = read_clock(); read_clock() < began + 20'000'000;) std::this_thread::sleep_for(1ms);
    return read_clock();
  }

  ScratchFolder scratch_;
  fs::path outbox_ = scratch_.path() / "outbox";
  DropFolder by_default_{outbox_, {}};
  DropFolder by_marker_ = with({kMarker});
  DropFolder by_settling_ = with({kSettle, 2s});
  Instant now_;
  size_t moves_ = 0;
};

TEST_F(DropFolderTest, AFileWaitsForAChecksumThatMatchesAndSaysSo) {
  write("renamed.part");
  fs::rename(outbox_ / "renamed.part", outbox_ / "renamed");
  write("marked");
  write("marked.ready", "");
  vouch("cut");
  write("cut", "byt");
  drop("whole");
  EXPECT_THAT(taken(by_default_), ElementsAre("whole"));
  EXPECT_THAT(by_default_.waiting(), ElementsAre(Pair("cut", HasSubstr("does not match cut.sha256")),
                                                 Pair("marked", HasSubstr("marked.sha256")), Key("renamed")));
  write("cut");
  vouch("marked");
  vouch("renamed");
  fs::rename(outbox_ / "renamed.sha256", outbox_ / "renamed.SHA256");
  EXPECT_THAT(taken(by_default_), ElementsAre("cut", "marked", "renamed"));
  EXPECT_TRUE(fs::is_empty(outbox_));
}

TEST_F(DropFolderTest, NoCutCopyIsTakenWhateverItsLengthDateAndOrderOrTheRule) {
  const std::string whole(8192, 'x');
  size_t count = 0;
  for (const size_t bytes : {0, 3000, 4096, 8191}) {
    for (const std::chrono::hours age : {0h, 1h, 24h * 365 * 50}) {
      for (const bool checksum_is_first : {false, true}) {
        const std::string name = std::to_string(++count);
        if (checksum_is_first) vouch(name, whole);
        write(name, whole.substr(0, bytes));
        fs::last_write_time(outbox_ / name, fs::file_time_type::clock::now() - age);
        if (!checksum_is_first) vouch(name, whole);
        write(name + ".ready", "");
      }
    }
  }
  for (DropFolder* folder : {&by_default_, &by_marker_, &by_settling_}) {
    EXPECT_THAT(taken(*folder), IsEmpty());
    EXPECT_EQ(folder->waiting().size(), count);
  }
  for (size_t name = 1; name <= count; ++name) write(std::to_string(name), whole);
  EXPECT_EQ(taken(by_default_).size(), count);
}

TEST_F(DropFolderTest, ACutCopyThatIsSetAsideUnderAnotherNameIsNotTaken) {
  vouch("pay");
  write("pay", "byt");
  fs::rename(outbox_ / "pay", outbox_ / "pay.DO_NOT_SEND");
  EXPECT_THAT(taken(by_default_), IsEmpty());
}

TEST_F(DropFolderTest, AChecksumOrMarkerVouchesForOneFileOnly) {
  for (DropFolder* folder : {&by_default_, &by_marker_}) {
    write("nil", "");
    folder == &by_default_ ? vouch("nil", "") : write("nil.ready", "");
    EXPECT_THAT(taken(*folder), ElementsAre("nil"));
    write("nil", "");
    EXPECT_THAT(taken(*folder), IsEmpty());
  }
}

TEST_F(DropFolderTest, NoRuleTakesChecksumsTemporaryNamesLinksOrFolders) {
  for (const std::string name : {".hidden", "a.part", "A.TMP", "b.filepart", "c~", "~$d.xlsx", "e.ready", "f.sha256"}) {
    drop(name);
    write(name + ".ready", "");
  }
  std::ofstream(scratch_.path() / "secret") << "bytes";
  fs::create_symlink(scratch_.path() / "secret", outbox_ / "link");
  vouch("link");
  fs::create_directory(outbox_ / "folder");
  write("odd");
  fs::create_directory(outbox_ / "odd.sha256");
  for (DropFolder* folder : {&by_default_, &by_marker_, &by_settling_}) EXPECT_THAT(taken(*folder), IsEmpty());
}

TEST_F(DropFolderTest, AFileThatKeepsSuchANameSaysWhyItWaits) {
  for (const char* name : {".keep", "X.TMP", "day.sha256"}) write(name);
  EXPECT_THAT(taken(by_default_), IsEmpty());
  EXPECT_THAT(by_default_.waiting(), IsEmpty());
  now_ += 1min;
  EXPECT_THAT(taken(by_default_), IsEmpty());
  EXPECT_THAT(by_default_.waiting(), ElementsAre(Pair("X.TMP", HasSubstr("Rename")), Key("day.sha256")));
}

TEST_F(DropFolderTest, FilesThatAreReadyTogetherGoByNameWhateverTheirDatesAndModes) {
  for (DropFolder* folder : {&by_default_, &by_marker_, &by_settling_}) {
    for (const std::string name : {"z", "a", "m"}) {
      folder == &by_default_ ? drop(name) : write(name);
      write(name + ".ready", "");
      await_tick();
    }
    fs::permissions(outbox_ / "a", fs::perms::owner_all);
    fs::last_write_time(outbox_, fs::file_time_type::clock::now() - 1h);
    EXPECT_THAT(taken(*folder), ElementsAre("a", "m", "z"));
  }
}

TEST_F(DropFolderTest, FilesFromBeforeAnUpgradeGoFirstAndInTheOrderThatTheyCame) {
  for (const char* name : {"z", "m"}) {
    drop(name);
    await_tick();
  }
  DropFolder upgraded(outbox_, {.upgraded_ns = await_tick()});
  await_tick();
  for (const char* name : {"b", "a"}) drop(name);
  EXPECT_THAT(taken(upgraded), ElementsAre("z", "m", "a", "b"));
}

TEST_F(DropFolderTest, EachWritersRisingNamesKeepTheirOrderThoughTheyComeDuringTheLooks) {
  constexpr size_t kFiles = 1000;
  const auto write_all = [this](char writer) {
    for (size_t i = 0; i < kFiles; ++i) drop(fmt::format("{}{:04}", writer, i));
  };
  const std::jthread one(write_all, 'a');
  const std::jthread other(write_all, 'b');
  for (std::map<char, size_t> next; moves_ < 2 * kFiles;) {
    const std::vector<std::string> names = by_default_.ready(now_).value();
    for (const std::string& name : names) {
      ASSERT_EQ(name, fmt::format("{}{:04}", name[0], next[name[0]]++));
      ASSERT_TRUE(take(by_default_, name).value());
    }
  }
}

TEST_F(DropFolderTest, LeavesAFileThatChangesBetweenTheLookAndTheMove) {
  drop("a");
  ASSERT_THAT(by_default_.ready(now_).value(), ElementsAre("a"));
  write("a", "byt");
  EXPECT_FALSE(take(by_default_, "a"));
  EXPECT_THAT(taken(by_default_), IsEmpty());
}

TEST_F(DropFolderTest, NeverReplacesAFileAndPutsItsChecksumBack) {
  std::ofstream(scratch_.path() / "1") << "earlier";
  drop("a");
  ASSERT_TRUE(by_default_.ready(now_));
  EXPECT_FALSE(take(by_default_, "a"));
  EXPECT_EQ(fs::file_size(scratch_.path() / "1"), 7);
  EXPECT_THAT(taken(by_default_), ElementsAre("a"));
}

TEST_F(DropFolderTest, GoesOnWhenTheFolderIsTidiedAwayAndWakesForANewName) {
  fs::remove(outbox_);
  EXPECT_THAT(taken(by_default_), IsEmpty());
  drop("a");
  const auto began = std::chrono::steady_clock::now();
  DropFolder::await_change(2min);
  EXPECT_LT(std::chrono::steady_clock::now() - began, 2min);
  EXPECT_THAT(taken(by_default_), ElementsAre("a"));
}

TEST_F(DropFolderTest, AMarkerSaysNothingOfWhatIsWrittenAfterIt) {
  write("daily.ready", "");
  await_tick();
  write("daily");
  EXPECT_THAT(taken(by_marker_), IsEmpty());
  EXPECT_THAT(by_marker_.waiting().at("daily"), HasSubstr("daily.ready"));
  write("daily.ready");
  EXPECT_THAT(taken(by_marker_), ElementsAre("daily"));
}

TEST_F(DropFolderTest, AStaleMarkerDoesNotCountAfterAChmodButACopyWithAnOldDateDoes) {
  for (const char* name : {"daily.ready", "daily"}) {
    write(name);
    await_tick();
  }
  fs::permissions(outbox_ / "daily.ready", fs::perms::all);
  EXPECT_THAT(taken(by_marker_), IsEmpty());
  fs::remove(outbox_ / "daily.ready");
  write("daily.ready");
  fs::last_write_time(outbox_ / "daily.ready", fs::file_time_type::clock::now() - 1h);
  EXPECT_THAT(taken(by_marker_), ElementsAre("daily"));
}

TEST_F(DropFolderTest, AStaleMarkerThatIsDatedAheadDoesNotCountUntilItIsTouched) {
  write("daily.ready");
  fs::last_write_time(outbox_ / "daily.ready", fs::file_time_type::clock::now() + 1h);
  await_tick();
  write("daily");
  await_tick();
  fs::permissions(outbox_ / "daily.ready", fs::perms::all);
  EXPECT_THAT(taken(by_marker_), IsEmpty());
  // As a `touch` from a machine whose clock is fast.
  fs::last_write_time(outbox_ / "daily.ready", fs::file_time_type::clock::now() + 1h);
  EXPECT_THAT(taken(by_marker_), ElementsAre("daily"));
}

TEST_F(DropFolderTest, AStaleMarkerThatWasDatedAheadDoesNotCountOnceThatDateHasPassed) {
  write("daily.ready");
  await_tick();
  write("daily");
  await_tick();
  fs::last_write_time(outbox_ / "daily.ready", fs::last_write_time(outbox_ / "daily") + 1ms);
  EXPECT_THAT(taken(by_marker_), IsEmpty());
}

TEST_F(DropFolderTest, AMarkerThatWasSeenToBeStaleStaysSoWhereNoBirthTimeIsKept) {
  const PoorFileSystem poor;
  write("daily.ready");
  fs::last_write_time(outbox_ / "daily.ready", fs::file_time_type::clock::now() + 1h);
  await_tick();
  write("daily");
  EXPECT_THAT(taken(by_marker_), IsEmpty());
  fs::permissions(outbox_ / "daily.ready", fs::perms::all);
  EXPECT_THAT(taken(by_marker_), IsEmpty());
}

TEST_F(DropFolderTest, ANewMarkerFromAFastClockCountsAndSoDoesAnOldOneThatWasTouchedUnseen) {
  write("touched.ready");
  await_tick();
  for (const char* name : {"fast", "fast.ready", "touched", "touched.ready"}) write(name);
  fs::last_write_time(outbox_ / "fast.ready", fs::file_time_type::clock::now() + 1h);
  await_tick();
  fs::permissions(outbox_ / "fast.ready", fs::perms::all);
  EXPECT_THAT(taken(by_marker_), ElementsAre("fast", "touched"));
}

TEST_F(DropFolderTest, AMarkerThatIsDatedAheadSaysNothingOfARewriteThatNoLookSaw) {
  write("daily");
  write("daily.ready");
  fs::last_write_time(outbox_ / "daily.ready", fs::file_time_type::clock::now() + 1h);
  await_tick();
  write("daily", "half");
  await_tick();
  fs::permissions(outbox_ / "daily.ready", fs::perms::all);
  EXPECT_THAT(taken(by_marker_), IsEmpty()) << "half a file went";
  EXPECT_THAT(taken(by_marker_), IsEmpty());
  // As a `touch` from a machine whose clock is fast.
  fs::last_write_time(outbox_ / "daily.ready", fs::file_time_type::clock::now() + 1h);
  EXPECT_THAT(taken(by_marker_), ElementsAre("daily"));
}

TEST_F(DropFolderTest, AFileAndMarkerThatAreMovedInWithAFastClocksDatesWaitForATouch) {
  for (const char* name : {"daily.tmp", "daily.ready.tmp"}) {
    write(name);
    fs::last_write_time(outbox_ / name, fs::file_time_type::clock::now() + 1h);
  }
  await_tick();
  for (const std::string name : {"daily", "daily.ready"}) fs::rename(outbox_ / (name + ".tmp"), outbox_ / name);
  EXPECT_THAT(taken(by_marker_), IsEmpty());
  EXPECT_THAT(by_marker_.waiting().at("daily"), HasSubstr("touch that"));
  fs::last_write_time(outbox_ / "daily.ready", fs::file_time_type::clock::now() + 1h);
  EXPECT_THAT(taken(by_marker_), ElementsAre("daily"));
}

TEST_F(DropFolderTest, AnEarlyMarkerThatIsTouchedAndRenamedIntoPlaceCountsIfALookSawNoneBefore) {
  for (const bool keeps_births : {true, false}) {
    std::optional<PoorFileSystem> poor;
    if (!keeps_births) poor.emplace();
    EXPECT_THAT(taken(by_marker_), IsEmpty());
    write("daily", "half");
    write("marker.tmp");
    await_tick();
    write("daily", "whole");
    write("marker.tmp");
    await_tick();
    fs::rename(outbox_ / "marker.tmp", outbox_ / "daily.ready");
    EXPECT_THAT(taken(by_marker_), ElementsAre("daily"));
  }
}

TEST_F(DropFolderTest, NoUnseenRewriteGoesThoughItIsDatedAheadToo) {
  const auto ahead = fs::file_time_type::clock::now() + 1h;
  for (const char* name : {"daily", "daily.ready"}) write(name);
  fs::last_write_time(outbox_ / "daily.ready", ahead);
  await_tick();
  write("daily", "half");
  fs::last_write_time(outbox_ / "daily", ahead);
  await_tick();
  fs::permissions(outbox_ / "daily.ready", fs::perms::all);
  EXPECT_THAT(taken(by_marker_), IsEmpty());
}

TEST_F(DropFolderTest, NoUnseenRewriteGoesOnceItsMarkersDateHasPassed) {
  for (const char* name : {"daily", "daily.ready"}) write(name);
  await_tick();
  write("daily", "half");
  await_tick();
  // These are the times that a `chmod` leaves then.
  fs::last_write_time(outbox_ / "daily.ready", fs::last_write_time(outbox_ / "daily") + 1ms);
  EXPECT_THAT(taken(by_marker_), IsEmpty());
}

TEST_F(DropFolderTest, ACopyOfTheFolderWithItsDatesRenewsNoStaleMarker) {
  const auto now = fs::file_time_type::clock::now();
  for (const auto& [name, age] : {std::pair("half", 2h), {"half.ready", 3h}, {"whole", 2h}, {"whole.ready", 1h}}) {
    write(name);
    fs::last_write_time(outbox_ / name, now - age);
  }
  EXPECT_THAT(taken(by_marker_), ElementsAre("whole"));
}

TEST_F(DropFolderTest, ALargeFileThatGrowsIsNotReadUntilItIsClosedOrHasRested) {
  const std::string bytes(2'000'000, 'x');
  for (const bool closes : {true, false}) {
    vouch("large", bytes);
    std::ofstream writer(outbox_ / "large");
    writer << bytes << std::flush;
    EXPECT_THAT(by_default_.ready(now_).value(), IsEmpty());
    closes ? writer.close() : void(now_ += 2ms);
    ASSERT_THAT(by_default_.ready(now_).value(), ElementsAre("large"));
    ASSERT_TRUE(take(by_default_, "large").value());
  }
}

TEST_F(DropFolderTest, NoUnseenRewriteGoesWhereNoBirthIsKept) {
  const PoorFileSystem poor;
  write("daily");
  write("daily.ready");
  fs::last_write_time(outbox_ / "daily.ready", fs::file_time_type::clock::now() + 1h);
  await_tick();
  write("daily", "half");
  await_tick();
  fs::permissions(outbox_ / "daily.ready", fs::perms::all);
  EXPECT_THAT(taken(by_marker_), IsEmpty());
}

TEST_F(DropFolderTest, NoFileSettlesWhileItIsOpenForWriting) {
  std::ofstream writer(outbox_ / "slow");
  writer << "half" << std::flush;
  write("whole");
  EXPECT_THAT(taken(by_settling_), ElementsAre("whole"));
  EXPECT_THAT(taken(by_settling_), IsEmpty());
  writer.close();
  EXPECT_THAT(taken(by_settling_), ElementsAre("slow"));
}

TEST_F(DropFolderTest, AFileSettlesAfreshAfterAWriteThatKeepsItsSizeAndDateButNotAfterAChmod) {
  const fs::file_time_type date = fs::file_time_type::clock::now();
  for (const char* text : {"1", "12", "34", "56"}) {
    await_tick();
    write("legacy", text);
    fs::last_write_time(outbox_ / "legacy", date);
    now_ += 1h;
    EXPECT_THAT(by_settling_.ready(now_).value(), IsEmpty());
  }
  await_tick();
  fs::permissions(outbox_ / "legacy", fs::perms::owner_all);
  EXPECT_THAT(by_settling_.ready(now_ + 2s).value(), ElementsAre("legacy"));
}

TEST_F(DropFolderTest, AWriteThatIsSeenLateInASlowLookHasItsWholeTimeToSettle) {
  for (const char* name : {"archive", "pay"}) write(name);
  vouch("archive", "others");
  Duration hashing = 3s;
  DropFolder folder(outbox_, {[&](const std::string& name) {
                      if (name == "archive") now_ += std::exchange(hashing, 0s);
                      return SendRule{kSettle, 2s};
                    }});
  const auto clock = [this] { return now_; };
  EXPECT_THAT(folder.ready(clock).value(), IsEmpty());
  now_ += 1s;
  EXPECT_THAT(folder.ready(clock).value(), IsEmpty());
  now_ += 1s;
  EXPECT_THAT(folder.ready(clock).value(), ElementsAre("pay"));
}

TEST_F(DropFolderTest, AFileThatCannotBeCheckedKeepsItsPlaceForOneLookAndThenHoldsBackNoOther) {
  const std::string too_long(250, 'a');
  for (const std::string& name : {too_long, std::string("pay"), std::string("pay.ready")}) write(name);
  EXPECT_FALSE(by_marker_.ready(now_));
  ASSERT_TRUE(by_marker_.ready(now_));
  EXPECT_THAT(taken(by_marker_), ElementsAre("pay"));
  EXPECT_THAT(by_marker_.waiting(), ElementsAre(Pair(too_long, HasSubstr("too long"))));
}

TEST_F(DropFolderTest, AJobThatKeepsSettingModesHoldsBackNothing) {
  const std::string bytes(size_t{16} << 20, 'x');
  write("large", bytes);
  vouch("large", bytes);
  const std::jthread job([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) fs::permissions(outbox_ / "large", fs::perms::owner_all);
  });
  const auto names = by_default_.ready(now_);
  ASSERT_TRUE(names) << names.error().message;
  EXPECT_THAT(*names, ElementsAre("large"));
}

}  // namespace
}  // namespace relaymesh::bank
