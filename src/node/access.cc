#include "node/access.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "io/address.h"

namespace relaymesh::node {
namespace {

constexpr size_t kMostRecordedPathBytes = 1000;

bool names_loopback(const io::HttpRequest& request) {
  const std::string host(request.headers.find("Host").value_or(""));
  return io::is_loopback(io::parse_host_port(host) ? host : host + ":80");
}

bool opens(const Token& token, const Permission& permission) {
  return permission.scopes.empty() ||
         std::ranges::any_of(permission.scopes, [&](std::string_view scope) { return token.opens(scope); });
}

std::string_view outcome_of(int status) {
  if (status == io::HttpExchange::kNoAnswer || status == 504 || status == 507) return "in_doubt";
  return status < 400 ? "done" : "refused";
}

std::string as_json(std::string_view text) { return boost::json::serialize(boost::json::string_view(text)); }

}  // namespace

Access::Access(Runtime& runtime, ApiSettings settings, std::vector<std::string_view> scopes)
    : runtime_(runtime),
      settings_(std::move(settings)),
      scopes_(std::move(scopes)),
      audit_(runtime, settings_.audit_file) {
  scopes_.push_back(kMetricsScope);
  std::ignore = reload();
}

Status Access::reload() {
  former_tokens_ = tokens_;
  RM_ASSIGN(tokens_, load_tokens(settings_, scopes_));
  return {};
}

bool Access::was_withdrawn(const io::HttpRequest& request) const {
  const Token* former = find_token(former_tokens_, request.bearer());
  const Token* token = find_token(tokens_, request.bearer());
  const auto is_lost = [&](std::string_view scope) { return token == nullptr || !token->opens(scope); };
  return former != nullptr && std::ranges::any_of(former->scopes, is_lost);
}

bool Access::allows(const io::HttpRequest& request, const Permission& permission) const {
  if (!settings_.has_tokens()) return names_loopback(request);
  const Token* token = find_token(tokens_, request.bearer());
  return token != nullptr && opens(*token, permission);
}

std::shared_ptr<Admission> Access::admit(io::HttpExchange& exchange, const Permission& permission) {
  const io::HttpRequest& request = exchange.request();
  const Token* token = find_token(tokens_, request.bearer());
  auto admission = std::make_shared<Admission>(Admission{.caller = token != nullptr ? token->name : ""});
  if (token != nullptr ? opens(*token, permission) : allows(request, permission)) {
    if (permission.action.empty()) return admission;
    exchange.on_answer(lifetime_.guard([this, &request, admission, action = permission.action](int status) {
      const bool found_nothing = (status == 204 || status == io::HttpExchange::kNoAnswer) && request.method == "GET";
      if (!found_nothing) record(request, *admission, action, status);
    }));
    return admission;
  }

  io::HttpResponse refusal;
  if (token != nullptr) {
    refusal = io::HttpResponse::error(
        403, "forbidden",
        fmt::format("this needs a token with the scope {}, and {} has {}", fmt::join(permission.scopes, " or "),
                    token->name, fmt::join(token->scopes, ", ")));
  } else {
    refusal = io::HttpResponse::error(
        401, "unauthorized",
        !settings_.has_tokens()
            ? "this server has no token, so address it as localhost"
            : "the token is wrong or missing: send this server's own, as `Authorization: Bearer TOKEN`");
    refusal.headers.add("WWW-Authenticate", "Bearer");
  }
  if (token != nullptr || strangers_lines_.take(runtime_.now())) {
    if (strangers_left_out_ > 0) {
      admission->detail = fmt::format("after {} more with no valid token", std::exchange(strangers_left_out_, 0));
    }
    record(request, *admission, permission.action.empty() ? "ask" : permission.action, refusal.status);
  } else {
    ++strangers_left_out_;
  }
  exchange.respond(std::move(refusal));
  return nullptr;
}

void Access::record(const io::HttpRequest& request, const Admission& admission, std::string_view action, int status) {
  if (settings_.audit_file.empty()) return;
  std::string path;
  for (const std::string& segment : request.path) path.append("/").append(io::percent_encode(segment));
  const WallTime now = runtime_.wall_time();
  const auto second = std::chrono::floor<std::chrono::seconds>(now);
  const std::tm time = fmt::gmtime(static_cast<std::time_t>(second.time_since_epoch().count()));
  audit_.add(fmt::format(
      R"({{"time":"{:%FT%T}.{:03}Z","token":{},"client":"{}","action":"{}","outcome":"{}","status":{},"method":{},)"
      R"("path":"{}","detail":{}}})"
      "\n",
      time, (now - second) / 1ms, as_json(admission.caller), request.client, action, outcome_of(status), status,
      as_json(request.method.substr(0, 16)), path.substr(0, kMostRecordedPathBytes), as_json(admission.detail)));
}

}  // namespace relaymesh::node
