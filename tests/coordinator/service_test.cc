#include "coordinator/service.h"

#include <gmock/gmock.h>

#include "admin/bill.h"
#include "base/files.h"
#include "io/run_until.h"
#include "network/signed_map.h"
#include "node/api.h"
#include "node/coordinator_link.h"
#include "node/key_file.h"
#include "node/long_poll.h"
#include "support/enrolled_network.h"
#include "support/scripted_endpoint.h"

namespace relaymesh::coordinator {
namespace {

using testing::fault_of;
using ::testing::HasSubstr;

constexpr std::string_view kOperatorToken = "operator-token";
constexpr std::string_view kNodeToken = "node-token";

/// A gateway's dealings with the coordinator, over an endpoint that carries nothing.
struct Gateway {
  Gateway(io::EventLoop& loop, const node::NodeSettings& settings)
      : membership(node::Membership::open(loop, settings, network::NodeKind::kSite).value()),
        endpoint(membership->map()) {
    membership->on_change([this] { endpoint.set_map(membership->map(), membership->credentials()); });
    link = node::CoordinatorLink::create(loop, *membership, endpoint, [] { return std::vector<node::Backlog>(); });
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
    server = node::serve_api(loop, {.listen = "127.0.0.1:0"},
                             {.handler =
                                  [this](const io::HttpExchangePtr& exchange) {
                                    if (service) return service->handle(exchange);
                                    const auto lie = lies.find(exchange->request().path.at(1));
                                    exchange->respond(lie == lies.end() ? io::HttpResponse{.status = 503}
                                                                        : io::HttpResponse{.body = lie->second});
                                  }})
                 .value();
    east.coordinator = {.url = "http://" + server->address(), .token = std::string(kNodeToken)};
  }

  void start() { service.emplace(loop, settings, node::load_map(settings).value()); }
  bool until(const std::function<bool()>& condition) { return io::run_until(loop, condition); }

