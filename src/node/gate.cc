#include "node/gate.h"

#include "io/address.h"

namespace relaymesh::node {
namespace {

bool names_loopback(const io::HttpRequest& request) {
  const std::string host(request.headers.find("Host").value_or(""));
  return io::is_loopback(io::parse_host_port(host) ? host : host + ":80");
}

bool opens(const Token& token, const Permission& permission) {
  return permission.scopes.empty() ||
         std::ranges::any_of(permission.scopes, [&](std::string_view scope) { return token.opens(scope); });
}

}  // namespace

const Token* claimed_token(std::span<const Token> tokens, const io::HttpRequest& request) {
  return request.certificate && request.bearer().empty() ? find_token(tokens, *request.certificate)
                                                         : find_token(tokens, request.bearer());
}

Status Gate::check_certificate(const io::HttpRequest& request, WallTime now) const {
  if (request.certificate) {
    if (!authorities) return fail("this server cannot check certificates");
    if (const Status valid = authorities->check(*request.certificate, now); !valid)
      return fail("the client's certificate is refused: {}", valid.error().message);
  } else if (requires_certificate) {
    return fail("this server needs a client's certificate");
  }
  return {};
}

Result<const Token*> Gate::identify(const io::HttpRequest& request, WallTime now) const {
  if (!has_tokens) return fail("this server has no token, so address it as localhost");
  RM_TRY(check_certificate(request, now));
  if (const Token* token = claimed_token(tokens, request)) return token;
  if (request.certificate && request.bearer().empty())
    return fail("the client's certificate is valid, but this server gives no scope to {:?}", request.certificate->name);
  return fail("the token is wrong or missing: send this server's own, as `Authorization: Bearer TOKEN`");
}

std::shared_ptr<Admission> Gate::admit(const io::HttpRequest& request, const Permission& permission,
                                       WallTime now) const {
  if (!has_tokens) return names_loopback(request) ? std::make_shared<Admission>() : nullptr;
  const Token* token = identify(request, now).value_or(nullptr);
  if (token == nullptr || !opens(*token, permission)) return nullptr;
  return std::make_shared<Admission>(Admission{.caller = token->name, .reach = token->reach});
}

}  // namespace relaymesh::node
