#include "node/tokens.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <sstream>

#include "base/files.h"
#include "http/http.h"
#include "io/address.h"

namespace relaymesh::node {
namespace {

constexpr size_t kMaxTokensFileBytes = 256 * 1024;
constexpr std::string_view kByName = "certificate-name:";
constexpr std::string_view kByHash = "certificate-sha256:";

std::vector<std::string> items_of(const std::string& list) {
  std::vector<std::string> items;
  std::istringstream rest(list);
  for (std::string item; std::getline(rest, item, ',');) items.push_back(item);
  return items;
}

/// Whether it begins as that kind of word does, however it is spelt from there on.
bool looks_like(const std::string& word, std::string_view start) {
  return boost::algorithm::istarts_with(word, start) && word.find_first_of(":=") != std::string::npos;
}

// A word that was meant as anything else must not become a secret, since anyone could guess it.
Status read_proof(std::string word, Token& token) {
  if (word.starts_with(kByName)) {
    const std::string name = io::percent_decode(word.substr(kByName.size())).value_or("");
    if (name.empty()) return fail("write the certificate's common name after {}, with %20 for a space", kByName);
    token.kind = Token::Kind::kCertificateName;
    token.sha256 = crypto::sha256(as_bytes(name));
  } else if (word.starts_with(kByHash)) {
    std::erase(word.erase(0, kByHash.size()), ':');
    const Bytes hash = from_hex(word).value_or(Bytes());
    if (hash.size() != token.sha256.size())
      return fail("write the certificate's SHA-256 fingerprint after {}", kByHash);
    token.kind = Token::Kind::kCertificate;
    std::ranges::copy(hash, token.sha256.begin());
  } else if (looks_like(word, "peer") || looks_like(word, "chan") || word.starts_with('#')) {
    return fail("the token is missing: a limit or a comment follows the scopes. No token may look like one");
  } else if (looks_like(word, "cert")) {
    return fail("a certificate is written as {}NAME or {}FINGERPRINT", kByName, kByHash);
  } else if (word.size() < kLeastPublicTokenBytes || !is_token(word)) {
    return fail("a token is {} or more characters of ASCII, as from `openssl rand -hex 24`", kLeastPublicTokenBytes);
  } else {
    token.sha256 = crypto::sha256(as_bytes(word));
  }
  return {};
}

bool read_limit(const std::string& word, Reach& reach) {
  const bool of_peers = word.starts_with("peers=");
  std::vector<std::string>& names = of_peers ? reach.peers : reach.channels;
  if ((!of_peers && !word.starts_with("channels=")) || !names.empty()) return false;
  for (const std::string& item : items_of(word.substr(word.find('=') + 1))) {
    const std::string name = io::percent_decode(item).value_or("");
    if (name.empty()) return false;
    names.push_back(!of_peers && name == "-" ? "" : name);
  }
  return !names.empty();
}

Result<Token> parse_token(const std::string& line, std::span<const std::string_view> scopes) {
  std::istringstream words(line);
  Token token;
  std::string scope_list;
  std::string proof;
  words >> token.name >> scope_list >> proof;
  Reach reach;
  bool is_sound = !proof.empty();
  for (std::string word; is_sound && words >> word && !word.starts_with('#');) is_sound = read_limit(word, reach);
  if (!is_sound) {
    return fail(
        "write NAME SCOPES TOKEN, with commas and no spaces between the scopes, and then any peers=A,B and "
        "channels=X,Y");
  }
  RM_TRY(read_proof(proof, token));
  token.scopes = items_of(scope_list);
  for (const std::string& scope : token.scopes) {
    if (scope != kAllScopes && std::ranges::count(scopes, scope) == 0) {
      return fail("the scopes are {} and {}", fmt::join(scopes, ", "), kAllScopes);
    }
  }
  if (reach != Reach()) token.reach = std::make_shared<Reach>(std::move(reach));
  return token;
}

Status check_fits(const Token& token, const ApiSettings& settings, std::span<const Token> others) {
  if (std::ranges::count(others, token.sha256, &Token::sha256) > 0) return fail("this token is used twice");
  if (token.kind != Token::Kind::kSecret && settings.client_ca_file.empty())
    return fail("a certificate needs `api.client_ca_file`, which is read at the start");
  if (token.reach && !settings.has_peers) return fail("only a gateway's tokens have peers and channels");
  return {};
}

const Token* find(std::span<const Token> tokens, Token::Kind kind, const crypto::Digest& sha256) {
  const auto found = std::ranges::find_if(
      tokens, [&](const Token& token) { return crypto::equal_secrets(token.sha256, sha256) && token.kind == kind; });
  return found != tokens.end() ? &*found : nullptr;
}

Status add_named_tokens(const ApiSettings& settings, std::span<const std::string_view> scopes,
                        std::vector<Token>& tokens) {
  const std::filesystem::path& path = settings.tokens_file;
  RM_ASSIGN(const std::vector<std::string> lines, read_lines(path, kMaxTokensFileBytes));
  size_t number = 0;
  for (const std::string& line : lines) {
    ++number;
    const size_t first = line.find_first_not_of(" \t");
    if (first == std::string::npos || line[first] == '#') continue;
    Result<Token> token = parse_token(line, scopes);
    const Status fits = token.and_then([&](const Token& read) { return check_fits(read, settings, tokens); });
    if (!fits) return fail("{}:{}: {}", path.string(), number, fits.error().message);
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
  if (!whole.empty())
    tokens.push_back({std::string(kWholeTokensName), {std::string(kAllScopes)}, crypto::sha256(as_bytes(whole))});
  if (!settings.tokens_file.empty()) RM_TRY(add_named_tokens(settings, scopes, tokens));
  return tokens;
}

const Token* find_token(std::span<const Token> tokens, std::string_view text) {
  return find(tokens, Token::Kind::kSecret, crypto::sha256(as_bytes(text)));
}

const Token* find_token(std::span<const Token> tokens, const io::ClientCertificate& certificate) {
  const Token* exact = find(tokens, Token::Kind::kCertificate, certificate.sha256);
  return exact != nullptr ? exact
                          : find(tokens, Token::Kind::kCertificateName, crypto::sha256(as_bytes(certificate.name)));
}

}  // namespace relaymesh::node
