#include "gateway/api/api.h"

#include <fmt/format.h>

#include "gateway/api/collector_lease.h"
#include "gateway/api/handlers.h"
#include "gateway/api/meaning.h"
#include "gateway/api/metrics.h"
#include "gateway/api/reach.h"
#include "gateway/api/views.h"
#include "gateway/forwarding/crossing.h"
#include "gateway/forwarding/gathering.h"

namespace relaymesh::gateway {
namespace {

constexpr size_t kLeastApiThreads = 2;

enum class Direction { kOutbound, kInbound, kEither, kEitherOrNone };

void deny_peer(const Call& call, std::string_view message, std::string_view code = "unknown_peer") {
  if (call.gateway().knows_all_sessions()) return call.refuse(404, code, message);
  call.gateway().is_lone() ? call.refuse(old_map_refusal()) : call.exchange().respond(no_owner());
}

/// Refuses the request if the map has no such session.
std::optional<NodeId> find_peer(const Call& call, std::string_view name, Direction direction) {
  const Gateway& gateway = call.gateway();
  const std::string& self = gateway.name_of(gateway.self());
  const std::optional<NodeId> peer = gateway.map().network.find_node(name);
  if (!peer) {
    deny_peer(call, fmt::format("the map has no such bank, and letter case counts: `relaymesh status` or GET /v1/peers "
                                "lists the peers of {}",
                                self));
    return std::nullopt;
  }
  if (direction == Direction::kEitherOrNone) return peer;
  // A session that has left the map stays in sight.
  const auto has = [&](const std::vector<NodeId>& peers) { return std::ranges::binary_search(peers, *peer); };
  if (direction != Direction::kInbound && (gateway.sends_to(*peer) || has(gateway.stores().outbox_peers())))
    return peer;
  if (direction != Direction::kOutbound && (gateway.receives_from(*peer) || has(gateway.stores().inbox_peers())))
    return peer;
  const auto [from, to] = direction == Direction::kInbound ? std::pair<std::string_view, std::string_view>(name, self)
                                                           : std::pair<std::string_view, std::string_view>(self, name);
  deny_peer(call,
            custody::revocation_cause(gateway.map(), gateway.self(), *peer)
                .value_or(fmt::format("the map has no session from {} to {}: ask the operator for one", from, to)));
  return std::nullopt;
}

/// The same for the channel that the request names.
std::optional<ChannelId> find_channel(const Call& call, std::string_view name, Direction direction) {
  const std::optional<NodeId> peer = find_peer(call, name, direction);
  if (!peer) return std::nullopt;
  ChannelId channel(*peer, channel_of(call.request()));
  if (channel.name.empty()) return channel;
  if (!is_channel_name(channel.name)) {
    call.refuse(404, "unknown_channel", fmt::format("a channel's name is {}", kChannelNameRule));
    return std::nullopt;
  }
  std::set<std::string> known;
  for (const custody::Side side : {custody::Side::kOutbox, custody::Side::kInbox}) {
    if (direction == (side == custody::Side::kOutbox ? Direction::kInbound : Direction::kOutbound)) continue;
    for (std::string& other : call.gateway().custody(*peer).named_channels(*peer, side)) known.insert(std::move(other));
  }
  if (direction == Direction::kEitherOrNone || known.contains(channel.name)) return channel;
  if (call.keeps_to_its_channel()) known.clear();
  deny_peer(call,
            fmt::format("the map gives this session with {} no channel {}{}{}: ask the operator for it", name,
                        channel.name, known.empty() ? "" : ", only ", fmt::join(known, ", ")),
            "unknown_channel");
  return std::nullopt;
}

void get_sessions(const Call& call) {
  const std::optional<std::string_view> name = call.request().parameter("peer");
  if (!name) {
    const auto report = [](const Gateway& gateway) {
      return gateway.is_displaced() ? SessionsReport() : sessions_report(*gateway.api, std::nullopt);
    };
    return call.api().control.workers().sum(report, [call](const SessionsReport& all) {
      call.gateway().is_displaced() ? call.refuse_as_displaced() : call.answer(200, all.view());
    });
  }
  if (const auto channel = find_channel(call, *name, Direction::kEither))
    call.answer(200, sessions_report(call.api(), channel->peer).view());
}

void take_folder_report(const Call& request) {
  request.read_object([](const Call& call, const boost::json::object& body) {
    Result<FolderReport> report = FolderReport::parse(body, call.gateway().runtime().now());
    if (!report) return call.refuse_as_invalid(report.error().message);
    call.api().control.workers().tell_all(
        [report = *report](Gateway& gateway) { gateway.api->folders = report.added_to(gateway.api->folders); });
    call.api().folders = report->added_to(call.api().folders);
    call.api().folder_mark.set(call.gateway().runtime());
    call.answer_no_content();
  });
}

void get_peers(const Call& call) {
  Control& control = call.api().control;
  control.workers().sum(
      peers_report, [call, shards = control.served()](const PeersReport& all) { call.answer_for(shards, all.view()); });
}

/// A guess will do, since the handler checks the request and reads whatever this leaves out.
custody::Lookup lookup_of(const io::HttpRequest& request, Direction direction) {
  custody::Lookup lookup{.sent = direction != Direction::kInbound, .received = direction != Direction::kOutbound};
  if (const auto id = request.parameter("id")) {
    lookup.ids.emplace_back(*id);
  } else if (request.path.size() == 3 && request.method != "POST") {
    lookup.after = parse_seq(request.parameter("after").value_or("0"), "").value_or(0);
    lookup.count = custody::kMaxPageBatches;
  } else if (direction == Direction::kInbound) {
    const uint64_t seq = parse_seq(request.path[3], "").value_or(0);
    // The batch before it has the chain that a reader shows.
    lookup.after = seq - std::min<uint64_t>(seq, 2);
    lookup.count = request.path.back() == "onward" ? custody::kMaxPageBatches + 1 : seq - lookup.after;
  } else {
    if (const auto after = request.headers.find("After")) lookup.ids.push_back(io::percent_decode(*after).value_or(""));
    if (request.path.size() > 3) lookup.ids.push_back(request.path[3]);
  }
  return lookup;
}

/// Only those are counted, so that a full budget stops no collection and ends no lease.
bool may_wait(const io::HttpRequest& request) {
  return request.parameter("wait") || (request.path[1] == "outbox" && request.method != "GET");
}

/// Adapts a handler of `/v1/COLLECTION/PEER`, or of `/v1/COLLECTION/PEER/ITEM`.
template <Direction direction, auto handler>
void with_peer(const Call& call) {
  const std::optional<ChannelId> found = find_channel(call, call.request().path[2], direction);
  if (!found) return;
  const custody::Side side = direction == Direction::kInbound ? custody::Side::kInbox : custody::Side::kOutbox;
  if (may_wait(call.request()) && !call.looks_again() && !call.reserve(found->peer, side, RequestBudget::kRequestBytes))
    return call.refuse(busy_refusal());
  call.gateway().custody(*found).prefetch(*found, lookup_of(call.request(), direction), [call, channel = *found] {
    if (call.gateway().is_displaced()) return call.refuse_as_displaced();
    if constexpr (std::is_invocable_v<decltype(handler), const Call&, ChannelId>) {
      handler(call, channel);
    } else {
      handler(call, channel, call.request().path[3]);
    }
  });
}

}  // namespace

struct Route {
  std::string_view method;
  /// `*` stands for any one segment.
  std::vector<std::string_view> path;
  Subject subject;
  void (*handler)(const Call&);
  node::Permission permission;
  Honoured honoured;

