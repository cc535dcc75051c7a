#pragma once

#include <boost/json/value.hpp>
#include <unordered_set>

#include "gateway/gateway.h"
#include "gateway/turnstile.h"
#include "io/http_server.h"

namespace relaymesh::gateway {

/// How often each error code was answered.
using RefusalCounts = std::map<std::string_view, uint64_t>;

/// What all the calls to one API share.
struct ApiState {
  Gateway& gateway;
  RefusalCounts refusals;
  Turnstile turnstile{gateway.runtime()};
  /// Owns each transfer until its callbacks are done, so that none outlives the gateway's store.
  std::unordered_set<std::shared_ptr<void>> transfers;
};

/// An admitted request about one peer. Copies are cheap.
class Call {
 public:
  Call(ApiState& api, io::HttpExchangePtr exchange) : api_(&api), exchange_(std::move(exchange)) {}

  [[nodiscard]] ApiState& api() const { return *api_; }
  [[nodiscard]] Gateway& gateway() const { return api_->gateway; }
  [[nodiscard]] io::HttpExchange& exchange() const { return *exchange_; }
  [[nodiscard]] const io::HttpRequest& request() const { return exchange_->request(); }

  /// The `wait` parameter. A longer one than the limit is shortened.
  [[nodiscard]] custody::Outcome<Duration> wait(Duration fallback) const;
  /// Reads the body as a JSON object, or refuses the request.
  void read_object(std::function<void(const Call&, const boost::json::object&)> then) const;

  void answer(int status, const boost::json::value& body) const;
  void answer_no_content() const { exchange_->respond({.status = 204}); }
  /// `code` is a literal. `details` join the error's members.
  void refuse(int status, std::string_view code, std::string_view message, boost::json::object details = {}) const;
  void refuse(const custody::Refusal& refusal) const;
  void refuse_as_invalid(std::string message) const;
  void refuse_as_displaced() const;

 private:
  ApiState* api_;
  io::HttpExchangePtr exchange_;
};

/// `what` names the number in a refusal.
custody::Outcome<uint64_t> parse_seq(std::string_view text, std::string_view what);

}  // namespace relaymesh::gateway
