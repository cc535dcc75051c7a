#pragma once

#include "base/token_bucket.h"
#include "node/audit/request_lines.h"

namespace relaymesh::node {

/// Every role has this scope.
inline constexpr std::string_view kMetricsScope = "metrics";

/// Decides who may ask what of one server, and keeps the audit log.
class Access {
 public:
  /// If the tokens cannot be read it admits nobody, and `reload` says why.
  Access(Runtime& runtime, ApiSettings settings, std::vector<std::string_view> scopes = {}, AuditAuthor author = {},
         uint64_t map_version = 0);

  /// Null if it has answered 401 or 403. With no scopes, any valid token will do.
  std::shared_ptr<Admission> admit(io::HttpExchange& exchange, const Permission& permission);
  /// For an admitted request that is about to get 403, since it covers more than its token's peers and channels.
  void note_out_of_reach(const io::HttpRequest& request, const Admission& admission, const Permission& permission);
  /// Comes between admitting a rare change and making it, so that no crash leaves the change without a line.
  void once_recorded(Task change);
  /// Whether `admit` would, for a handler that has other ways in as well.
  [[nodiscard]] bool allows(const io::HttpRequest& request, const Permission& permission) const {
    return gate_.admit(request, permission, runtime_.wall_time()) != nullptr;
  }
  /// Those other ways need this too. It refuses a certificate that is not valid, or is required and missing.
  [[nodiscard]] Status check_certificate(const io::HttpRequest& request) const {
    return gate_.check_certificate(request, runtime_.wall_time());
  }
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
  [[nodiscard]] const Gate& gate() const { return gate_; }
  [[nodiscard]] AuditLog& audit() { return audit_; }

 private:
  [[nodiscard]] Result<const Token*> identify(const io::HttpRequest& request) const {
    return gate_.identify(request, runtime_.wall_time());
  }

  Runtime& runtime_;
  ApiSettings settings_;
  std::vector<std::string_view> scopes_;
  Gate gate_{settings_.has_tokens(), settings_.require_client_certificate};
  std::vector<Token> former_tokens_;
  std::string node_token_;
  std::string former_node_token_;
  AuditLog audit_;
  RequestLines lines_{runtime_, [this](AuditLine line) { audit_.add(std::move(line)); }};
  /// So that callers with no token cannot push the record out of the files that are kept.
  TokenBucket strangers_lines_{1, 100};
  uint64_t strangers_left_out_ = 0;
};

}  // namespace relaymesh::node