  [[nodiscard]] bool is_rare_change() const {
    return permission.scopes.front() == kResolve || permission.scopes.front() == kGroup;
  }
  [[nodiscard]] bool matches(const std::vector<std::string>& given) const {
    return std::ranges::equal(path, given, [](auto own, const auto& other) { return own == "*" || own == other; });
  }
};

namespace {

const std::vector<Route>& routes() {
  using enum Direction;
  using enum Subject;
  static const Honoured archive{{"bundle", "id", "first_day", "last_day", "after"}};
  static const std::vector<Route> all{
      {"PUT",
       {"v1", "outbox", "*", "*"},
       kOutbox,
       with_peer<kOutbound, put_batch>,
       {{kSend}, "submit"},
       {{"wait", "body", "details"},
        {"After", "After-Outcome", "Batch-Name", "Batch-Properties", "Batch-Expires", "Batch-Sent-Before", "Peer-Keys"},
        true}},
      {"DELETE",
       {"v1", "outbox", "*", "*"},
       kOutbox,
       with_peer<kOutbound, withdraw_batch>,
       {{kSend}, "withdraw"},
       {{"wait"}}},
      {"POST",
       {"v1", "outbox", "*"},
       kOutbox,
       with_peer<kOutbound, post_batches>,
       {{kSend}, "submit"},
       {.parameters = {"wait", "details"},
        .headers = {"After", "After-Outcome", "Peer-Keys", "Content-Type"},
        .forms = true}},
      {"GET", {"v1", "receipts", "*"}, kOutbox, with_peer<kOutbound, get_receipts>, {{kSend}}, {{"after", "wait"}}},
      {"GET",
       {"v1", "inbox", "*", "*", "onward"},
       kInbox,
       with_peer<kInbound, get_batches>,
       {{kRead}, "read"},
       {{"wait", "limit"}, {"Previous-Chain"}}},
      {"GET", {"v1", "outbox", "*", "*"}, kOutbox, with_peer<kOutbound, get_receipt>, {{kSend}}, {{"wait"}}},
      {"GET", {"v1", "inbox", "*", "collected"}, kInbox, with_peer<kInbound, get_collected>, {{kRead}}},
      {"GET", {"v1", "inbox", "*", "lease"}, kInbox, with_peer<kInbound, get_lease>, {{kRead, kCollect, kStatus}}},
      {"POST", {"v1", "inbox", "*", "lease"}, kInbox, with_peer<kInbound, take_lease>, {{kCollect}}},
      {"POST", {"v1", "inbox", "*", "lease", "renew"}, kInbox, with_peer<kInbound, renew_lease>, {{kCollect}}},
      {"POST", {"v1", "inbox", "*", "lease", "take-over"}, kInbox, with_peer<kInbound, waive_sender>, {{kCollect}}},
      {"GET",
       {"v1", "inbox", "*", "*"},
       kInbox,
       with_peer<kInbound, get_batch>,
       {{kRead}, "read"},
       {{"wait"}, {"Previous-Chain", "Range", "If-Range", "If-Match", "If-None-Match"}}},
      {"GET", {"v1", "inbox", "*"}, kInbox, with_peer<kInbound, list_batches>, {{kRead}}, {{"after", "id"}}},
      {"GET", {"v1", "inbox", "*", "*", "receipt"}, kInbox, with_peer<kInbound, get_proof>, {{kRead}}},
      {"GET", {"v1", "inbox"}, kAllInboxes, list_all_batches, {{kRead}}, {{"after", "wait", "channel"}}},
      {"GET", {"v1", "outbox", "*"}, kOutbox, with_peer<kOutbound, list_sent>, {{kSend}}, {{"after", "id"}}},
      {"POST", {"v1", "lookups", "*"}, kOutbox, with_peer<kOutbound, look_up_sent>, {{kSend}}},
      {"GET", {"v1", "archive"}, kBank, get_archive, {{kSend, kRead}}},
      {"GET", {"v1", "archive", "*", "sent"}, kArchive, with_peer<kEitherOrNone, get_archive_page>, {{kSend}}, archive},
      {"GET",
       {"v1", "archive", "*", "received"},
       kArchive,
       with_peer<kEitherOrNone, get_archive_page>,
       {{kRead}},
       archive},
      {"GET", {"v1", "trace", "*", "*"}, kBothBoxes, with_peer<kEither, trace_batch>, {{kStatus}}, {{"property"}}},
      {"POST", {"v1", "folders"}, kBank, take_folder_report, {{kSend}}},
      {"POST", {"v1", "inbox", "*", "collected"}, kInbox, with_peer<kInbound, mark_collected>, {{kCollect}, "collect"}},
      {"GET", {"v1", "forks", "*"}, kOutbox, with_peer<kOutbound, get_fork>, {{kSend, kResolve}}, {{"after"}}},
      {"POST", {"v1", "forks", "*", "resolve"}, kOutbox, with_peer<kOutbound, resolve_fork>, {{kResolve}, "resolve"}},
      {"POST", {"v1", "statements", "*", "sent"}, kOutbox, with_peer<kEitherOrNone, state_sent>, {{kResolve}, "state"}},
      {"POST",
       {"v1", "statements", "*", "received"},
       kInbox,
       with_peer<kEitherOrNone, state_received>,
       {{kResolve}, "state"}},
      {"GET", {"v1", "sessions"}, kSessions, get_sessions, {{kStatus}}, {{"peer"}}},
      {"GET", {"v1", "group"}, kBank, get_group, {{kStatus, kGroup}}},
      {"GET", {"v1", "group", "self"}, kMember, get_self, {{kSend, kRead, kStatus}}},
      {"PUT", {"v1", "group"}, kBank, put_group, {{kGroup}, "create_group"}, {{"wait"}}},
      {"POST", {"v1", "group", "takeover"}, kBank, post_takeover, {{kGroup}, "take_over"}},
      {"PUT", {"v1", "group", "members", "*"}, kBank, put_member, {{kGroup}, "add_member"}},
      {"DELETE", {"v1", "group", "members", "*"}, kBank, delete_member, {{kGroup}, "remove_member"}},
      {"GET", {"v1", "peers"}, kBank, get_peers, {{kSend, kRead, kStatus}}},
  };
  return all;
}

const Route* find_route(const io::HttpRequest& request) {
  const std::string_view method = request.method == "HEAD" ? "GET" : std::string_view(request.method);
  const auto found = std::ranges::find_if(
      routes(), [&](const Route& route) { return route.method == method && route.matches(request.path); });
  return found != routes().end() ? &*found : nullptr;
}

/// The name of the peer that a routed request is about, if it is about one.
std::optional<std::string_view> peer_named(const io::HttpRequest& request) {
  if (request.path.size() < 2 || request.path[1] == "group") return std::nullopt;
  return request.path.size() > 2 ? request.path[2] : request.parameter("peer");
}

std::optional<NodeId> peer_of(const Gateway& gateway, const io::HttpRequest& request) {
  const std::optional<std::string_view> name = peer_named(request);
  return name ? gateway.map().network.find_node(*name) : std::nullopt;
}

void ask_if_catching_up(Control& control, const io::HttpRequest& request, NodeId peer, Workers::Reply<bool> done) {
  const auto look = [route = find_route(request), channel = ChannelId(peer, channel_of(request))](
                        const Gateway& gateway, const Workers::Reply<bool>& reply) {
    const auto uses = [route](Subject box) {
      return route != nullptr && (route->subject == box || route->subject == Subject::kBothBoxes);
    };
    const custody::Custody& custody = gateway.custody(channel);
    reply((uses(Subject::kOutbox) && gateway.sends_to(channel) && custody.outbox_stats(channel).catching_up) ||
          (uses(Subject::kInbox) && gateway.receives_from(channel) && custody.inbox_stats(channel).catching_up));
  };
  control.workers().ask<bool>(control.worker_of(peer), look, std::move(done));
}

/// `group create` waits for the requests that have no router to repeat them, and could not wait for this one.
bool is_long_poll(const io::HttpRequest& request) {
  return request.method == "GET" && parse_wait(request, 0s).value_or(0s) > kDefaultPutWait;
}

/// For what it means, or because it lies outside its token's reach.
std::optional<Rejection> find_fault(const io::HttpRequest& request, const Route& route,
                                    const node::Admission& admission) {
  const std::optional<std::string_view> peer = peer_named(request);
  if (const Status meant = check_meaning(request, route.honoured, peer.has_value()); !meant)
    return Rejection::of({custody::Refusal::Code::kInvalid, meant.error().message});
  const Status within = admission.reach ? check_reach(*admission.reach, route.subject, request, peer) : Status();
  return within ? std::nullopt : std::optional(Rejection{403, "forbidden", within.error().message});
}

void refuse_unrouted(const Call& call) {
  std::string allowed;
  for (const Route& route : routes()) {
    if (!route.matches(call.request().path) || allowed.find(route.method) != std::string::npos) continue;
    allowed.append(allowed.empty() ? "" : ", ").append(route.method == "GET" ? "GET, HEAD" : route.method);
  }
  if (allowed.empty()) {
    return call.refuse(404, "not_found",
                       "no such path: docs/openapi.json lists them. Write a / in a batch's id as %2F");
  }
  io::HttpResponse response = io::HttpResponse::error(405, "method_not_allowed", "this path takes " + allowed);
  response.headers.add("Allow", allowed);
  call.exchange().respond(std::move(response));
}

void serve_here(Gateway& gateway, Admitted request) {
  serve_call({*gateway.api, std::move(request.exchange), std::move(request.admission)});
}

}  // namespace

void serve_call(const Call& call) {
  if (call.gateway().is_displaced()) return call.refuse_as_displaced();
  const Route* route = find_route(call.request());
  route != nullptr ? route->handler(call) : refuse_unrouted(call);
}

Api::Api(Control& control, const node::ApiSettings& settings)
    : access_(control.front().runtime(), settings, {kScopes.begin(), kScopes.end()},
              node::audit_author(control.membership()), control.front().map().version),
      batch_audit_(control, access_.audit()),
      map_audit_(access_.audit(), control.membership().settings()),
      founding_(control, requests()),
      state_{control.front(), control, founding_, RequestBudget(held_bytes_),
             FolderMark(control.membership().settings().data_dir)} {
  access_.audit().add({.action = "start", .detail = RELAYMESH_VERSION});
  const auto audit_map = [this, &membership = control.membership()] {
    access_.audit().set_author(node::audit_author(membership), membership.map()->version);
    map_audit_.take(*membership.map());
  };
  audit_map();
  control.membership().on_change(lifetime_.guard(audit_map));
  attach(state_);
  for (size_t worker = 0; control.workers().are_apart() && worker < control.workers().count(); ++worker) {
    attach(*worker_states_.emplace_back(new ApiState{control.workers().at(worker), control, founding_,
                                                     RequestBudget(held_bytes_), state_.folder_mark}));
  }
  if (state_.gateway.is_lone()) return;
  routes_all_ = true;
  start_router();
  join_group();
}

Api::~Api() {
  state_.control.workers().halt();
  server_.reset();
  worker_audits_.clear();
  for (const std::unique_ptr<ApiState>& state : worker_states_) {
    state->gateway.on_stored = [] {};
    state->gateway.on_checked = [](NodeId) {};
  }
  worker_states_.clear();
}

Status Api::listen() {
  Control& control = state_.control;
  Workers& workers = control.workers();
  node::ApiRoutes routes{.handler = std::bind_front(&Api::handle, this),
                         .threads = std::max(kLeastApiThreads, workers.count()),
                         .make_diverter = std::bind_front(&Api::make_diverter, this),
                         .gather_metrics = std::bind_front(gather_metrics, std::ref(control)),
                         .ask_if_ready = std::bind_front(&Control::check_ready, &control)};
  const auto add_lines = [this](std::vector<node::AuditLine>& lines) {
    for (node::AuditLine& line : lines) access_.audit().add(std::move(line));
    batch_audit_.look_soon();
  };
  for (size_t worker = 0; !routes_all_ && worker < worker_states_.size(); ++worker) {
    routes.other_loops.push_back(&workers.at(worker).loop());
    worker_audits_.emplace_back(workers, workers.at(worker).loop(), add_lines);
  }
  RM_ASSIGN(server_, node::ApiServer::listen(state_.gateway.loop(), access_, std::move(routes)));
  return {};
}

io::HttpDiverter Api::make_diverter() {
  if (routes_all_ || worker_audits_.empty()) return nullptr;
  // Of this object's members, a handler reads only those that stay as they are while the workers run.
  return [this, gate = access_.gate(), placement = state_.control.placement(), unrouted = unrouted_,
          &clock = state_.gateway.loop()](const io::HttpRequest& request) -> std::optional<io::HttpDiversion> {
    const Route* route = find_route(request);
    const std::optional<std::string_view> peer = route != nullptr ? peer_named(request) : std::nullopt;
    if (!peer || route->is_rare_change() || is_long_poll(request)) return std::nullopt;
    std::shared_ptr<node::Admission> admission = gate.admit(request, route->permission, clock.wall_time());
    if (!admission || find_fault(request, *route, *admission)) return std::nullopt;
    const size_t worker = placement->store_of(std::string(*peer));
    auto serve = [this, worker, route,
                  admission = holding(std::move(admission), unrouted)](io::HttpExchangePtr exchange) {
      worker_audits_[worker].lines().follow(*exchange, admission, route->permission.action);
      if (route->permission.action == "read") exchange->keep(downloads_);
      const Call call(*worker_states_[worker], std::move(exchange), admission);
      call.gateway().is_displaced() ? call.refuse_as_displaced() : route->handler(call);
    };
    return io::HttpDiversion{worker, std::move(serve)};
  };
}

void Api::stop_diverting() {
  state_.control.workers().halt();
  server_->http().leave_other_loops();
  worker_audits_.clear();
}

void Api::attach(ApiState& state) {
  const Task wake_polls = lifetime_.guard([this] {
    ++state_.inbox_news;
    state_.inbox_polls.wake();
  });
  state.gateway.api = &state;
  state.gateway.on_stored = lifetime_.guard([&state, wake_polls] {
    if (std::exchange(state.is_polled, false)) state.control.workers().tell_control(wake_polls);
  });
  state.gateway.on_checked = lifetime_.guard([&state](NodeId to) { state.lobby.wake(to); });
}

void Api::join_group() {
  router_->join(*state_.gateway.group());
  batch_audit_.join(*state_.gateway.group());
}

void Api::start_router() {
  if (router_) return;
  const auto end_transfers = [this](group::ShardId shard) {
    state_.control.workers().tell_all([shard](Gateway& gateway) {
      gateway.api->transfers.end_those_with([shard](NodeId peer) { return group::shard_of(peer) == shard; });
    });
  };
  const auto reserve = [this](const Admitted& request, uint64_t bytes) {
    const Call call(state_, request.exchange, request.admission);
    const NodeId peer = peer_of(state_.gateway, call.request()).value_or(state_.gateway.self());
    if (call.request().method != "GET" ||
        call.reserve(peer, custody::Side::kInbox, std::min(bytes, RequestBudget::kMostDownloadBytes)))
      return true;
    call.refuse(busy_refusal());
    return false;
  };
  router_ = std::make_unique<Router>(state_.gateway,
                                     Router::Api{std::bind_front(peer_of, std::cref(state_.gateway)),
                                                 std::bind_front(ask_if_catching_up, std::ref(state_.control)),
                                                 std::bind_front(&Api::serve, this), end_transfers, reserve});
}

Founding::Requests Api::requests() {
  return {.keep =
              [this] {
                routes_all_ = true;
                server_->http().set_diverter(nullptr);
                start_router();
              },
          .can_all_be_repeated = [this] { return unrouted_.use_count() == 1 && router_->can_repeat_all(); },
          .would_disturb =
              [this] {
                return state_.transfers.leases() > 0 || downloads_.use_count() > 1 || router_->has_collectors_request();
              },
          .withdraw =
              [this] {
                router_->withdraw();
                stop_diverting();
              },
          .join = [this] { join_group(); }};
}

void Api::handle(io::HttpExchangePtr exchange) {
  static const node::Permission any_token;
  const io::HttpRequest& request = exchange->request();
  const Route* route = find_route(request);
  auto admission = access_.admit(*exchange, route != nullptr ? route->permission : any_token);
  if (!admission) {
    ++state_.refusals[access_.allows(request, any_token) ? "forbidden" : "unauthorized"];
    return;
  }
  if (route == nullptr || request.method == "GET") return dispatch(exchange, admission, route);
  batch_audit_.look_soon();
  if (!route->is_rare_change()) return dispatch(exchange, admission, route);
  access_.once_recorded([=, this] { dispatch(exchange, admission, route); });
}

void Api::dispatch(const io::HttpExchangePtr& exchange, const std::shared_ptr<node::Admission>& admission,
                   const Route* route) {
  const io::HttpRequest& request = exchange->request();
  const Call call(state_, exchange, admission);
  if (state_.gateway.is_displaced()) return call.refuse_as_displaced();
  if (route == nullptr) return refuse_unrouted(call);
  if (const auto fault = find_fault(request, *route, *admission)) {
    if (fault->status == 403) access_.note_out_of_reach(request, *admission, route->permission);
    return call.refuse(*fault);
  }
  if (request.path[1] == "group") return route->handler(call);
  if (!routes_all_ && !is_long_poll(request)) {
    Admitted held{exchange, holding(admission, unrouted_)};
    if (!worker_states_.empty()) return serve(std::move(held));
    return route->handler({state_, std::move(held.exchange), std::move(held.admission)});
  }
  start_router();
  if (!peer_named(request))
    return gather(state_.gateway.runtime(), members_of(state_.gateway, *router_), lifetime_, {exchange, admission});
  const std::optional<NodeId> peer = peer_of(state_.gateway, request);
  peer ? router_->send_to_owner({exchange, admission}, *peer) : route->handler(call);
}

void Api::serve(Admitted request) {
  const auto peer = worker_states_.empty() ? std::nullopt : peer_of(state_.gateway, request.exchange->request());
  if (!peer) return serve_here(state_.gateway, std::move(request));
  cross_to_worker(state_.control.workers(), state_.control.worker_of(*peer), std::move(request), serve_here,
                  downloads_);
}

}  // namespace relaymesh::gateway
