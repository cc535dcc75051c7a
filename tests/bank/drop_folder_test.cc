#include "bank/drop_folder.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "support/scratch_folder.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class DropFolderTest : public ::testing::Test {
 protected:
  DropFolderTest() { fs::create_directory(outbox_); }

  void drop(const std::string& name, std::string_view text = "bytes") {
    std::ofstream(outbox_ / name, std::ios::app) << text;
  }

  /// Looks now, and again once whatever it saw has had time to settle.
  std::vector<std::string> taken(DropFolder& folder) {
    EXPECT_TRUE(folder.settled(now_));
    now_ += DropRules().settle;
    std::vector<std::string> names = folder.settled(now_).value();
    std::erase_if(names, [&](const std::string& name) { return !folder.take(name, scratch_.path() / name).value(); });
    return names;
  }

  /// Longer than a tick of any file system's clock that the tests run on.
  static void let_the_clock_tick() { std::this_thread::sleep_for(25ms); }

  ScratchFolder scratch_;
  fs::path outbox_ = scratch_.path() / "outbox";
  DropFolder folder_{outbox_, {}};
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
    EXPECT_THAT(folder_.settled(now_).value(), IsEmpty());
  }
  EXPECT_THAT(taken(folder_), ElementsAre("growing"));
}

TEST_F(DropFolderTest, LeavesAFileThatChangesBetweenTheLookAndTheMove) {
  drop("late");
  ASSERT_TRUE(folder_.settled(now_));
  ASSERT_THAT(folder_.settled(now_ + 1h).value(), ElementsAre("late"));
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
  DropFolder strict(outbox_, {.require_marker = true});
  drop("batch");
  EXPECT_THAT(taken(strict), IsEmpty());
  drop("batch.ready", "");
  EXPECT_THAT(taken(strict), ElementsAre("batch"));
  drop("batch");
  EXPECT_THAT(taken(strict), IsEmpty());
}

}  // namespace
}  // namespace relaymesh::bank
