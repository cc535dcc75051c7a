#include "coordinator/service.h"

#include <fmt/format.h>

#include "base/files.h"
#include "coordinator/answers.h"
#include "coordinator/dashboard.h"
#include "coordinator/metrics.h"
#include "coordinator/views.h"
#include "io/log.h"
#include "network/authority.h"
#include "node/key_proof.h"
#include "node/reporter.h"

namespace relaymesh::coordinator {
namespace {

using io::HttpResponse;

constexpr uint64_t kMostWaitSeconds = 600;
constexpr Duration kListenFor = 500ms;

enum class Caller : uint8_t { kNode, kOperator };

}  // namespace

Service::Service(io::EventLoop& loop, Settings settings, node::SignedMap map, node::AuditAuthor author)
    : loop_(loop),
      settings_(std::move(settings)),
      author_(std::move(author)),
      access_(loop, settings_.api, {kScopes.begin(), kScopes.end()}, author_, map.map->version),
      shelf_(map),
      run_name_(to_hex(loop.random().array<16>())),
      refused_maps_(map.file_was_refused ? 1 : 0),
      ledger_(std::make_shared<LedgerStore>(settings_.data_dir / node::kLedgerFolder)),
      kept_ages_(loop, settings_.data_dir / "backlogs", map.map->network),
      board_(loop.now(), kept_ages_.ages()),
      incidents_(loop, settings_, *map.map),
      waiters_(loop),
      adviser_(loop, settings_.planning, [this] { waiters_.wake(); }),
      keep_timer_(loop, [this] { keep_current_map(); }) {
  access_.set_node_token(settings_.node_token);
  keep_current_map();
  if (!map.map->salted_planning_digest) {
    io::log_warning("map_has_no_views", {{"advice", "every node gets the whole map until you sign the next version"}});
  }
  adviser_.set_map(std::move(map.map));
  watch_timer_.set_after(node::Reporter::kGatewayEvery);
}

void Service::on_listening() {
  access_.audit().add({.action = "start", .detail = RELAYMESH_VERSION});
  map_audit_.take(map());
}

Status Service::follow_peers() {
  RM_ASSIGN(peers_, node::CoordinatorClient::create(loop_, settings_.peers, no_keys_));
  const auto take = [this](Buffer bytes) {
    return publish(std::move(bytes), true).map_error([](auto why) { return why.second; });
  };
  for (const auto& peer : peers_) {
    peer_polls_.emplace_back(
        loop_, std::span(&peer, 1),
        node::LongPoll::Subject{"map", [this] { return node::map_question(settings_, shelf_.map()); }, take});
    backfills_.emplace_back(loop_, settings_, shelf_, incidents_, *peer);
  }
  return {};
}

void Service::handle(const io::HttpExchangePtr& exchange) {
  struct Route {
    std::string_view method;
    std::string_view name;
    size_t arguments;
    Caller caller;
    void (Service::*serve)(const Call&);
    /// For a caller that proves no node's key.
    node::Permission permission;
  };
  static const Route kRoutes[] = {
      {"GET", "map", 0, Caller::kNode, &Service::get_map, {{kPublish, kLedger, kStatus}}},
      {"GET", "advice", 1, Caller::kNode, &Service::get_advice, {{kStatus}}},
      {"POST", "status", 0, Caller::kNode, &Service::post_status, {{node::kAllScopes}}},
      {"POST", "ledger", 0, Caller::kNode, &Service::post_ledger_page, {{node::kAllScopes}}},
      {"PUT", "map", 0, Caller::kOperator, &Service::put_map, {{kPublish}, "publish"}},
      {"GET", "maps", 1, Caller::kOperator, &Service::get_archived_map, {{kPublish, kLedger}}},
      {"GET", "allocation", 0, Caller::kOperator, &Service::get_allocation, {{kStatus}}},
      {"GET", "ledger", 1, Caller::kOperator, &Service::get_ledger_day, {{kLedger}, "read"}},
      {"GET", "overview", 0, Caller::kOperator, &Service::get_overview, {{kStatus}}},
      {"GET", "sessions", 2, Caller::kOperator, &Service::get_session, {{kStatus}}},
      {"GET", "links", 0, Caller::kOperator, &Service::get_links, {{kStatus}}},
      {"GET", "nodes", 0, Caller::kOperator, &Service::get_nodes, {{kStatus}}},
      {"GET", "nodes", 1, Caller::kOperator, &Service::get_node, {{kStatus}}},
      {"POST", "may-stop", 0, Caller::kOperator, &Service::post_may_stop, {{kStatus}}},
      {"GET", "history", 0, Caller::kOperator, &Service::get_history, {{kStatus}}},
      {"GET", "bill", 1, Caller::kOperator, &Service::get_bill, {{kLedger}}},
      {"GET", "incidents", 1, Caller::kOperator, &Service::get_incidents, {{kStatus, kLedger}}},
  };
  const io::HttpRequest& request = exchange->request();
  for (const Route& route : kRoutes) {
    if (request.method != route.method || request.path.size() != 2 + route.arguments || request.path[0] != "v1" ||
        request.path[1] != route.name) {
      continue;
    }
    const bool as_node = request.headers.find(node::kKeyProofHeader).has_value();
    if (route.caller == Caller::kNode && as_node) {
      if (const std::optional<Call> call = admit_node(exchange)) (this->*route.serve)(*call);
    } else if (access_.admit(*exchange, route.permission)) {
      (this->*route.serve)({exchange});
    }
    return;
  }
  exchange->respond(dashboard_file(request).value_or(HttpResponse::error(404, "not_found", "there is no such page")));
}

std::optional<Service::Call> Service::admit_node(const io::HttpExchangePtr& exchange) {
  const io::HttpRequest& request = exchange->request();
  if (const Status valid = access_.check_certificate(request); !valid) {
    access_.turn_away(*exchange, valid.error().message);
    return std::nullopt;
  }
  if (!settings_.node_token.empty() && !request.bears(settings_.node_token) &&
      (!settings_.api.has_tokens() || !access_.allows(request, {{kNode}}))) {
    access_.turn_away(*exchange, "`coordinator.token` is not this coordinator's `node_token`");
    return std::nullopt;
  }
  if (const auto node = shelf_.identify(request, loop_.wall_time())) return Call{exchange, node};
  access_.turn_away(
      *exchange,
      fmt::format("version {} of the map has none of this node's keys; ask the operator to enrol it", map().version),
      {}, io::HttpHeaders().add(std::string(node::kTimeHeader), node::write_time(loop_.wall_time())));
  return std::nullopt;
}

void Service::write_metrics(io::Metrics& metrics) const {
  coordinator::write_metrics(metrics, overview());
  metrics.counter("refused_reports_total", "Statuses and ledger pages that were malformed or not an enrolled node's.",
                  refused_reports_);
  metrics.counter("refused_maps_total", "Maps from the operator or `map_file` that were refused.", refused_maps_);
}

void Service::set_audit_author(node::AuditAuthor author) {
  if (author.key.public_key() == author_.key.public_key()) return;
  author_ = std::move(author);
  access_.audit().set_author(author_, map().version);
  // The line tells the operator to forget the old key, so a head must have the new one first.
  access_.audit().when_synced(lifetime_.guard([this] {
    access_.audit().add({.action = "take_key"});
    access_.audit().sync_soon();
  }));
}

void Service::reload_map_file() {
  waiting_file_ = nullptr;
  has_reported_waiting_file_ = false;
  reload_timer_.cancel();
  const Result<node::SignedMap> file = node::newer_map_file(settings_, {shelf_.map()});
  if (!file) {
    ++refused_maps_;
    return io::log_warning("map_file_unusable", {{"reason", file.error().message}});
  }
  if (!file->map) return;
  if (must_hear_nodes_for(*file->map) || !check_wire_version(*file->map)) {
    waiting_file_ = file->map;
    return reload_timer_.set_within(0s);
  }
  if (const auto published = publish(file->bytes); published || published.error().first != 507) return;
  waiting_file_ = file->map;
  reload_timer_.set_after(kListenFor);
}

void Service::take_waiting_file() {
  reload_timer_.set_after(kListenFor);
  if (must_hear_nodes_for(*waiting_file_)) return;
  const Status spoken = check_wire_version(*waiting_file_);
  if (spoken) return reload_map_file();
  if (!std::exchange(has_reported_waiting_file_, true))
    io::log_warning("map_refused", {{"reason", spoken.error().message}});
}

Status Service::check_waiting_file(const network::Map& next, bool is_peers) const {
  if (!waiting_file_) return {};
  const Result<node::SignedMap> file = node::newer_map_file(settings_, {shelf_.map()});
  if (!file || !file->map || network::check_fits_shown_keys(*file->map, next)) return {};
  // The mesh has gone another way.
  if (is_peers && next.root != file->map->root && is_in_use(next)) return {};
  return fail(
      "the map is signed by an older quorum than version {} in `map_file`, or does not lead to it. That one waits for "
      "the "
      "nodes. If no node has that version, you may put the map in use back in its place",
      file->map->version);
}

Status Service::reload_node_token() {
  access_.set_node_token(settings_.node_token);
  if (settings_.node_token_file.empty()) return {};
  RM_ASSIGN(const std::string token, node::read_token_file(settings_.node_token_file));
  if (access_.is_operators_token(token) ||
      token == node::read_token_file(settings_.api.token_file).value_or(settings_.api.token)) {
    return fail("the node token, which every carrier holds, must differ from the operator's");
  }
  settings_.node_token = token;
  access_.set_node_token(token);
  return {};
}

void Service::wait(const Call& call, Waiters::Answer answer) {
  if (const auto seconds = query_number(*call.exchange, "wait")) {
    waiters_.add(call.exchange, std::chrono::seconds(std::min(*seconds, kMostWaitSeconds)), std::move(answer));
  }
}

void Service::get_map(const Call& call) {
  const auto after = query_number(*call.exchange, "after");
  if (!after) return;
  const std::optional<NodeId> enrolled =
      call.node && !call.node->withdrawn ? std::optional<NodeId>(call.node->id) : std::nullopt;
  if (enrolled) roll_call_.on_new_poll(*enrolled);
  wait(call, [this, is_node = call.node.has_value(), enrolled, asked = loop_.wall_time(), after = *after](
                 io::HttpExchange& exchange, bool) {
    const io::HttpRequest& request = exchange.request();
    const std::string root = to_hex(map().root);
    const bool conflicts = map().version == after && query_text(request, "root").value_or(root) != root;
    const bool may_widen = map().version == after && query_text(request, "outsider");
    if (map().version <= after && !conflicts && !may_widen) {
      if (!enrolled || !roll_call_.should_end_poll(*enrolled)) return false;
      exchange.respond({.status = 204});
      return true;
    }
    if (!is_node) {
      exchange.respond(binary(shelf_.bytes()));
      return true;
    }
    // The map that has come meanwhile may have withdrawn the key.
    const KnownNode node = shelf_.identify(request, asked).value_or(KnownNode{.withdrawn = true});
    if (may_widen && !conflicts && node.withdrawn) return false;
    respond_in_pieces(exchange, shelf_.view_for(node, query_text(request, "held").value_or("")));
    return true;
  });
}

void Service::put_map(const Call& call) {
  call.exchange->read_whole_body(network::kMaxSignedMapBytes, [this, exchange = call.exchange](Buffer bytes) {
    access_.once_recorded([this, exchange, bytes = std::move(bytes)] { answer_put(exchange, bytes); });
  });
}

void Service::answer_put(const io::HttpExchangePtr& exchange, const Buffer& signed_map) {
  if (const Result<network::Map> next = network::inspect_map(signed_map.view()); next && must_hear_nodes_for(*next)) {
    loop_.schedule(loop_.now() + kListenFor, lifetime_.guard([=, this] { answer_put(exchange, signed_map); }));
    return;
  }
  const auto published = publish(signed_map);
  if (published) return exchange->respond({.status = 204});
  const auto& [status, error] = published.error();
  exchange->respond(HttpResponse::error(status, status == 422 ? "map_refused" : "disk_failed", error.message));
}

bool Service::raises_wire(const network::Map& next) const {
  return network::wire_version_needed(next) > network::wire_version_needed(map()) && !is_in_use(next);
}

bool Service::is_in_use(const network::Map& next) const {
  size_t enrolled = 0;
  size_t using_it = 0;
  for (size_t place = 0; place < map().enrolments.size(); ++place) {
    if (map().enrolments[place].keys.empty()) continue;
    ++enrolled;
    const auto root = roots_in_use_.find(static_cast<NodeId>(place));
    if (root != roots_in_use_.end() && root->second == next.root) ++using_it;
  }
  return 2 * using_it > enrolled;
}

bool Service::must_hear_nodes_for(const network::Map& next) const {
  if (!raises_wire(next)) return false;
  const Duration up_for = loop_.now() - board_.started();
  // A bank that has been heard may have other members.
  if (up_for < 2 * node::Reporter::kGatewayEvery) return true;
  for (size_t place = 0; place < map().enrolments.size(); ++place) {
    const WatchedNode* node = board_.last_heard(static_cast<NodeId>(place));
    if (!map().enrolments[place].keys.empty() && (node == nullptr || !node->missing_members(loop_.now()).empty()))
      return up_for < 3 * node::Reporter::kRelayEvery / 2;
  }
  return false;
}

Status Service::check_wire_version(const network::Map& next) const {
  const uint32_t needed = network::wire_version_needed(next);
  if (!raises_wire(next)) return {};
  std::vector<std::string> behind;
  for (size_t place = 0; place < std::min(map().enrolments.size(), next.enrolments.size()); ++place) {
    const WatchedNode* node = board_.last_heard(static_cast<NodeId>(place));
    if (node == nullptr || next.enrolments[place].keys.empty()) continue;
    const std::string& name = next.network.nodes()[place].name;
    if (node->status.newest_wire_version < needed) behind.push_back(name);
    // One that is too old would come back, and count as a copy of stores that it cannot open.
    for (const uint32_t member : node->missing_members(loop_.now())) {
      if (!node->members.contains(member) || node->members.at(member).status.newest_wire_version < needed)
        behind.push_back(fmt::format("{}'s silent member {}", name, member));
    }
  }
  if (behind.empty()) return {};
  return fail(
      "the map needs version {} of the wire, which some nodes do not speak, or have not said so ({}); start, upgrade "
      "or remove them first: {:.500}",
      needed, behind.size(), fmt::format("{}", fmt::join(behind, ", ")));
}

Status Service::keep(const node::SignedMap& map) const {
  if (const auto seen = node::more_keys_seen(settings_, *map.map))
    RM_TRY(replace_file(node::seen_keys_path(settings_), seen->view()));
  RM_TRY(replace_file(node::archived_map_path(settings_, map.map->version), map.bytes.view()));
  RM_TRY(replace_file(node::map_copy_path(settings_), map.bytes.view()));
  return replace_file(node::kept_map_path(settings_), map.bytes.view());
}

void Service::keep_current_map() {
  const Status kept = keep({shelf_.map(), shelf_.bytes()});
  if (kept) return;
  io::log_error("write_failed", {{"reason", kept.error().message}});
  keep_timer_.set_after(1s);
}

tl::expected<void, std::pair<int, Error>> Service::publish(Buffer signed_map, bool is_peers) {
  if (std::ranges::equal(signed_map.view(), shelf_.bytes().view())) return {};
  Result<node::SignedMap> next = node::accept_map(settings_, shelf_.map(), std::move(signed_map));
  next = next.and_then([&](const node::SignedMap& accepted) -> Result<node::SignedMap> {
    RM_TRY(check_waiting_file(*accepted.map, is_peers));
    RM_TRY(check_wire_version(*accepted.map));
    return accepted;
  });
  if (const Status kept = next.and_then([this](const node::SignedMap& map) { return keep(map); }); !kept) {
    // A peer's map may only have lost a race with the same one.
    if (!next && !is_peers) ++refused_maps_;
    io::log_warning("map_refused", {{"reason", kept.error().message}});
    return tl::unexpected(std::pair(next ? 507 : 422, kept.error()));
  }
  board_.on_map_changed(map(), *next->map);
  shelf_.replace(std::move(*next));
  access_.audit().set_author(author_, map().version);
  map_audit_.take(map());
  io::log_info("map_changed", {{"version", map().version}});
  adviser_.set_map(shelf_.map());
  waiters_.wake();
  for (node::LongPoll& poll : peer_polls_) poll.restart();
  for (Backfill& backfill : backfills_) backfill.on_new_map();
  if (waiting_file_) reload_map_file();
  return {};
}

void Service::get_archived_map(const Call& call) {
  const std::optional<uint64_t> version = parse_number(call.argument(0));
  if (!version) return call.exchange->respond(HttpResponse::error(400, "bad_request", "the version must be a number"));
  answer_from_disk(
      loop_, call.exchange, [path = node::archived_map_path(settings_, *version)]() -> Result<HttpResponse> {
        if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
          return HttpResponse::error(404, "not_found", "this coordinator never had that version of the map");
        }
        RM_ASSIGN(const Bytes bytes, read_file(path, network::kMaxSignedMapBytes));
        return binary(Buffer::copy_of(bytes));
      });
}

