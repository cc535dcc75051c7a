#include "node/access.h"

#include <fmt/format.h>

namespace relaymesh::node {
namespace {

bool is_whole_token(std::span<const Token> tokens, std::string_view text) {
  const Token* token = find_token(tokens, text);
  return token != nullptr && token->name == kWholeTokensName;
}

std::string_view verb_of(const Permission& permission) { return permission.action.empty() ? "ask" : permission.action; }

}  // namespace

Access::Access(Runtime& runtime, ApiSettings settings, std::vector<std::string_view> scopes, AuditAuthor author,
               uint64_t map_version)
    : runtime_(runtime),
      settings_(std::move(settings)),
      scopes_(std::move(scopes)),
      audit_(runtime, {settings_.audit_file, settings_.old_audit_files}, std::move(author), map_version) {
  scopes_.push_back(kMetricsScope);
  std::ignore = reload();
}

Status Access::reload() {
  former_tokens_ = gate_.tokens;
  Status tokens = load_tokens(settings_, scopes_).and_then([this](std::vector<Token> read) -> Status {
    if (is_whole_token(read, node_token_) || is_whole_token(read, former_node_token_))
      return fail("the operator's token must differ from the node token, which every carrier holds");
    gate_.tokens = std::move(read);
    return {};
  });
  if (!settings_.client_ca_file.empty()) {
    RM_ASSIGN(gate_.authorities, io::ClientAuthorities::load(settings_.client_ca_file, settings_.client_crl_file));
  }
  return tokens;
}

bool Access::is_operators_token(std::string_view text) const { return is_whole_token(gate_.tokens, text); }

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

std::shared_ptr<Admission> Access::admit(io::HttpExchange& exchange, const Permission& permission) {
  const io::HttpRequest& request = exchange.request();
  if (auto admission = gate_.admit(request, permission, runtime_.wall_time())) {
    lines_.follow(exchange, admission, permission.action);
    return admission;
  }
  const Result<const Token*> caller = identify(request);
  if (!caller) {
    turn_away(exchange, caller.error().message, permission);
    return nullptr;
  }
  const Token* token = *caller;
  lines_.record(request, {.caller = token->name}, verb_of(permission), 403);
  exchange.respond(io::HttpResponse::error(
      403, "forbidden",
      fmt::format("this needs a token with the scope {}, and {} has {}", fmt::join(permission.scopes, " or "),
                  token->name, fmt::join(token->scopes, ", "))));
  return nullptr;
}

void Access::note_out_of_reach(const io::HttpRequest& request, const Admission& admission,
                               const Permission& permission) {
  // A request with an action has its line whatever the answer.
  if (permission.action.empty()) lines_.record(request, admission, verb_of(permission), 403);
}

void Access::turn_away(io::HttpExchange& exchange, std::string_view reason, const Permission& permission,
                       const io::HttpHeaders& headers) {
  io::HttpResponse refusal = io::HttpResponse::error(401, "unauthorized", reason);
  refusal.headers.add("WWW-Authenticate", "Bearer");
  for (const auto& [name, value] : headers.fields) refusal.headers.add(name, value);
  if (strangers_lines_.take(runtime_.now())) {
    Admission nobody;
    if (strangers_left_out_ > 0)
      nobody.detail = fmt::format("after {} more with no valid token", std::exchange(strangers_left_out_, 0));
    lines_.record(exchange.request(), nobody, verb_of(permission), refusal.status);
  } else {
    ++strangers_left_out_;
  }
  exchange.respond(std::move(refusal));
}

void Access::once_recorded(Task change) {
  lines_.record_unanswered(runtime_.now());
  audit_.when_synced(std::move(change));
}

}  // namespace relaymesh::node
