#pragma once

#include <gmock/gmock.h>

#include "base/files.h"
#include "coordinator/service.h"
#include "gateway/reporting/coordinator_link.h"
#include "io/run_until.h"
#include "network/signed_map.h"
#include "node/api.h"
#include "node/key_file.h"
#include "node/key_proof.h"
#include "support/enrolled_network.h"
#include "support/scripted_endpoint.h"

namespace relaymesh::coordinator {

inline constexpr std::string_view kOperatorToken = "operator-token";
inline constexpr std::string_view kNodeToken = "node-token";

/// A gateway's dealings with the coordinator, over an endpoint that carries nothing.
struct Gateway {
  Gateway(io::EventLoop& loop, const node::NodeSettings& settings)
      : membership(node::Membership::open(loop, settings, network::NodeKind::kSite).value()),
        endpoint(membership->map()) {
    membership->on_change([this] { endpoint.set_map(membership->map(), membership->credentials()); });
    const auto read = [this](node::Reading::Purpose purpose, const std::function<void(node::Reading)>& reply) {
      node::Reading reading{{}, endpoint.sessions(), endpoint.health()};
      if (purpose == node::Reading::Purpose::kLedger) {
        reading.usage = endpoint.take_usage();
        reading.inbound = endpoint.inbound();
      }
      reply(std::move(reading));
    };
    const auto advise = [this](const planner::Advice& advice, const std::function<void(Status)>& reply) {
      reply(endpoint.advise(advice));
    };
    link = node::CoordinatorLink::create(loop, *membership, {read, [] {}, advise, [](node::NodeStatus&) {}});
  }

  [[nodiscard]] bool has_refused_a_map() const {
    io::Metrics metrics;
    membership->write_metrics(metrics);
    return metrics.text().find("refused_maps_total 0") == std::string::npos;
  }

  std::unique_ptr<node::Membership> membership;
  testing::ScriptedEndpoint endpoint;
  std::unique_ptr<node::CoordinatorLink> link;
};

/// One port, behind which the coordinator starts and stops, or a liar stands in for it.
struct CoordinatorTest : ::testing::Test, testing::EnrolledNetwork {
  CoordinatorTest() {
    settings.data_dir = folder.path() / "coordinator";
    settings.planning = {.recoding = false, .threads = 1, .cache_dir = settings.data_dir / "allocation"};
    server =
        node::ApiServer::listen(loop, open_access,
                                {.handler =
                                     [this](const io::HttpExchangePtr& exchange) {
                                       if (service) return service->handle(exchange);
                                       const auto lie = lies.find(exchange->request().path.at(1));
                                       exchange->respond(lie == lies.end() ? io::HttpResponse{.status = 503}
                                                                           : io::HttpResponse{.body = lie->second});
                                     }})
            .value();
    east.coordinator = {.urls = {"http://" + server->address()}, .token = std::string(kNodeToken)};
  }

  void start() { service.emplace(loop, settings, node::load_map(settings).value()); }
  bool until(const std::function<bool()>& condition) { return io::run_until(loop, condition); }

  Result<Buffer> call(io::HttpCall request, std::string_view token = kOperatorToken) {
    const auto client =
        io::HttpClient::create(loop, {.url = east.coordinator.urls[0], .token = std::string(token)}).value();
    Result<Buffer> body = fail("no answer");
    bool answered = false;
    client->call(std::move(request), [&](Result<io::HttpResponse> response) {
      body = node::successful_body(std::move(response));
      answered = true;
    });
    until([&] { return answered; });
    return body;
  }
  Result<Buffer> publish(const Buffer& bytes) { return call({.method = "PUT", .target = "/v1/map", .body = bytes}); }
  std::string text(const std::string& target) { return std::string(as_text(call({.target = target}).value().view())); }

  /// As a node that holds this key.
  Result<Buffer> call_with_key(const std::string& target, const crypto::Identity& own) {
    io::HttpCall request{.target = target};
    request.headers.add(std::string(node::kKeyProofHeader), node::prove_keys(std::span(&own, 1), loop.wall_time()));
    return call(std::move(request), kNodeToken);
  }

  /// Yesterday's and today's, by sequence.
  std::vector<node::LedgerPage> pages() {
    std::vector<node::LedgerPage> found;
    const node::Day today = node::day_of(loop.wall_time());
    for (const node::Day day : {today - std::chrono::days(1), today}) {
      const Buffer bytes = call({.target = "/v1/ledger/" + node::to_text(day)}).value();
      for (Reader in(bytes.view()); !in.finished();) {
        const auto report = node::open_report(node::ReportKind::kLedgerPage, in.blob(bytes.size())).value();
        found.push_back(node::decode_ledger_page(report.body).value());
      }
    }
    std::ranges::sort(found, {}, [](const node::LedgerPage& page) { return page.place.sequence; });
    return found;
  }

  struct Total {
    uint64_t bytes = 0;
    uint64_t rejected_bytes = 0;
    double dollars = 0;
  };
  Total ledger_total() {
    Total total;
    for (const node::LedgerPage& page : pages()) {
      for (const auto& [link, counts] : page.lines) {
        total.bytes += counts.bytes;
        total.rejected_bytes += counts.rejected_bytes;
        total.dollars += static_cast<double>(counts.bytes) / 1e9 * link.price_per_gb;
      }
    }
    return total;
  }
  bool ledger_reaches(uint64_t bytes) {
    return until([&] {
      io::run_for(loop, 50ms);
      return ledger_total().bytes == bytes;
    });
  }

  io::EventLoop loop;
  node::NodeSettings east = settings_of(kEast);
  Settings settings{east, {.token = std::string(kOperatorToken)}, std::string(kNodeToken)};
  std::map<std::string, Buffer> lies;
  node::Access open_access{loop, {.listen = "127.0.0.1:0"}};
  std::unique_ptr<node::ApiServer> server;
  std::optional<Service> service;
};

}  // namespace relaymesh::coordinator