void Service::get_advice(const Call& call) {
  const std::optional<NodeId> bank = map().network.find_node(call.argument(0));
  if (call.node && (call.node->withdrawn || call.node->id != bank)) {
    return call.exchange->respond(HttpResponse::error(403, "forbidden", "a bank's advice is only for its own keys"));
  }
  if (!bank || map().network.is_relay(*bank)) {
    return call.exchange->respond(HttpResponse::error(404, "unknown_peer", "the coordinator's map has no such bank"));
  }
  const auto after = query_number(*call.exchange, "after");
  if (!after) return;
  wait(call, [this, is_node = call.node.has_value(), asked = loop_.wall_time(), bank = *bank, after = *after](
                 io::HttpExchange& exchange, bool) {
    const Tier* tier = adviser_.tier();
    if (tier == nullptr || !tier->banks.contains(bank) || tier->banks.at(bank).tag == after) return false;
    if (is_node && shelf_.identify(exchange.request(), asked).value_or(KnownNode{.withdrawn = true}).withdrawn)
      return false;
    exchange.respond(binary(tier->banks.at(bank).message));
    return true;
  });
}

void Service::get_allocation(const Call& call) {
  wait(call, [this](io::HttpExchange& exchange, bool last_chance) {
    const bool is_final = adviser_.tier() != nullptr && adviser_.tier()->is_final;
    if (!is_final && !last_chance) return false;
    exchange.respond(HttpResponse::json(is_final ? 200 : 202, allocation_json(overview())));
    return true;
  });
}

