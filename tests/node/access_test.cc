#include <gmock/gmock.h>

#include "base/files.h"
#include "node/tokens.h"
#include "support/scratch_folder.h"

namespace relaymesh::node {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

Result<std::vector<Token>> load(std::string_view text) {
  static constexpr std::array<std::string_view, 2> kScopes{"send", "read"};
  const ScratchFolder folder;
  RM_TRY(replace_file(folder.path() / "tokens", as_bytes(text)));
  return load_tokens({.tokens_file = folder.path() / "tokens"}, kScopes);
}

TEST(Tokens, AreReadFromAFileAsAnEditorSavesIt) {
  const auto tokens =
      load("\xef\xbb\xbf# Ours\r\n\r\npay\tsend,read  0123456789abcdef # old\r\npay send fedcba9876543210");
  EXPECT_TRUE(find_token(tokens.value(), "0123456789abcdef")->opens("read"));
  EXPECT_FALSE(find_token(*tokens, "fedcba9876543210")->opens("read"));
  EXPECT_EQ(find_token(*tokens, ""), nullptr);
  EXPECT_EQ(load("# Ours\rpay send 0123456789abcdef # old\rpay send fedcba9876543210\r").value().size(), 2);
}

TEST(Tokens, WhatFollowsAMissingTokenDoesNotBecomeTheSecret) {
  for (const char* rest : {"peers=bank-b,bank-c", "channels=payments", "Peer=bank-b,bank-c channels=cards",
                           "channel:payments-eu", "#renewed-in-january"}) {
    const auto tokens = load(fmt::format("pay send  {}\n", rest));
    EXPECT_THAT(tokens ? "it was taken" : tokens.error().message, HasSubstr("tokens:1: the token is missing")) << rest;
  }
}

TEST(Tokens, AFaultNamesItsLineAndNoSecret) {
  for (const char* line : {"pay secret-0123456789 send", "pay send, read secret-0123456789", "pay send secret",
                           "pay sned secret-0123456789", "secret-0123456789", "other read secret-9876543210"}) {
    const std::string message = load(fmt::format("pay send secret-9876543210\n{}\n", line)).error().message;
    EXPECT_THAT(message, HasSubstr("tokens:2: ")) << line;
    EXPECT_THAT(message, Not(HasSubstr("secret"))) << line;
  }
  EXPECT_THAT(load("# none\n").error().message, HasSubstr("holds no token"));
}

}  // namespace
}  // namespace relaymesh::node
