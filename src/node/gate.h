#pragma once

#include "http/http_server.h"
#include "node/tokens.h"

namespace relaymesh::node {

/// What one kind of request needs, and what it leaves behind.
struct Permission {
  /// Any one of them will do.
  std::vector<std::string_view> scopes;
  /// A verb for the audit log. Without one, only a refusal of the token is recorded.
  std::string_view action;
};

/// An admitted request. A handler may add to `detail` until it answers, and the audit log then has it.
struct Admission {
  std::string caller;
  std::string detail;
  /// Null if it has no limit. The handler enforces it.
  std::shared_ptr<const Reach> reach;

  [[nodiscard]] bool keeps_to_its_channel() const { return reach && !reach->channels.empty(); }
};

/// Who may ask what, by the tokens and authorities of one moment. A copy may go to any thread.
///
/// With no token at all, which only a loopback server may have, a request must name a loopback host, so that a web
/// page cannot reach the server through a name of its own.
struct Gate {
  bool has_tokens = false;
  bool requires_certificate = false;
  std::vector<Token> tokens;
  std::optional<io::ClientAuthorities> authorities;

  /// Null unless it may. With no scopes, any valid token will do.
  [[nodiscard]] std::shared_ptr<Admission> admit(const io::HttpRequest& request, const Permission& permission,
                                                 WallTime now) const;
  /// Never null.
  [[nodiscard]] Result<const Token*> identify(const io::HttpRequest& request, WallTime now) const;
  /// Refuses one that is not valid, or is required and missing.
  [[nodiscard]] Status check_certificate(const io::HttpRequest& request, WallTime now) const;
};

/// Null if there is none. A secret comes first, since a proxy may show its own certificate for all its callers.
const Token* claimed_token(std::span<const Token> tokens, const io::HttpRequest& request);

}  // namespace relaymesh::node
