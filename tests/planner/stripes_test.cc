#include "planner/stripes.h"

#include <gmock/gmock.h>

#include "planner/billing.h"
#include "planner/brute_force.h"
#include "planner/certifier.h"
#include "planner/route_flow.h"
#include "planner/routes.h"

namespace relaymesh::planner {
namespace {

using network::FailureUnit;
using network::Network;
using network::Session;

/// The best equal stripes whose routes each have the capacity.
std::optional<double> best_equal_stripes(const Network& network, const Session& session) {
  std::optional<double> best;
  for (uint32_t k = 1; k + session.z <= 7; ++k) {
    if (session.mbps * (k + session.z) / k > network.node(session.from).capacity_mbps) continue;
    std::vector<PricedRoute> routes = all_routes(network, session.from, session.to);
    std::erase_if(routes, [&](const PricedRoute& route) { return route.mbps < session.mbps / k; });
    const std::vector<double> least = least_prices(network, routes, session.unit);
    if (least.size() > k + session.z) best = std::min(best.value_or(1e9), least[k + session.z] / k);
  }
  return best;
}

bool separates(const Network& network, const Session& session, const std::set<NodeId>& relays) {
  return all_routes(network, session.from, session.to, {.closed_relays = relays}).empty();
}

void expect_sound(const Network& network, const Session& session, const Plan& plan) {
  EXPECT_TRUE(certify(network, session, plan));
  EXPECT_GE(fewest_symbols(network, session, plan), plan.source_symbols);
  EXPECT_GE(bottleneck_mbps(network, plan), session.mbps * (1 - 1e-8));
}

TEST(ShortStripes, MatchBruteForceWithEachLinkPricedForItsFrame) {
  constexpr double kFrameDollarsPerGb = 0.02;
  size_t planned = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random = Random::from_seed(seed);
    const Network network = random_network(random, {});
    const Session session{kSender, kReceiver, 1, static_cast<uint32_t>(random.below(3))};
    std::vector<network::Link> links = network.links();
    for (network::Link& link : links) link.price_per_gb += kFrameDollarsPerGb;
    const Network dearer(network.nodes(), links, {});
    const std::vector<double> least = least_prices(dearer, all_routes(dearer, kSender, kReceiver), session.unit);

    const PricedGraph graph(network);
    const auto plan = short_stripes(graph, session, graph.capacity(), {2, kFrameWorthBytes, kFrameDollarsPerGb});
    ASSERT_EQ(plan.has_value(), least.size() > 2 + session.z);
    if (!plan) continue;
    expect_sound(network, session, *plan);
    EXPECT_NEAR(cost_per_gb(dearer, *plan), least[2 + session.z] / 2, 1e-7);
    ++planned;
  }
  EXPECT_GT(planned, 20);
}

class StripesByUnit : public ::testing::TestWithParam<FailureUnit> {};

TEST_P(StripesByUnit, MatchBruteForceAndAreRefusedExactlyWhenACutExists) {
  size_t planned = 0;
  size_t refused = 0;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    Random random = Random::from_seed(seed);
    const Network network = random_network(random, {.carriers = 5});
    const Session session{kSender, kReceiver, 1, static_cast<uint32_t>(random.below(4)), GetParam()};
    const auto plan = plan_stripes(network, session);
    const auto failures = failure_sets(network, session);
    ASSERT_EQ(!plan, std::ranges::any_of(failures, [&](const auto& set) { return separates(network, session, set); }));
    if (!plan) {
      const std::set<NodeId> cut(plan.error().cut.begin(), plan.error().cut.end());
      EXPECT_EQ(plan.error().reason, RefusalReason::kCut);
      EXPECT_THAT(failures, ::testing::Contains(cut));
      EXPECT_TRUE(separates(network, session, cut));
      ++refused;
      continue;
    }
    expect_sound(network, session, *plan);
    if (const auto best = best_equal_stripes(network, session)) {
      EXPECT_NEAR(cost_per_gb(network, *plan), *best, GetParam() == FailureUnit::kRelay ? 1e-7 : 1.1e-3 * *best + 1e-7);
      EXPECT_LE(least_stripes_per_gb(PricedGraph(network), session), *best);
      ++planned;
    }
  }
  EXPECT_GT(planned, 100);
  EXPECT_GT(refused, 100);
}

TEST_P(StripesByUnit, FitTheirCapacityAndNeverLoseToEqualStripes) {
  size_t beat_equal = 0;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    Random random = Random::from_seed(seed);
    const Network network =
        random_network(random, {.carriers = 6, .link_mbps = {0, 20, 30, 50, 100, 100}, .node_mbps = {45, 150, 300}});
    const Session session{kSender, kReceiver, 60, static_cast<uint32_t>(random.below(3)), GetParam()};
    const PricedGraph graph(network);
    const auto plan = plan_stripes(graph, session, graph.capacity());
    const auto equal = best_equal_stripes(network, session);
    ASSERT_TRUE(plan || !equal);
    if (!plan) continue;
    expect_sound(network, session, *plan);
    EXPECT_LE(cost_per_gb(network, *plan), equal.value_or(1e9) * 1.0011 + 1e-7);
    beat_equal += cost_per_gb(network, *plan) < equal.value_or(1e9) * 0.99 ? 1 : 0;
  }
  EXPECT_GT(beat_equal, 20);
}

