#pragma once

#include <span>

#include "crypto/hash.h"
#include "node/settings.h"

namespace relaymesh::node {

/// In a token's scopes, it stands for every scope.
inline constexpr std::string_view kAllScopes = "all";

struct Token {
  /// Two tokens may share it, while one replaces the other.
  std::string name;
  std::vector<std::string> scopes;
  crypto::Digest sha256{};

  [[nodiscard]] bool opens(std::string_view scope) const;
};

/// Reads `token_file` and `tokens_file` afresh. The latter has `NAME SCOPE,SCOPE TOKEN` on each line, and may name only
/// these scopes. No error quotes the file, since any word of it may be a secret.
Result<std::vector<Token>> load_tokens(const ApiSettings& settings, std::span<const std::string_view> scopes);

/// The time that it takes says nothing of any token's text.
const Token* find_token(std::span<const Token> tokens, std::string_view text);

}  // namespace relaymesh::node
