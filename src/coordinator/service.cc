#include "coordinator/service.h"

#include <charconv>

#include "base/files.h"
#include "coordinator/dashboard.h"
#include "coordinator/views.h"
#include "io/log.h"
#include "network/signed_map.h"
#include "node/api.h"

namespace relaymesh::coordinator {
namespace {

using io::HttpResponse;

constexpr uint64_t kMostWaitSeconds = 600;
constexpr size_t kOrdinaryReportBytes = 128 * 1024;
constexpr long kMostLargeUploads = 16;
constexpr std::chrono::days kOldestPage{1000};
/// Clocks may differ by hours.
constexpr std::chrono::days kNewestPage{2};

enum class Caller : uint8_t { kNode, kOperator };

/// Zero if it is missing. Nothing, with 400 answered, if it is not a whole number.
std::optional<uint64_t> query_number(io::HttpExchange& exchange, std::string_view name) {
  const auto found = exchange.request().query.find(name);
  if (found == exchange.request().query.end()) return 0;
  uint64_t number = 0;
  const char* end = found->second.data() + found->second.size();
  if (std::from_chars(found->second.data(), end, number) == std::from_chars_result{end, std::errc()}) return number;
  exchange.respond(HttpResponse::error(400, "bad_request", fmt::format("`{}` must be a whole number", name)));
  return std::nullopt;
}

HttpResponse binary(Buffer body) {
  HttpResponse response{.body = std::move(body)};
  response.headers.add("Content-Type", "application/octet-stream");
  return response;
}

std::optional<HttpResponse> nothing_yet(bool last_chance) {
  return last_chance ? std::optional(HttpResponse{.status = 204}) : std::nullopt;
}

}  // namespace

Service::Service(io::EventLoop& loop, Settings settings, node::SignedMap map)
    : loop_(loop),
      settings_(std::move(settings)),
      current_(std::move(map)),
      run_name_(to_hex(loop.random().array<16>())),
      ledger_(std::make_shared<LedgerStore>(settings_.data_dir / node::kLedgerFolder)),
      waiters_(loop),
      adviser_(loop, settings_.planning, [this] { waiters_.wake(); }) {
  adviser_.set_map(current_.map);
}

void Service::handle(Exchange exchange) {
  struct Route {
    std::string_view method;
    std::string_view name;
    size_t arguments;
    Caller caller;
    void (Service::*serve)(Exchange);
  };
  static constexpr Route kRoutes[] = {
      {"GET", "map", 0, Caller::kNode, &Service::get_map},
      {"GET", "advice", 1, Caller::kNode, &Service::get_advice},
      {"POST", "status", 0, Caller::kNode, &Service::post_status},
      {"POST", "ledger", 0, Caller::kNode, &Service::post_ledger_page},
      {"PUT", "map", 0, Caller::kOperator, &Service::put_map},
      {"GET", "allocation", 0, Caller::kOperator, &Service::get_allocation},
      {"GET", "ledger", 1, Caller::kOperator, &Service::get_ledger_day},
      {"GET", "overview", 0, Caller::kOperator, &Service::get_overview},
      {"GET", "sessions", 2, Caller::kOperator, &Service::get_session},
  };
  const io::HttpRequest& request = exchange->request();
  for (const Route& route : kRoutes) {
    if (request.method != route.method || request.path.size() != 2 + route.arguments || request.path[0] != "v1" ||
        request.path[1] != route.name) {
      continue;
    }
    const bool as_node =
        route.caller == Caller::kNode && (settings_.api.token.empty() || !request.bears(settings_.api.token));
    if (node::admit(*exchange, as_node ? settings_.node_token : settings_.api.token)) (this->*route.serve)(exchange);
    return;
  }
  exchange->respond(dashboard_file(request).value_or(HttpResponse::error(404, "not_found", "there is no such page")));
}

void Service::write_metrics(io::Metrics& metrics) const {
  coordinator::write_metrics(metrics, overview());
  metrics.counter("refused_reports_total", "Statuses and ledger pages that were malformed or not an enrolled bank's.",
                  refused_reports_);
}

void Service::reload_map_file() {
  const Result<node::SignedMap> newest = node::load_map(settings_);
  if (!newest) return io::log_warning("map_file_unusable", {{"reason", newest.error().message}});
  publish(newest->bytes);
}

void Service::wait(Exchange exchange, Waiters::Answer answer) {
  if (const auto seconds = query_number(*exchange, "wait")) {
    waiters_.add(exchange, std::chrono::seconds(std::min(*seconds, kMostWaitSeconds)), std::move(answer));
  }
}

void Service::get_map(Exchange exchange) {
  const auto after = query_number(*exchange, "after");
  if (!after) return;
  wait(exchange, [this, after = *after](bool last_chance) {
    return current_.map->version > after ? binary(current_.bytes) : nothing_yet(last_chance);
  });
}

void Service::put_map(Exchange exchange) {
  exchange->read_whole_body(network::kMaxSignedMapBytes,
                            [this, exchange](Buffer bytes) { exchange->respond(publish(std::move(bytes))); });
}

HttpResponse Service::publish(Buffer signed_map) {
  if (std::ranges::equal(signed_map.view(), current_.bytes.view())) return {.status = 204};
  Result<node::SignedMap> next = node::accept_map(settings_, current_.map, std::move(signed_map));
  const Status kept =
      next.and_then([&](const auto& map) { return replace_file(kept_map_path(settings_), map.bytes.view()); });
  if (!kept) {
    io::log_warning("map_refused", {{"reason", kept.error().message}});
    return HttpResponse::error(next ? 507 : 422, next ? "disk_failed" : "map_refused", kept.error().message);
  }
  current_ = std::move(*next);
  io::log_info("map_changed", {{"version", current_.map->version}});
  adviser_.set_map(current_.map);
  waiters_.wake();
  return {.status = 204};
}

void Service::get_advice(Exchange exchange) {
  const std::optional<NodeId> bank = current_.map->network.find_node(exchange->request().path[2]);
  if (!bank || current_.map->network.is_relay(*bank)) {
    return exchange->respond(HttpResponse::error(404, "unknown_peer", "the coordinator's map has no such bank"));
  }
  const auto after = query_number(*exchange, "after");
  if (!after) return;
  wait(exchange, [this, bank = *bank, after = *after](bool last_chance) {
    const Tier* tier = adviser_.tier();
    const bool news = tier != nullptr && tier->banks.at(bank).tag != after;
    return news ? binary(tier->banks.at(bank).message) : nothing_yet(last_chance);
  });
}

void Service::get_allocation(Exchange exchange) {
  wait(exchange, [this](bool last_chance) -> std::optional<HttpResponse> {
    const bool is_final = adviser_.tier() != nullptr && adviser_.tier()->is_final;
    if (!is_final && !last_chance) return std::nullopt;
    return HttpResponse::json(is_final ? 200 : 202, allocation_json(overview()));
  });
}

void Service::read_report(Exchange exchange, node::ReportKind kind,
                          std::function<Status(const node::Report&, const Buffer&)> take) {
  const auto open = [this, kind, take = std::move(take)](const Buffer& bytes) -> Status {
    RM_ASSIGN(const node::Report report, node::open_report(kind, bytes.view()));
    const network::Map& map = *current_.map;
    if (!map.network.has(report.bank) || map.network.is_relay(report.bank) ||
        std::ranges::count(map.enrolment(report.bank).keys, report.signer) == 0) {
      return fail("version {} of the map does not accept this key from a bank", map.version);
    }
    return take(report, bytes);
  };
  // Anyone with the nodes' token can start uploads, and the signature comes to light only at the end.
  std::shared_ptr<char> turn;
  if (exchange->request().content_length.value_or(node::kMaxMessageBytes) > kOrdinaryReportBytes) {
    if (large_uploads_.use_count() > kMostLargeUploads) {
      return exchange->respond(HttpResponse::error(429, "busy", "too many large reports are arriving; try again"));
    }
    turn = large_uploads_;
  }
  exchange->read_whole_body(node::kMaxMessageBytes, [this, exchange, open, turn](const Buffer& bytes) {
    if (const Status taken = open(bytes); !taken) {
      ++refused_reports_;
      exchange->respond(HttpResponse::error(400, "report_refused", taken.error().message));
    }
  });
}

void Service::post_status(Exchange exchange) {
  read_report(exchange, node::ReportKind::kStatus,
              [this, exchange](const node::Report& report, const Buffer&) -> Status {
                RM_ASSIGN(node::GatewayStatus status, node::decode_status(report.body, current_.map->network));
                board_.take(report.bank, std::move(status), loop_.now());
                exchange->respond(HttpResponse::text(200, "text/plain", run_name_));
                return {};
              });
}

void Service::post_ledger_page(Exchange exchange) {
  const auto take = [this, exchange](const node::Report& report, const Buffer& bytes) -> Status {
    RM_ASSIGN(node::LedgerPage page, node::decode_ledger_page(report.body));
    const node::Day today = node::day_of(loop_.wall_time());
    if (page.day < today - kOldestPage || page.day > today + kNewestPage) {
      return fail("the page is for {}, and today is {}; check the clocks", node::to_text(page.day),
                  node::to_text(today));
    }
    for (const auto& [link, counts] : page.lines) {
      if (current_.map->network.has(std::max(link.from, link.to))) continue;
      return fail("the page names a node that version {} of the map lacks", current_.map->version);
    }
    answer_from_disk(exchange, [ledger = ledger_, bank = report.bank, page = std::move(page), bytes] {
      return ledger->keep(bank, page, bytes.view()).map([] { return Bytes(); });
    });
    return {};
  };
  read_report(exchange, node::ReportKind::kLedgerPage, take);
}

void Service::get_ledger_day(Exchange exchange) {
  const std::optional<node::Day> day = node::parse_day(exchange->request().path[2]);
  if (!day) return exchange->respond(HttpResponse::error(400, "bad_request", "write the day as YYYY-MM-DD"));
  answer_from_disk(exchange, [ledger = ledger_, day = *day] { return ledger->read_day(day); });
}

void Service::answer_from_disk(Exchange exchange, std::function<Result<Bytes>()> job) {
  auto result = std::make_shared<Result<Bytes>>();
  loop_.offload(
      Work::kDisk, [result, job = std::move(job)] { *result = job(); },
      [result, exchange] {
        if (*result) return exchange->respond(binary(Buffer::copy_of(**result)));
        io::log_error("ledger_failed", {{"reason", result->error().message}});
        exchange->respond(HttpResponse::error(507, "disk_failed", result->error().message));
      });
}

void Service::get_overview(Exchange exchange) { exchange->respond(HttpResponse::json(200, overview_json(overview()))); }

void Service::get_session(Exchange exchange) {
  const network::Network& network = current_.map->network;
  const std::optional<NodeId> from = network.find_node(exchange->request().path[2]);
  const std::optional<NodeId> to = network.find_node(exchange->request().path[3]);
  const network::Session* session = from && to ? network.find_session(*from, *to) : nullptr;
  if (session == nullptr)
    return exchange->respond(HttpResponse::error(404, "unknown_peer", "the map has no such session"));
  const Overview now = overview();
  exchange->respond(HttpResponse::json(200, session_json(now, now.sessions[session - network.sessions().data()])));
}

Overview Service::overview() const {
  std::optional<Duration> to_deadline;
  if (settings_.close_deadline) {
    const WallTime now = loop_.wall_time();
    const Duration ahead = node::day_of(now) + *settings_.close_deadline - now;
    to_deadline = ahead > Duration{} ? ahead : ahead + 24h;
  }
  return survey(*current_.map, adviser_.tier(), board_, loop_.now(), to_deadline);
}

}  // namespace relaymesh::coordinator