void Service::get_overview(const Call& call) {
  const Overview now = overview();
  incidents_.note_outages(now.health);
  call.exchange->respond(HttpResponse::json(200, overview_json(now, incidents_.unexplained(map().network))));
}

void Service::get_session(const Call& call) {
  const network::Network& network = map().network;
  const std::optional<NodeId> from = network.find_node(call.argument(0));
  const std::optional<NodeId> to = network.find_node(call.argument(1));
  const Overview now = overview();
  const auto view =
      std::ranges::find_if(now.sessions, [&](const SessionView& one) { return one.from == from && one.to == to; });
  call.exchange->respond(view == now.sessions.end()
                             ? HttpResponse::error(404, "unknown_peer", "the map has no such session")
                             : HttpResponse::json(200, session_json(now, *view)));
}

void Service::get_links(const Call& call) { call.exchange->respond(HttpResponse::json(200, links_json(overview()))); }

void Service::get_nodes(const Call& call) { call.exchange->respond(HttpResponse::json(200, nodes_json(overview()))); }

void Service::get_node(const Call& call) {
  const std::optional<NodeId> node = map().network.find_node(call.argument(0));
  call.exchange->respond(node ? HttpResponse::json(200, node_json(overview(), incidents_.recent(map().network), *node))
                              : HttpResponse::error(404, "unknown_peer", "the map has no such node"));
}

std::optional<Duration> Service::to_deadline() const {
  if (!settings_.close_deadline) return std::nullopt;
  const WallTime now = loop_.wall_time();
  const Duration ahead = node::day_of(now) + *settings_.close_deadline - now;
  return ahead > Duration{} ? ahead : ahead + 24h;
}

void Service::keep_ages() {
  if (const auto ahead = to_deadline()) kept_ages_.keep(board_.ages(loop_.now() + *ahead - 24h), map().network);
}

Overview Service::overview() const {
  Overview overview = survey(map(), adviser_.tier(), board_, loop_.now(), to_deadline());
  overview.slack = slack_.of(map());
  return overview;
}

}  // namespace relaymesh::coordinator