  Result<Buffer> call(io::HttpCall request, std::string_view token = kOperatorToken) {
    const auto client =
        io::HttpClient::create(loop, {.url = east.coordinator.url, .token = std::string(token)}).value();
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

  admin::Charge ledger_total() {
    const network::Map current = network::inspect_map(call({.target = "/v1/map"}).value().view()).value();
    admin::Bill bill(current, {}, std::nullopt);
    const node::Day today = node::day_of(loop.wall_time());
    for (const node::Day day : {today - std::chrono::days(1), today}) {
      EXPECT_TRUE(bill.add_day(day, call({.target = "/v1/ledger/" + node::to_text(day)}).value().view()));
    }
    return bill.rows().empty() ? admin::Charge() : bill.rows().begin()->second;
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
  std::unique_ptr<io::HttpServer> server;
  std::optional<Service> service;
};

TEST_F(CoordinatorTest, ANodeFollowsMapsAndKeysAndRestartsAlone) {
  start();
  std::optional<Gateway> gateway(std::in_place, loop, east);
  ASSERT_TRUE(until([&] { return gateway->endpoint.advice.has_value(); }));

  ASSERT_TRUE(node::write_private_keys(east.key_file, std::vector{key(kEast), stranger}));
  network::Map next = map(2, 0.02);
  next.enrolments[0].keys = {stranger.public_key()};
  ASSERT_TRUE(publish(sign(next)));
  ASSERT_TRUE(until([&] { return gateway->endpoint.map->version == 2 && gateway->endpoint.advice; }));
  EXPECT_EQ(gateway->membership->credentials().current(next).public_key(), stranger.public_key());
  ASSERT_TRUE(until([&] { return text("/v1/allocation").find("\"gateways_advised\":1") != std::string::npos; }));

  gateway.reset();
  service.reset();
  gateway.emplace(loop, east);
  EXPECT_EQ(gateway->membership->map()->version, 2);
  ASSERT_TRUE(until([&] { return gateway->endpoint.advice.has_value(); }));
  EXPECT_NEAR(gateway->endpoint.advice->optimum_per_gb, 0.06, 1e-9);
}

TEST_F(CoordinatorTest, TakesOnlyNewerSignedMapsAndKeepsThemAndTheirAllocation) {
  start();
  EXPECT_TRUE(publish(sign(map(3))));
  EXPECT_TRUE(publish(sign(map(3))));
  EXPECT_THAT(fault_of(publish(sign(map(3, 0.5)))), HasSubstr("stale"));
  EXPECT_THAT(fault_of(publish(Buffer::copy_of(network::sign_map(map(4), stranger)))), HasSubstr("not the operator's"));
  const std::string allocation = text("/v1/allocation?wait=60");
  EXPECT_THAT(allocation, HasSubstr("\"final\":true,\"map_version\":3"));
  EXPECT_TRUE(find_cached(settings.planning, map(9)));
  EXPECT_FALSE(find_cached(settings.planning, map(9, 0.5)));

  service.reset();
  const std::filesystem::path cached = list_files(settings.planning.cache_dir, ".allocation").value().at(0);
  Bytes damaged = read_file(cached, 1 << 20).value();
  damaged[damaged.size() / 2] ^= 1;
  ASSERT_TRUE(replace_file(cached, damaged));
  EXPECT_FALSE(find_cached(settings.planning, map(3)));
  start();
  EXPECT_EQ(text("/v1/allocation?wait=60"), allocation);
}

TEST_F(CoordinatorTest, AdviceIsForTheLastOfSeveralQuickMaps) {
  start();
  for (uint64_t version = 2; version <= 6; ++version) ASSERT_TRUE(publish(sign(map(version, 0.01 * version))));
  const auto message = node::decode_advice_message(call({.target = "/v1/advice/east?wait=60"}).value().view()).value();
  EXPECT_EQ(message.planning_digest, network::planning_digest(map(6, 0.01 * 6)));
  EXPECT_NEAR(message.advice.at(0).optimum_per_gb, 0.18, 1e-9);
}

TEST_F(CoordinatorTest, TheNodesTokenOpensNothingOfTheOperators) {
  start();
  EXPECT_TRUE(call({.target = "/v1/map"}, kNodeToken));
  EXPECT_THAT(fault_of(call({.target = "/v1/map"}, "")), HasSubstr("401"));
  for (const char* target : {"/v1/overview", "/v1/allocation", "/v1/ledger/2027-01-01", "/v1/sessions/east/west"}) {
    EXPECT_THAT(fault_of(call({.target = target}, kNodeToken)), HasSubstr("401")) << target;
    EXPECT_TRUE(call({.target = target})) << target;
  }
  EXPECT_THAT(fault_of(call({.target = "/v1/map?after=x"})), HasSubstr("400"));
  EXPECT_THAT(fault_of(call({.target = "/v1/ledger/..%2F..%2Fmap"})), HasSubstr("400"));
}

TEST_F(CoordinatorTest, OnlyABankSpeaksForItself) {
  start();
  const auto post = [&](NodeId bank, const crypto::Identity& signer, node::ReportKind kind) {
    const Bytes page = encode(node::LedgerPage{node::day_of(loop.wall_time()), 1, {{{kEast, kOak, 1, "oak"}, {5}}}});
    return call(
        {.method = "POST", .target = "/v1/ledger", .body = Buffer::copy_of(sign_report(kind, page, bank, signer))});
  };
  EXPECT_FALSE(post(kOak, key(kOak), node::ReportKind::kLedgerPage));
  EXPECT_FALSE(post(kEast, key(kWest), node::ReportKind::kLedgerPage));
  EXPECT_FALSE(post(NodeId{99}, stranger, node::ReportKind::kLedgerPage));
  EXPECT_FALSE(post(kEast, key(kEast), node::ReportKind::kStatus));
  EXPECT_EQ(ledger_total().bytes, 0);
  EXPECT_TRUE(post(kEast, key(kEast), node::ReportKind::kLedgerPage));
  EXPECT_TRUE(post(kEast, key(kEast), node::ReportKind::kLedgerPage));
  EXPECT_EQ(ledger_total().bytes, 5);
}

TEST_F(CoordinatorTest, TheLedgerOutlastsOutagesRestartsAndALostDisk) {
  std::optional<Gateway> gateway(std::in_place, loop, east);
  gateway->endpoint.usage = {{kEast, kOak, 1'000'000'000, 5}};
  gateway.emplace(loop, east);
  gateway->endpoint.usage = {{kWest, kElm, 2'000'000'000, 0}};
  start();
  ASSERT_TRUE(ledger_reaches(3'000'000'000));

  ASSERT_TRUE(publish(sign(map(2, 0.5))));
  ASSERT_TRUE(until([&] { return gateway->endpoint.map->version == 2; }));
  gateway->endpoint.usage = {{kEast, kOak, 1'000'000'000, 0}};
  service.reset();
  std::filesystem::remove_all(settings.data_dir);
  start();
  ASSERT_TRUE(ledger_reaches(4'000'000'000));
  EXPECT_NEAR(ledger_total().dollars, 3 * 0.01 + 0.5, 1e-9);
  EXPECT_EQ(ledger_total().rejected_bytes, 5);
}

TEST_F(CoordinatorTest, AGatewayThatStopsSavesEvenATrickle) {
  std::optional<Gateway> gateway(std::in_place, loop, east);
  gateway->endpoint.usage = {{kEast, kOak, 7, 0}};
  gateway.emplace(loop, east);
  start();
  EXPECT_TRUE(ledger_reaches(7));
}

TEST_F(CoordinatorTest, ALiarReplacesNeitherTheMapNorTheKeptAdvice) {
  start();
  const Buffer honest = call({.target = "/v1/advice/east?wait=60"}).value();
  service.reset();
  lies["advice"] = honest;
  std::optional<Gateway> gateway(std::in_place, loop, east);
  ASSERT_TRUE(until([&] { return std::filesystem::exists(east.data_dir / "advice"); }));

  node::AdviceMessage thin = node::decode_advice_message(honest.view()).value();
  thin.advice[0].plans = {planner::plan_of_stripes(1, {{{kEast, kOak, kWest}, 1}})};
  lies["advice"] = Buffer::copy_of(encode(thin));
  lies["map"] = Buffer::copy_of(network::sign_map(map(2), stranger));
  const auto refused = [&](std::string_view what) {
    io::Metrics metrics;
    gateway->membership->write_metrics(metrics);
    gateway->link->write_metrics(metrics);
    return metrics.text().find(fmt::format("\nrelaymesh_refused_{}_total 0\n", what)) == std::string::npos;
  };
  ASSERT_FALSE(refused("maps") || refused("advice"));
  ASSERT_TRUE(until([&] { return refused("maps") && refused("advice"); }));

  lies.clear();
  gateway.emplace(loop, east);
  ASSERT_TRUE(until([&] { return gateway->endpoint.advice.has_value(); }));
  EXPECT_EQ(gateway->membership->map()->version, 1);
  EXPECT_EQ(gateway->endpoint.advice.value().plans[0].stripes.size(), 3);
}

}  // namespace
}  // namespace relaymesh::coordinator
