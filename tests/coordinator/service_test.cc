#include "coordinator/fixture.h"
#include "network/view_delta.h"
#include "support/known_bug.h"
#include "support/thread_shortage.h"

namespace relaymesh::coordinator {
namespace {

using testing::fault_of;
using ::testing::HasSubstr;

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
  EXPECT_FALSE(message.advice.at(0).may_recode) << "its settings say so";
  EXPECT_EQ(message.planning_digest, network::inspect_map(sign(map(6, 0.01 * 6)).view())->salted_planning_digest);
  EXPECT_NEAR(message.advice.at(0).optimum_per_gb, 0.18, 1e-9);
}

TEST_F(CoordinatorTest, TheNodesTokenOpensNothingOfTheOperators) {
  start();
  EXPECT_THAT(fault_of(call({.target = "/v1/map"}, "")), HasSubstr("401"));
  for (const char* target : {"/v1/map", "/v1/maps/1", "/v1/advice/east", "/v1/overview", "/v1/allocation",
                             "/v1/ledger/2027-01-01", "/v1/sessions/east/west"}) {
    EXPECT_THAT(fault_of(call({.target = target}, kNodeToken)), HasSubstr("401")) << target;
    EXPECT_TRUE(call({.target = target})) << target;
  }
  EXPECT_THAT(fault_of(call({.target = "/v1/map?after=x"})), HasSubstr("400"));
  EXPECT_THAT(fault_of(call({.target = "/v1/ledger/..%2F..%2Fmap"})), HasSubstr("400"));
}

TEST_F(CoordinatorTest, KnowsANodeByItsKeyAndGivesItOnlyItsOwn) {
  start();
  const auto view = [&](NodeId node) {
    return network::inspect_map(call_with_key("/v1/map", key(node))->view())->view_of;
  };
  EXPECT_EQ(view(kOak), kOak);
  EXPECT_EQ(view(kEast), kEast);
  EXPECT_THAT(fault_of(call_with_key("/v1/map", stranger)), HasSubstr("401"));
  EXPECT_TRUE(call_with_key("/v1/advice/east?wait=60", key(kEast)));
  for (const NodeId other : {kWest, kOak}) {
    EXPECT_THAT(fault_of(call_with_key("/v1/advice/east", key(other))), HasSubstr("403"));
  }
  EXPECT_THAT(fault_of(call_with_key("/v1/maps/1", key(kEast))), HasSubstr("401"));

  io::HttpCall old{.target = "/v1/map"};
  old.headers.add(std::string(node::kKeyProofHeader),
                  node::prove_keys(std::span(&key(kOak), 1), loop.wall_time() - 1h));
  EXPECT_THAT(fault_of(call(old, kNodeToken)), HasSubstr("401"));
}

TEST_F(CoordinatorTest, SendsOnlyTheChangesToANodeThatHoldsItsOwnViewOfTheMapBefore) {
  start();
  const Buffer before = call_with_key("/v1/map", key(kEast)).value();
  const std::string question = "/v1/map?after=1&held=" + network::view_name(before.view());
  ASSERT_TRUE(publish(sign(map(2, 0.02))));
  const Buffer whole = call_with_key("/v1/map?after=1", key(kEast)).value();
  const Buffer delta = call_with_key(question, key(kEast)).value();
  ASSERT_TRUE(network::is_view_delta(delta.view()));
  EXPECT_LT(delta.size(), whole.size());
  EXPECT_EQ(to_bytes(network::apply_view_delta(before.view(), delta.view()).value().view()), to_bytes(whole.view()));

  EXPECT_EQ(network::inspect_map(call_with_key(question, key(kOak))->view())->view_of, kOak);
  ASSERT_TRUE(publish(sign(map(3))));
  EXPECT_EQ(network::inspect_map(call_with_key(question, key(kEast))->view())->version, 3);
}

TEST_F(CoordinatorTest, ARevokedKeyLearnsOnlyThatAndItsSuccessorGetsTheView) {
  start();
  const Gateway gateway(loop, east);
  io::run_for(loop, 300ms);
  network::Map next = map(2);
  next.enrolments[0] = {.address = "h:1", .keys = {stranger.public_key()}, .former_keys = {key(kEast).public_key()}};
  ASSERT_TRUE(publish(sign(next)));
  ASSERT_TRUE(until([&] { return gateway.membership->map()->version == 2; }));
  EXPECT_TRUE(gateway.membership->map()->network.links().empty());
  EXPECT_THAT(fault_of(call_with_key("/v1/advice/east", key(kEast))), HasSubstr("403"));

  ASSERT_TRUE(node::write_private_keys(east.key_file, std::vector{key(kEast), stranger}));
  gateway.membership->reload();
  ASSERT_TRUE(until([&] { return gateway.membership->map()->view_of == kEast; }));
  ASSERT_EQ(gateway.membership->credentials().keys.size(), 1);
  EXPECT_EQ(gateway.membership->credentials().keys[0].public_key(), stranger.public_key());
}

TEST_F(CoordinatorTest, ALiarCannotStopANodeByLeavingOutItsPart) {
  const Buffer whole = sign(map(2));
  const auto read = std::make_shared<const network::Map>(network::inspect_map(whole.view()).value());
  lies["map"] = network::MapViews(read, whole).joined(network::kOutsider);
  const Gateway gateway(loop, east);
  EXPECT_TRUE(until([&] { return gateway.has_refused_a_map(); }));
  EXPECT_EQ(gateway.membership->map()->version, 1);
}

TEST_F(CoordinatorTest, KeepsEveryVersion) {
  start();
  for (const uint64_t version : {2, 4}) ASSERT_TRUE(publish(sign(map(version))));
  for (const uint64_t version : {1, 2, 4}) {
    EXPECT_EQ(text(fmt::format("/v1/maps/{}", version)), as_text(sign(map(version)).view()));
  }
  EXPECT_THAT(fault_of(call({.target = "/v1/maps/3"})), HasSubstr("404"));
  const Buffer view = call_with_key("/v1/map", key(kEast)).value();
  EXPECT_THAT(fault_of(publish(view)), HasSubstr("needs the whole map"));
}

TEST_F(CoordinatorTest, ANodeHearsOfASecondMapOfItsVersion) {
  start();
  east.map_file = write("other.map", as_text(sign(map(1, 0.5)).view()));
  const Gateway gateway(loop, east);
  EXPECT_TRUE(until([&] { return gateway.has_refused_a_map(); }));
}

TEST_F(CoordinatorTest, AnyOfSeveralCoordinatorsServesANodeAndAMapChange) {
  Settings other_settings = settings;
  other_settings.data_dir = folder.path() / "other";
  other_settings.peers = {east.coordinator.urls, std::string(kOperatorToken)};
  Service other(loop, other_settings, node::load_map(other_settings).value());
  ASSERT_TRUE(other.follow_peers());
  const auto other_server =
      node::ApiServer::listen(loop, open_access, {.handler = std::bind_front(&Service::handle, &other)}).value();
  start();
  ASSERT_TRUE(publish(sign(map(2, 0.02))));
  ASSERT_TRUE(until([&] { return std::filesystem::exists(node::archived_map_path(other_settings, 2)); }));

  service.reset();
  east.coordinator.urls.push_back("http://" + other_server->address());
  Gateway gateway(loop, east);
  gateway.endpoint.usage = {{kEast, kOak, 1'000'000, 0}};
  ASSERT_TRUE(until([&] { return gateway.endpoint.map->version == 2 && gateway.endpoint.advice; }));
  ASSERT_TRUE(until([&] { return std::filesystem::exists(other_settings.data_dir / "ledger"); }));
  start();
  EXPECT_TRUE(ledger_reaches(1'000'000));
}

TEST_F(CoordinatorTest, OneThatWasDownFetchesTheMapsAndAccusationsOfThatTime) {
  start();
  Gateway gateway(loop, east);
  gateway.endpoint.findings.suspects = {{kOak, {{kEast, kOak, protocol::LinkFault::kCorrupt}}}};
  const auto incidents_at = [&](const Settings& of) {
    std::string all;
    for (const auto& path :
         list_files(of.data_dir / "incidents", ".incidents").value_or(std::vector<std::filesystem::path>()))
      all += as_text(read_file(path, 1 << 20).value());
    return all;
  };
  ASSERT_TRUE(until([&] { return !incidents_at(settings).empty(); }));
  for (const uint64_t version : {2, 3, 4, 5}) ASSERT_TRUE(publish(sign(map(version))));
  ASSERT_TRUE(replace_file(node::archived_map_path(settings, 3), network::sign_map(map(3), stranger)));
  ASSERT_TRUE(replace_file(node::archived_map_path(settings, 4), sign(map(2)).view()));

  Settings late = settings;
  late.data_dir = folder.path() / "late";
  late.peers = {east.coordinator.urls, std::string(kOperatorToken)};
  std::optional<Service> other;
  for (int run = 0; run < 2; ++run) {
    std::filesystem::remove(node::archived_map_path(late, 2));
    ASSERT_TRUE(other.emplace(loop, late, node::load_map(late).value()).follow_peers());
    ASSERT_TRUE(until([&] { return exists(node::archived_map_path(late, 2)) && !incidents_at(late).empty(); }));
    io::run_for(loop, 200ms);
  }
  EXPECT_THAT(incidents_at(settings), ::testing::StartsWith(incidents_at(late)));
  EXPECT_FALSE(exists(node::archived_map_path(late, 3)));
  EXPECT_FALSE(exists(node::archived_map_path(late, 4)));
}

TEST_F(CoordinatorTest, OneThatWasDownFetchesTheTrueMapsInPlaceOfAThiefs) {
  start();
  for (const uint64_t version : {2, 3, 4}) ASSERT_TRUE(publish(sign(map(version))));
  Settings late = settings;
  late.data_dir = folder.path() / "late";
  late.peers = {east.coordinator.urls, std::string(kOperatorToken)};
  const std::filesystem::path undone = node::archived_map_path(late, 3);
  std::filesystem::create_directories(undone.parent_path());
  ASSERT_TRUE(replace_file(undone, network::sign_map(map(3), stranger)));
  Service other(loop, late, node::load_map(late).value());
  ASSERT_TRUE(other.follow_peers());
  ASSERT_TRUE(until([&] { return exists(node::archived_map_path(late, 2)); }));
  known_bug("the thief's", [&] {
    EXPECT_TRUE(as_text(read_file(undone, 1 << 20).value()) == as_text(sign(map(3)).view())) << "the thief's is kept";
  });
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

TEST_F(CoordinatorTest, AdvisesOnceAShortageOfThreadsIsOver) {
  Adviser adviser(loop, settings.planning, [] {});
  {
    const testing::ThreadShortage shortage;
    adviser.set_map(std::make_shared<network::Map>(map(2)));
    io::run_for(loop, 10ms);
    EXPECT_EQ(adviser.tier(), nullptr);
  }
  EXPECT_TRUE(until([&] { return adviser.tier() != nullptr && adviser.tier()->is_final; }));
}

TEST_F(CoordinatorTest, AProofOfForgeryIsKeptThoughItsRelayWasJustAccusedOfLess) {
  using enum protocol::LinkFault;
  start();
  Gateway gateway(loop, east);
  const auto kept_faults = [&] {
    std::vector<protocol::LinkFault> faults;
    const node::Day today = node::day_of(loop.wall_time());
    for (const node::Day day : {today - std::chrono::days(1), today}) {
      const Buffer bytes = call({.target = "/v1/incidents/" + node::to_text(day)}).value();
      for (Reader in(bytes.view()); !in.finished();)
        faults.push_back(node::open_incident(in.blob(bytes.size()), map(1))->accusation.suspect.evidence.at(0).fault);
    }
    return faults;
  };
  gateway.endpoint.findings.suspects = {{kOak, {{kEast, kOak, kLost}, {kOak, kWest, kLost}}}};
  ASSERT_TRUE(until([&] { return kept_faults().size() == 1; }));
  gateway.endpoint.findings.suspects[0].evidence[1].fault = kCorrupt;
  ASSERT_TRUE(until([&] { return kept_faults().size() > 1; }));
  // Later reports repeat both.
  gateway.endpoint.findings.suspects = {{kElm, {{kEast, kElm, kLost}}}};
  ASSERT_TRUE(until([&] { return kept_faults().size() > 2; }));
  EXPECT_THAT(kept_faults(), ::testing::ElementsAre(kLost, kCorrupt, kLost));
}

}  // namespace
}  // namespace relaymesh::coordinator
