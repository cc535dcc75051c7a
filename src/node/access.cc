#include "node/access.h"

#include <fmt/format.h>

#include "io/address.h"

namespace relaymesh::node {
namespace {

constexpr size_t kMostRecordedPathBytes = 1000;
/// A request that takes longer has a line before its answer, so that after a crash the log still says whose it was.
constexpr Duration kSlowAnswer = 250ms;

bool names_loopback(const io::HttpRequest& request) {
  const std::string host(request.headers.find("Host").value_or(""));
  return io::is_loopback(io::parse_host_port(host) ? host : host + ":80");
}

bool opens(const Token& token, const Permission& permission) {
  return permission.scopes.empty() ||
         std::ranges::any_of(permission.scopes, [&](std::string_view scope) { return token.opens(scope); });
}

/// A secret comes first, since a proxy may show its own certificate for all its callers.
const Token* claimed_token(std::span<const Token> tokens, const io::HttpRequest& request) {
  return request.certificate && request.bearer().empty() ? find_token(tokens, *request.certificate)
                                                         : find_token(tokens, request.bearer());
}

bool is_whole_token(std::span<const Token> tokens, std::string_view text) {
  const Token* token = find_token(tokens, text);
  return token != nullptr && token->name == kWholeTokensName;
}

std::string_view verb_of(const Permission& permission) { return permission.action.empty() ? "ask" : permission.action; }

std::string_view outcome_of(int status) {
  if (status == io::HttpExchange::kNoAnswer || status == 504 || status == 507) return "in_doubt";
  return status < 400 ? "done" : "refused";
}

}  // namespace

Access::Access(Runtime& runtime, ApiSettings settings, std::vector<std::string_view> scopes, AuditAuthor author,
               uint64_t map_version)
    : runtime_(runtime),
      settings_(std::move(settings)),
      scopes_(std::move(scopes)),
      audit_(runtime, {settings_.audit_file, settings_.old_audit_files}, std::move(author), map_version),
      unanswered_timer_(runtime, [this] { record_unanswered(runtime_.now() - kSlowAnswer); }) {
  scopes_.push_back(kMetricsScope);
  std::ignore = reload();
}

Status Access::reload() {
  former_tokens_ = tokens_;
  Status tokens = load_tokens(settings_, scopes_).and_then([this](std::vector<Token> read) -> Status {
    if (is_whole_token(read, node_token_) || is_whole_token(read, former_node_token_))
      return fail("the operator's token must differ from the node token, which every carrier holds");
    tokens_ = std::move(read);
    return {};
  });
  if (!settings_.client_ca_file.empty()) {
    RM_ASSIGN(authorities_, io::ClientAuthorities::load(settings_.client_ca_file, settings_.client_crl_file));
  }
  return tokens;
}

Status Access::check_certificate(const io::HttpRequest& request) const {
  if (request.certificate) {
    if (!authorities_) return fail("this server cannot check certificates");
    if (const Status valid = authorities_->check(*request.certificate, runtime_.wall_time()); !valid)
      return fail("the client's certificate is refused: {}", valid.error().message);
  } else if (settings_.require_client_certificate) {
    return fail("this server needs a client's certificate");
  }
  return {};
}

Result<const Token*> Access::identify(const io::HttpRequest& request) const {
  if (!settings_.has_tokens()) return fail("this server has no token, so address it as localhost");
  RM_TRY(check_certificate(request));
  if (const Token* token = claimed_token(tokens_, request)) return token;
  if (request.certificate && request.bearer().empty())
    return fail("the client's certificate is valid, but this server gives no scope to {:?}", request.certificate->name);
  return fail("the token is wrong or missing: send this server's own, as `Authorization: Bearer TOKEN`");
}

bool Access::is_operators_token(std::string_view text) const { return is_whole_token(tokens_, text); }

bool Access::was_withdrawn(const io::HttpRequest& request) const {
  const Token* former = claimed_token(former_tokens_, request);
  if (former == nullptr) {
    // A node's request to a coordinator needs none of those tokens.
    if (request.certificate && !check_certificate(request)) return true;
    return former_node_token_ != node_token_ && request.bears(former_node_token_) && !identify(request);
  }
  const Token* token = identify(request).value_or(nullptr);
  if (token == nullptr || (token->reach && (!former->reach || *former->reach != *token->reach))) return true;
  return std::ranges::any_of(former->scopes, [&](std::string_view scope) { return !token->opens(scope); });
}

bool Access::allows(const io::HttpRequest& request, const Permission& permission) const {
  if (!settings_.has_tokens()) return names_loopback(request);
  const Result<const Token*> token = identify(request);
  return token && opens(**token, permission);
}

std::shared_ptr<Admission> Access::admit(io::HttpExchange& exchange, const Permission& permission) {
  const io::HttpRequest& request = exchange.request();
  const Result<const Token*> caller = identify(request);
  const Token* token = caller.value_or(nullptr);
  auto admission = std::make_shared<Admission>(
      token != nullptr ? Admission{.caller = token->name, .reach = token->reach} : Admission());
  if (token != nullptr ? opens(*token, permission) : allows(request, permission)) {
    if (!permission.action.empty())
      record_answer(exchange, std::make_shared<Errand>(Errand{request, admission, permission.action}));
    return admission;
  }

  if (token == nullptr) {
    turn_away(exchange, caller.error().message, permission);
    return nullptr;
  }
  record({request, admission, verb_of(permission)}, 403);
  exchange.respond(io::HttpResponse::error(
      403, "forbidden",
      fmt::format("this needs a token with the scope {}, and {} has {}", fmt::join(permission.scopes, " or "),
                  token->name, fmt::join(token->scopes, ", "))));
  return nullptr;
}

void Access::turn_away(io::HttpExchange& exchange, std::string_view reason, const Permission& permission,
                       const io::HttpHeaders& headers) {
  io::HttpResponse refusal = io::HttpResponse::error(401, "unauthorized", reason);
  refusal.headers.add("WWW-Authenticate", "Bearer");
  for (const auto& [name, value] : headers.fields) refusal.headers.add(name, value);
  if (strangers_lines_.take(runtime_.now())) {
    const auto nobody = std::make_shared<Admission>();
    if (strangers_left_out_ > 0)
      nobody->detail = fmt::format("after {} more with no valid token", std::exchange(strangers_left_out_, 0));
    record({exchange.request(), nobody, verb_of(permission)}, refusal.status);
  } else {
    ++strangers_left_out_;
  }
  exchange.respond(std::move(refusal));
}

void Access::once_recorded(Task change) {
  record_unanswered(runtime_.now());
  audit_.when_synced(std::move(change));
}

void Access::record_answer(io::HttpExchange& exchange, const std::shared_ptr<Errand>& errand) {
  const bool only_reads = errand->request.method == "GET";
  exchange.on_answer(lifetime_.guard([this, errand, only_reads](int status) {
    errand->is_answered = true;
    const bool found_nothing = only_reads && (status == 204 || status == io::HttpExchange::kNoAnswer);
    if (!found_nothing) record(*errand, status);
  }));
  if (only_reads) return;
  unrecorded_.emplace_back(runtime_.now(), errand);
  unanswered_timer_.set_within(kSlowAnswer);
}

void Access::record_unanswered(Instant admitted_by) {
  for (; !unrecorded_.empty() && unrecorded_.front().first <= admitted_by; unrecorded_.pop_front()) {
    const std::shared_ptr<Errand> errand = unrecorded_.front().second.lock();
    if (errand && !errand->is_answered) record(*errand, std::nullopt);
  }
  if (!unrecorded_.empty()) unanswered_timer_.set_within(AuditLog::kWriteDelay);
}

void Access::record(const Errand& errand, std::optional<int> status) {
  const io::HttpRequest& request = errand.request;
  std::string path;
  for (const std::string& segment : request.path) path.append("/").append(io::percent_encode(segment));
  if (const auto channel = request.parameter("channel"); channel && !channel->empty())
    path.append("?channel=").append(io::percent_encode(*channel));
  audit_.add(
      {.token = errand.admission->caller,
       .client = request.client,
       .action = status ? errand.action : "begin",
       .outcome = outcome_of(status.value_or(io::HttpExchange::kNoAnswer)),
       .status = status.value_or(io::HttpExchange::kNoAnswer),
       .method = std::string_view(request.method).substr(0, 16),
       .path = std::string_view(path).substr(0, kMostRecordedPathBytes),
       .detail = status ? errand.admission->detail : errand.action,
       .more = request.certificate ? fmt::format(R"(,"certificate":"{}")", to_hex(request.certificate->sha256)) : ""});
}

}  // namespace relaymesh::node
