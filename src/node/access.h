#pragma once

#include <deque>

#include "base/token_bucket.h"
#include "http/http_server.h"
#include "node/audit/audit_log.h"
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
  /// Null if it has no limit. The handler enforces it.
  std::shared_ptr<const Reach> reach;
};

/// Decides who may ask what of one server, and keeps the audit log.
///
/// With no token at all, which only a loopback server may have, a request must name a loopback host, so that a web
/// page cannot reach the server through a name of its own.
class Access {
 public:
  /// If the tokens cannot be read it admits nobody, and `reload` says why.
  Access(Runtime& runtime, ApiSettings settings, std::vector<std::string_view> scopes = {}, AuditAuthor author = {},
         uint64_t map_version = 0);

  /// Null if it has answered 401 or 403. With no scopes, any valid token will do.
  std::shared_ptr<Admission> admit(io::HttpExchange& exchange, const Permission& permission);
  /// Comes between admitting a rare change and making it, so that no crash leaves the change without a line.
  void once_recorded(Task change);
  /// Whether `admit` would, for a handler that has other ways in as well.
  [[nodiscard]] bool allows(const io::HttpRequest& request, const Permission& permission) const;
  /// Those other ways need this too. It refuses a certificate that is not valid, or is required and missing.
  [[nodiscard]] Status check_certificate(const io::HttpRequest& request) const;
  /// Answers 401 to a caller with no valid token, and records that.
  void turn_away(io::HttpExchange& exchange, std::string_view reason, const Permission& permission = {},
                 const io::HttpHeaders& headers = {});
  /// Reads the tokens and the clients' authorities again. After an error in one, its predecessor stays.
  Status reload();
  /// For a coordinator, before each reload. Every carrier holds it, so neither it nor the last becomes the operator's.
  void set_node_token(std::string token) { former_node_token_ = std::exchange(node_token_, std::move(token)); }
  [[nodiscard]] bool is_operators_token(std::string_view text) const;
  /// The last reload took its token or certificate away, or some of what that opened.
  [[nodiscard]] bool was_withdrawn(const io::HttpRequest& request) const;

  [[nodiscard]] const ApiSettings& settings() const { return settings_; }
  [[nodiscard]] AuditLog& audit() { return audit_; }

 private:
  struct Errand {
    const io::HttpRequest& request;
    std::shared_ptr<Admission> admission;
    std::string_view action;
    bool is_answered = false;
  };

  /// Never null.
  [[nodiscard]] Result<const Token*> identify(const io::HttpRequest& request) const;
  void record_answer(io::HttpExchange& exchange, const std::shared_ptr<Errand>& errand);
  void record_unanswered(Instant admitted_by);
  /// With no status, the line says that the request has begun.
  void record(const Errand& errand, std::optional<int> status);

  Runtime& runtime_;
  ApiSettings settings_;
  std::vector<std::string_view> scopes_;
  std::vector<Token> tokens_;
  std::vector<Token> former_tokens_;
  std::string node_token_;
  std::string former_node_token_;
  std::optional<io::ClientAuthorities> authorities_;
  AuditLog audit_;
  /// Those that may change something, with when each was admitted.
  std::deque<std::pair<Instant, std::weak_ptr<Errand>>> unrecorded_;
  Timer unanswered_timer_;
  /// So that callers with no token cannot push the record out of the files that are kept.
  TokenBucket strangers_lines_{1, 100};
  uint64_t strangers_left_out_ = 0;
  Lifetime lifetime_;
};

}  // namespace relaymesh::node
