#include "node/tokens.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/files.h"
#include "io/address.h"

namespace relaymesh::node {
namespace {

constexpr size_t kMaxTokensFileBytes = 256 * 1024;

Result<Token> parse_token(const std::string& line, std::span<const std::string_view> scopes) {
  std::istringstream words(line);
  Token token;
  std::string scope_list;
  std::string secret;
  std::string more;
  words >> token.name >> scope_list >> secret >> more;
  if (secret.empty() || (!more.empty() && !more.starts_with('#'))) {
    return fail("write NAME SCOPES TOKEN, with commas and no spaces between the scopes");
  }
  if (secret.size() < kLeastPublicTokenBytes || !is_token(secret)) {
    return fail("a token is {} or more characters of ASCII, as from `openssl rand -hex 24`", kLeastPublicTokenBytes);
  }
  std::istringstream list(scope_list);
  for (std::string scope; std::getline(list, scope, ',');) {
    if (scope != kAllScopes && std::ranges::count(scopes, scope) == 0) {
      return fail("the scopes are {} and {}", fmt::join(scopes, ", "), kAllScopes);
    }
    token.scopes.push_back(scope);
  }
  token.sha256 = crypto::sha256(as_bytes(secret));
  return token;
}

Status add_named_tokens(const std::filesystem::path& path, std::span<const std::string_view> scopes,
                        std::vector<Token>& tokens) {
  RM_ASSIGN(const std::vector<std::string> lines, read_lines(path, kMaxTokensFileBytes));
  size_t number = 0;
  for (const std::string& line : lines) {
    ++number;
    const size_t first = line.find_first_not_of(" \t");
    if (first == std::string::npos || line[first] == '#') continue;
    Result<Token> token = parse_token(line, scopes);
    if (token && std::ranges::count(tokens, token->sha256, &Token::sha256) > 0)
      token = fail("this token is used twice");
    if (!token) return fail("{}:{}: {}", path.string(), number, token.error().message);
    tokens.push_back(std::move(*token));
  }
  // With none, the server would be open to all of this machine.
  if (tokens.empty()) return fail("{} holds no token", path.string());
  return {};
}

}  // namespace

bool Token::opens(std::string_view scope) const {
  return std::ranges::any_of(scopes, [scope](std::string_view own) { return own == scope || own == kAllScopes; });
}

Result<std::vector<Token>> load_tokens(const ApiSettings& settings, std::span<const std::string_view> scopes) {
  std::string whole = settings.token;
  if (!settings.token_file.empty()) {
    RM_ASSIGN(whole, read_token_file(settings.token_file));
    if (whole.size() < kLeastPublicTokenBytes && !io::is_loopback(settings.listen)) {
      return fail("{} must hold {} characters or more", settings.token_file.string(), kLeastPublicTokenBytes);
    }
  }
  std::vector<Token> tokens;
  if (!whole.empty()) tokens.push_back({"default", {std::string(kAllScopes)}, crypto::sha256(as_bytes(whole))});
  if (!settings.tokens_file.empty()) RM_TRY(add_named_tokens(settings.tokens_file, scopes, tokens));
  return tokens;
}

const Token* find_token(std::span<const Token> tokens, std::string_view text) {
  const crypto::Digest sha256 = crypto::sha256(as_bytes(text));
  const auto found =
      std::ranges::find_if(tokens, [&](const Token& token) { return crypto::equal_secrets(token.sha256, sha256); });
  return found != tokens.end() ? &*found : nullptr;
}

}  // namespace relaymesh::node
