#include "node/key_file.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "node/operator_keys_file.h"
#include "support/scratch_folder.h"

namespace relaymesh::node {
namespace {

/// Written by 0.2.0, for no real node.
constexpr std::string_view kPrivateFile =
    "# Private keys. Never copy this file: `relaymesh key show` prints the public halves.\n"
    "relaymesh-private-key-1:b38746e13041f37c26a5e107319a5e3017cd1cabced0434d51691cbcbbb3c588\n";
constexpr std::string_view kPublicFile = "1b367ade297fa90588ca57b75ab8f6c3990408caa1310393874d192ecbdc93c5\n";

TEST(KeyFileTest, OpensFormat1) {
  const ScratchFolder folder;
  ASSERT_TRUE(replace_file(folder.path() / "key", as_bytes(kPrivateFile), Readers::kOwnerOnly));
  ASSERT_TRUE(replace_file(folder.path() / "pub", as_bytes(kPublicFile)));
  EXPECT_EQ(read_private_keys(folder.path() / "key").value().at(0).public_key(),
            read_operator_keys(folder.path() / "pub").value().present.keys.at(0));
}

TEST(KeyFileTest, IsReadAsAnyEditorSavesIt) {
  const ScratchFolder folder;
  for (const std::string_view end : {"\n", "\r\n", "\r"}) {
    const std::string text =
        fmt::format("\xef\xbb\xbf# Ours{0}{1}{0}{0}{2}{0}", end, kPublicFile.substr(0, 64), std::string(64, 'a'));
    ASSERT_TRUE(replace_file(folder.path() / "pub", as_bytes(text)));
    EXPECT_EQ(read_operator_keys(folder.path() / "pub").value().present.keys.size(), 2);
    ASSERT_TRUE(replace_file(folder.path() / "pub", as_bytes(text + "wrong")));
    EXPECT_NE(read_operator_keys(folder.path() / "pub").error().message.find("pub:5: "), std::string::npos);
  }
}

}  // namespace
}  // namespace relaymesh::node