INSTANTIATE_TEST_SUITE_P(, StripesByUnit, ::testing::Values(FailureUnit::kRelay, FailureUnit::kCarrier));

Session between_banks(const Network& network, double mbps, uint32_t z, FailureUnit unit = FailureUnit::kRelay) {
  return {id_of(network, "bank1"), id_of(network, "bank2"), mbps, z, unit};
}

TEST(Stripes, TakeUnequalSharesWhereOneRouteIsNarrow) {
  const auto network =
      network_of({{"bank1>a", 1, 100}, {"a>bank2"}, {"bank1>b", 1, 100}, {"b>bank2"}, {"bank1>c", 1, 20}, {"c>bank2"}});
  const Plan plan = plan_stripes(network, between_banks(network, 120, 1)).value();
  EXPECT_DOUBLE_EQ(link_bytes(plan), 2 * 220.0 / 120);

  const auto too_fast = plan_stripes(network, between_banks(network, 121, 1));
  ASSERT_FALSE(too_fast);
  EXPECT_EQ(too_fast.error().reason, RefusalReason::kCapacity);
  EXPECT_THAT(too_fast.error().cut, ::testing::Contains(id_of(network, "c")));
  EXPECT_NEAR(too_fast.error().most_mbps, 120, 1e-6);
}

