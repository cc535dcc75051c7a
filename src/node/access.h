#pragma once

#include "base/token_bucket.h"
#include "http/http_server.h"
#include "node/audit_log.h"
#include "node/tokens.h"

namespace relaymesh::node {

/// Every role has this scope.
inline constexpr std::string_view kMetricsScope = "metrics";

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
};

/// Decides who may ask what of one server, and keeps the audit log.
///
/// With no token at all, which only a loopback server may have, a request must name a loopback host, so that a web
/// page cannot reach the server through a name of its own.
class Access {
 public:
  /// If the tokens cannot be read it admits nobody, and `reload` says why.
  Access(Runtime& runtime, ApiSettings settings, std::vector<std::string_view> scopes = {});

  /// Null if it has answered 401 or 403. With no scopes, any valid token will do.
  std::shared_ptr<Admission> admit(io::HttpExchange& exchange, const Permission& permission);
  /// Whether `admit` would, for a handler that has other ways in as well.
  [[nodiscard]] bool allows(const io::HttpRequest& request, const Permission& permission) const;
  /// Reads the tokens' files again. After an error the old tokens stay.
  Status reload();
  /// The last reload took its token away, or one of that token's scopes.
  [[nodiscard]] bool was_withdrawn(const io::HttpRequest& request) const;

  [[nodiscard]] const ApiSettings& settings() const { return settings_; }
  [[nodiscard]] uint64_t lost_audit_lines() const { return audit_.lost_lines(); }

 private:
  void record(const io::HttpRequest& request, const Admission& admission, std::string_view action, int status);

  Runtime& runtime_;
  ApiSettings settings_;
  std::vector<std::string_view> scopes_;
  std::vector<Token> tokens_;
  std::vector<Token> former_tokens_;
  AuditLog audit_;
  /// So that callers with no token cannot push the record out of the files that are kept.
  TokenBucket strangers_lines_{1, 100};
  uint64_t strangers_left_out_ = 0;
  Lifetime lifetime_;
};

}  // namespace relaymesh::node
