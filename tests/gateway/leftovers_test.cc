#include "gateway/leftovers.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/files.h"
#include "support/scratch_folder.h"

namespace {
thread_local std::vector<std::filesystem::path>* synced_paths = nullptr;
}  // namespace

// It takes the place of the C library's.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int fsync(int file) {
  if (synced_paths != nullptr)
    synced_paths->push_back(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file)));
  return static_cast<int>(::syscall(SYS_fsync, file));
}

namespace relaymesh::gateway {
namespace {

namespace fs = std::filesystem;

class Leftovers : public ::testing::Test {
 protected:
  Leftovers() { fs::copy(fs::path(RELAYMESH_SOURCE_DIR) / "tests/custody/store-v3/alpha", store); }
  Status keep(bool is_whole) { return keep_leftovers(home, *store::open_directory(store).value(), is_whole); }

  ScratchFolder scratch;
  fs::path home = scratch.path();
  fs::path store = home / "store";
};

TEST_F(Leftovers, AreKeptOnceAndExactlyUntilEachIsRemoved) {
  ASSERT_TRUE(keep(true));
  const std::vector<Leftover> all = list_leftovers(home).value();
  ASSERT_FALSE(all.empty());
  ASSERT_TRUE(keep(true));
  for (size_t left = all.size(); const Leftover& one : all) {
    EXPECT_TRUE(has_leftovers(home));
    EXPECT_EQ(list_leftovers(home).value().size(), left--);
    EXPECT_EQ(to_hex(crypto::sha256(read_file(one.file, one.bytes).value())), one.sha256);
    ASSERT_TRUE(remove_leftover(one));
  }
  EXPECT_FALSE(has_leftovers(home));
}

TEST_F(Leftovers, EachRemovalIsSynced) {
  ASSERT_TRUE(keep(true));
  const std::vector<Leftover> all = list_leftovers(home).value();
  for (const Leftover& one : all) {
    const fs::path folder = fs::canonical(one.file.parent_path());
    std::vector<fs::path> synced;
    synced_paths = &synced;
    EXPECT_TRUE(remove_leftover(one));
    synced_paths = nullptr;
    EXPECT_THAT(synced, ::testing::Contains(folder));
  }
}

TEST_F(Leftovers, OfAnEarlierTakeoverComeFirstWhateverTheirNumbers) {
  ASSERT_TRUE(keep(true));
  const fs::path first = list_leftovers(home).value().front().file.parent_path();
  const fs::path earlier = home / "leftovers/7-other.kept";
  fs::rename(first, earlier);
  const std::string index(as_text(read_file(earlier / "index.json", 1 << 20).value()));
  ASSERT_TRUE(
      replace_file(earlier / "index.json", as_bytes(boost::replace_all_copy(index, "\"seq\":", "\"seq\":999"))));
  ASSERT_TRUE(keep(true));
  EXPECT_EQ(list_leftovers(home).value().front().file.parent_path(), earlier);
  EXPECT_NE(list_leftovers(home).value().back().file.parent_path(), earlier);
}

TEST_F(Leftovers, AWholeCopyThatCannotBeReadIsNotGivenUp) {
  for (const fs::directory_entry& file : fs::directory_iterator(store)) fs::resize_file(file, 3);
  EXPECT_FALSE(keep(true));
  EXPECT_TRUE(keep(false));
}

}  // namespace
}  // namespace relaymesh::gateway