TEST(Stripes, TakeNoMoreSymbolsThanTheirCoefficientsAreWorth) {
  const auto network = network_of({{"bank1>a", 1, 5},
                                   {"a>bank2"},
                                   {"bank1>b", 1, 5},
                                   {"b>bank2"},
                                   {"bank1>c", 1, 5},
                                   {"c>bank2"},
                                   {"bank1>d", 9, 100},
                                   {"d>bank2"}});
  for (const double mbps : {10.3, 11.1, 12.7, 13.9}) {
    const Plan plan = plan_stripes(network, between_banks(network, mbps, 1)).value();
    const double least_per_gb = (2 * 15 + 10 * (mbps - 10)) / mbps;
    EXPECT_LT(Tariff(network, plan).dollars(64'000) / 64e-6, 1.15 * least_per_gb) << mbps;
  }
}

TEST(Stripes, ShareCarriersOnlyWhenNothingElseMeetsTheCutCondition) {
  // Any two routes share a carrier, yet no one carrier is on all three.
  const auto network = network_of({{"bank1>oak-1"},
                                   {"oak-1>elm-1"},
                                   {"elm-1>bank2"},
                                   {"bank1>elm-2"},
                                   {"elm-2>fir-1"},
                                   {"fir-1>bank2"},
                                   {"bank1>fir-2"},
                                   {"fir-2>oak-2"},
                                   {"oak-2>bank2"}});
  const Session session = between_banks(network, 1, 1, FailureUnit::kCarrier);
  const Plan plan = plan_stripes(network, session).value();
  EXPECT_EQ(plan.stripes.size(), 3);
  expect_sound(network, session, plan);
}

TEST(Stripes, AreRefusedWhenTheOnlyRouteIsLongerThanAPlanMayBe) {
  for (const size_t relays : {kMaxPlanRelays, kMaxPlanRelays + 1}) {
    std::vector<NamedLink> links{{"bank1>r1"}, {fmt::format("r{}>bank2", relays)}};
    for (size_t at = 1; at < relays; ++at) links.push_back({fmt::format("r{}>r{}", at, at + 1)});
    const Network network = network_of(links);
    const auto plan = plan_stripes(network, between_banks(network, 1, 0));
    EXPECT_EQ(plan && certify(network, between_banks(network, 1, 0), *plan), relays == kMaxPlanRelays);
    EXPECT_EQ(plan.has_value(), relays == kMaxPlanRelays);
    EXPECT_TRUE(plan || plan.error().reason == RefusalReason::kNotFound);
  }
}

/// Each of 100 Mbit/s, and dearer than the last by `step`.
Network parallel_relays(size_t relays, size_t carriers, double step) {
  std::vector<NamedLink> links;
  for (size_t at = 0; at < relays; ++at) {
    const std::string relay = fmt::format("c{}-{}", at % carriers, at);
    const double price = 1 + step * static_cast<double>(at);
    links.insert(links.end(), {{"bank1>" + relay, price, 100}, {relay + ">bank2", price, 100}});
  }
  return network_of(links);
}

TEST_P(StripesByUnit, CarryEveryRateThatParallelRelaysCanAndProveTheRestImpossible) {
  for (const double step : {0, 1}) {
    const Network network = parallel_relays(13, 13, step);
    for (int mbps = 600; mbps <= 1200; mbps += 20) {
      SCOPED_TRACE(mbps);
      const Session session = between_banks(network, mbps, 2, GetParam());
      const auto plan = plan_stripes(network, session);
      ASSERT_EQ(plan.has_value(), mbps <= 1100);
      if (plan) expect_sound(network, session, *plan);
      EXPECT_TRUE(plan || std::abs(plan.error().most_mbps - 1100) < 1e-6);
    }
  }
}

TEST_P(StripesByUnit, AreFoundAmongHundredsOfParallelRelaysAtTheHighestZ) {
  for (const size_t carriers : {300, 50}) {
    const Network network = parallel_relays(300, carriers, 0.01);
    const Session session = between_banks(network, 1000, 32, GetParam());
    const Plan plan = plan_stripes(network, session).value();
    EXPECT_TRUE(certify(network, session, plan));
    EXPECT_GE(bottleneck_mbps(network, plan), 1000);
    EXPECT_EQ(plan_stripes(network, at_rate(session, 27'000)).error().reason, RefusalReason::kCapacity);
    EXPECT_EQ(disjoint_routes(network, {session.from, session.to, 33, GetParam()}).size(), 33);
  }
}

TEST(RouteFlow, SeesThatTheSenderIsHemmedInWithoutSearchingALargeMap) {
  std::vector<NamedLink> links{{"bank1>first"}, {"first>hub-a"}, {"first>hub-b"}};
  for (int relay = 0; relay < 1000; ++relay) {
    for (const char* ends : {"hub-a>r{}", "hub-b>r{}", "r{}>bank2"})
      links.push_back({fmt::format(fmt::runtime(ends), relay), 1.0 + relay});
  }
  const Network network = network_of(links);
  const PricedGraph graph(network);
  const Session session = between_banks(network, 1, 1);
  Budget budget(12'000);
  EXPECT_FALSE(RouteFlow(graph, session.from, session.to, {.budget = &budget}).grow_to(2));
  EXPECT_FALSE(budget.spent());
  EXPECT_THAT(plan_stripes(graph, session).error().cut, ::testing::ElementsAre(id_of(network, "first")));
}

TEST(Stripes, AreRefusedWhenTheSenderCannotSendItsSurplus) {
  const Network links = parallel_relays(3, 3, 0);
  std::vector<network::Node> nodes = links.nodes();
  nodes[index(id_of(links, "bank1"))].capacity_mbps = 150;
  const Network network(nodes, links.links(), {});
  expect_sound(network, between_banks(network, 100, 1), plan_stripes(network, between_banks(network, 100, 1)).value());
  EXPECT_NEAR(plan_stripes(network, between_banks(network, 101, 1)).error().most_mbps, 100, 1e-6);
}

TEST(Stripes, AreSlowedAndNotRefusedWhereOnlyRecodingWouldFit) {
  // The narrow middle links carry 100 without any one of them. But stripes lose all that passes a first relay.
  std::vector<NamedLink> links;
  for (const char* middle : {"m1", "m2", "m3"}) {
    for (const char* first : {"a", "b"}) links.push_back({fmt::format("{}>{}", first, middle)});
    links.push_back({fmt::format("{}>bank2", middle), 1, 50});
  }
  links.insert(links.end(), {{"bank1>a"}, {"bank1>b"}});
  const Network network = network_of(links);
  const Plan plan = plan_stripes(network, between_banks(network, 100, 1)).value();
  EXPECT_NEAR(bottleneck_mbps(network, plan), 75, 0.5);
  expect_sound(network, between_banks(network, 74, 1), plan);
}

TEST_P(StripesByUnit, CrossADrainingRelayOnlyWhenTheSessionNeedsIt) {
  const Network network = parallel_relays(4, 4, 1);
  const std::set<NodeId> cheapest{id_of(network, "c0-0")};
  const PricedGraph graph(network, {.draining_relays = cheapest});
  for (const auto& [mbps, z, needs_it] :
       {std::tuple(200, 1, false), std::tuple(250, 1, true), std::tuple(1, 3, true)}) {
    const Session session = between_banks(network, mbps, z, GetParam());
    const Plan plan = plan_stripes(graph, session).value();
    expect_sound(network, session, plan);
    EXPECT_EQ(crosses(plan, cheapest), needs_it) << mbps;
  }
  const PricedGraph later(graph, {.closed_relays = {id_of(network, "c1-1"), id_of(network, "c2-2")}});
  EXPECT_TRUE(crosses(plan_stripes(later, between_banks(network, 1, 1, GetParam())).value(), cheapest));
}

TEST(Stripes, ObeyThePolicyAndSayWhenItIsWhyThereAreNone) {
  const Network network = parallel_relays(6, 3, 1);
  Session session = between_banks(network, 10, 1);
  const Plan anywhere = plan_stripes(network, session).value();
  session.policy.avoid = {"carrier:c0"};
  EXPECT_FALSE(certify(network, session, anywhere));
  EXPECT_TRUE(certify(network, session, plan_stripes(network, session).value()));
  session.policy.only = {"carrier:c1"};
  session.z = 2;
  EXPECT_EQ(plan_stripes(network, session).error().reason, RefusalReason::kPolicy);
  session.z = 6;
  EXPECT_EQ(plan_stripes(network, session).error().reason, RefusalReason::kCut);
}

}  // namespace
}  // namespace relaymesh::planner
