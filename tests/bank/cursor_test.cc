#include "bank/client/cursor.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "support/scratch_folder.h"

namespace relaymesh::bank {
namespace {

TEST(CursorTest, OpensOneThatWasWrittenBy020) {
  const std::string chain = "e2a85cd37b86ae0138d7da7690a8f4cfcfd89e53698e4753ac49aa242a8128c7";
  const std::string text = R"({"version":1,"seq":4,"chain":")" + chain + R"("})";
  const ScratchFolder folder;
  ASSERT_TRUE(replace_file(folder.path() / "cursor.json", as_bytes(text)));
  const Cursor cursor = load_cursor(folder.path() / "cursor.json").value().value_or(Cursor());
  EXPECT_EQ(cursor.chain, chain);
  EXPECT_EQ(cursor.done_through(), 4);
  EXPECT_FALSE(cursor.wants(4));
  EXPECT_TRUE(cursor.wants(5));
}

TEST(CursorTest, OnlyOneWithNoUnshownBatchAndNoDoubtHasTheVersionThatEarlierReleasesRead) {
  const ScratchFolder folder;
  const std::filesystem::path path = folder.path() / "cursor.json";
  for (const Cursor& cursor :
       {Cursor{.seq = 1}, Cursor{.seq = 1, .unshown = SeqSet(1)}, Cursor{.seq = 1, .in_doubt = SeqSet(1)}}) {
    ASSERT_TRUE(save_cursor(path, cursor));
    EXPECT_EQ(load_cursor(path).value(), cursor);
    EXPECT_EQ(as_text(read_file(path, 4096).value()).starts_with(R"({"version":1,)"), cursor.done_through() == 1);
  }
}

}  // namespace
}  // namespace relaymesh::bank
