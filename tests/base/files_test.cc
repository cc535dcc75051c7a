#include "base/files.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include "support/scratch_folder.h"

namespace relaymesh {
namespace {

TEST(Files, ReadsUpToTheLimitAndNoFurther) {
  const ScratchFolder folder;
  const std::filesystem::path path = folder.path() / "new" / "file";
  ASSERT_TRUE(replace_file(path, as_bytes("12345")));
  EXPECT_EQ(as_text(read_file(path, 5).value()), "12345");
  EXPECT_FALSE(read_file(path, 4));
  EXPECT_FALSE(read_file(folder.path(), 1 << 20));
}

TEST(Files, WritesThroughALinkAndNeverOverASpecialFile) {
  const ScratchFolder folder;
  ASSERT_TRUE(replace_file(folder.path() / "file", as_bytes("old")));
  std::filesystem::create_symlink("file", folder.path() / "link");
  ASSERT_TRUE(replace_file(folder.path() / "link", as_bytes("new")));
  EXPECT_EQ(as_text(read_file(folder.path() / "file", 9).value()), "new");

  ASSERT_EQ(::mkfifo((folder.path() / "pipe").c_str(), 0600), 0);
  EXPECT_FALSE(replace_file(folder.path() / "pipe", as_bytes("new")));
  EXPECT_TRUE(std::filesystem::is_fifo(folder.path() / "pipe"));
}

TEST(Files, HeedTheUmaskAndAreNeverOpenedFurther) {
  const ScratchFolder folder;
  const auto mode_under = [&](mode_t mask, const char* name) {
    const mode_t usual = ::umask(mask);
    EXPECT_TRUE(replace_file(folder.path() / name, as_bytes("text")));
    ::umask(usual);
    return static_cast<int>(std::filesystem::status(folder.path() / name).permissions());
  };
  EXPECT_EQ(mode_under(0007, "shared"), 0660);
  EXPECT_EQ(mode_under(0022, "map"), 0644);
  EXPECT_EQ(mode_under(0077, "map"), 0600);
  EXPECT_EQ(mode_under(0022, "map"), 0600);
}

TEST(Files, APrivateFileKeepsItsOwner) {
  constexpr uid_t kNobody = 65534;
  const ScratchFolder folder;
  const std::filesystem::path path = folder.path() / "key";
  ASSERT_TRUE(replace_file(path, as_bytes("old"), Readers::kOwnerOnly));
  if (::chown(path.c_str(), kNobody, kNobody) != 0) GTEST_SKIP() << "only root can give a file away";
  ASSERT_TRUE(replace_file(path, as_bytes("new"), Readers::kOwnerOnly));
  struct stat status {};
  ASSERT_EQ(::stat(path.c_str(), &status), 0);
  EXPECT_EQ(status.st_uid, kNobody);
}

}  // namespace
}  // namespace relaymesh
