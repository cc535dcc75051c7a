#pragma once

#include <span>

#include "crypto/hash.h"
#include "io/client_certificate.h"
#include "node/settings.h"

namespace relaymesh::node {

/// In a token's scopes, it stands for every scope.
inline constexpr std::string_view kAllScopes = "all";

/// The peers and channels that a gateway's caller may use. An empty list is no limit.
struct Reach {
  std::vector<std::string> peers;
  std::vector<std::string> channels;  ///< The unnamed one is the empty name.

  bool operator==(const Reach&) const = default;
};

/// That of `api.token` or `api.token_file`.
inline constexpr std::string_view kWholeTokensName = "default";

/// One way in: a secret, or a client's certificate.
struct Token {
  enum class Kind : uint8_t { kSecret, kCertificateName, kCertificate };

  /// Two tokens may share it, while one replaces the other.
  std::string name;
  std::vector<std::string> scopes;
  /// Of the secret, the common name, or the whole certificate.
  crypto::Digest sha256{};
  Kind kind = Kind::kSecret;
  /// Null if it has no limit.
  std::shared_ptr<const Reach> reach;

  [[nodiscard]] bool opens(std::string_view scope) const;
};

/// Reads `token_file` and `tokens_file` afresh. The latter has `NAME SCOPE,SCOPE TOKEN` and any limits on each line,
/// and may name only these scopes. No error quotes the file, since any word of it may be a secret.
Result<std::vector<Token>> load_tokens(const ApiSettings& settings, std::span<const std::string_view> scopes);

/// The time that it takes says nothing of any token's text.
const Token* find_token(std::span<const Token> tokens, std::string_view text);
/// Whether the certificate is valid is the caller's question.
const Token* find_token(std::span<const Token> tokens, const io::ClientCertificate& certificate);

}  // namespace relaymesh::node
