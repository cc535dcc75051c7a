#include "gateway/api.h"

#include "gateway/handlers.h"
#include "gateway/views.h"
#include "node/api.h"

namespace relaymesh::gateway {
namespace {

enum class Direction { kOutbound, kInbound, kEither };

/// Refuses the request if the map has no such session.
std::optional<NodeId> find_peer(const Call& call, std::string_view name, Direction direction) {
  const Gateway& gateway = call.gateway();
  const std::string& self = gateway.name_of(gateway.self());
  const std::optional<NodeId> peer = gateway.map().network.find_node(name);
  if (!peer) {
    call.refuse(404, "unknown_peer",
                fmt::format("the map has no such bank, and letter case counts: `relaymesh status` or GET /v1/peers "
                            "lists the peers of {}",
                            self));
    return std::nullopt;
  }
  // What a peer has sent can still be read after its session has left the map.
  const bool inbound = direction != Direction::kOutbound &&
                       (gateway.receives_from(*peer) || gateway.custody().inbox_stats(*peer).last_seq > 0);
  if (inbound || (direction != Direction::kInbound && gateway.sends_to(*peer))) return peer;
  const auto [from, to] = direction == Direction::kInbound ? std::pair<std::string_view, std::string_view>(name, self)
                                                           : std::pair<std::string_view, std::string_view>(self, name);
  call.refuse(404, "unknown_peer",
              fmt::format("the map has no session from {} to {}: ask the operator for one", from, to));
  return std::nullopt;
}

void get_sessions(const Call& call) {
  const auto& query = call.request().query;
  const auto name = query.find("peer");
  if (name == query.end()) return call.answer(200, sessions_view(call.gateway(), std::nullopt));
  if (const auto peer = find_peer(call, name->second, Direction::kEither)) {
    call.answer(200, sessions_view(call.gateway(), peer));
  }
}

void get_peers(const Call& call) { call.answer(200, peers_view(call.gateway())); }

/// Adapts a handler of `/v1/COLLECTION/PEER`, or of `/v1/COLLECTION/PEER/ITEM`.
template <Direction direction, auto handler>
void with_peer(const Call& call) {
  const std::vector<std::string>& path = call.request().path;
  const std::optional<NodeId> peer = find_peer(call, path[2], direction);
  if (!peer) return;
  if constexpr (std::is_invocable_v<decltype(handler), const Call&, NodeId>) {
    handler(call, *peer);
  } else {
    handler(call, *peer, path[3]);
  }
}

struct Route {
  std::string_view method;
  /// `*` stands for any one segment.
  std::vector<std::string_view> path;
  void (*handler)(const Call&);

  [[nodiscard]] bool matches(const std::vector<std::string>& given) const {
    return std::ranges::equal(path, given, [](auto own, const auto& other) { return own == "*" || own == other; });
  }
};

const std::vector<Route>& routes() {
  using enum Direction;
  static const std::vector<Route> all{
      {"PUT", {"v1", "outbox", "*", "*"}, with_peer<kOutbound, put_batch>},
      {"GET", {"v1", "outbox", "*", "*"}, with_peer<kOutbound, get_receipt>},
      {"GET", {"v1", "inbox", "*", "*"}, with_peer<kInbound, get_batch>},
      {"GET", {"v1", "inbox", "*"}, with_peer<kInbound, list_batches>},
      {"POST", {"v1", "inbox", "*", "collected"}, with_peer<kInbound, mark_collected>},
      {"GET", {"v1", "forks", "*"}, with_peer<kOutbound, get_fork>},
      {"POST", {"v1", "forks", "*", "resolve"}, with_peer<kOutbound, resolve_fork>},
      {"GET", {"v1", "sessions"}, get_sessions},
      {"GET", {"v1", "peers"}, get_peers},
  };
  return all;
}

}  // namespace

void Api::handle(io::HttpExchangePtr exchange) {
  if (!node::admit(*exchange, token_)) {
    ++state_.refusals["unauthorized"];
    return;
  }
  const Call call(state_, std::move(exchange));
  if (state_.gateway.transport() == nullptr) return call.refuse_as_displaced();

  std::string allowed;
  for (const Route& route : routes()) {
    if (!route.matches(call.request().path)) continue;
    if (route.method == call.request().method) return route.handler(call);
    allowed.append(allowed.empty() ? "" : ", ").append(route.method);
  }
  if (allowed.empty()) {
    return call.refuse(404, "not_found",
                       "no such path: docs/openapi.json lists them. Write a / in a batch's id as %2F");
  }
  io::HttpResponse response = io::HttpResponse::error(405, "method_not_allowed", "this path takes " + allowed);
  response.headers.add("Allow", allowed);
  call.exchange().respond(std::move(response));
}

}  // namespace relaymesh::gateway
