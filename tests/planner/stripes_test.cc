#include "planner/stripes.h"

#include <gmock/gmock.h>

#include "planner/billing.h"
#include "planner/brute_force.h"
#include "planner/certifier.h"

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
    const auto plan = plan_stripes(network, session);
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
  }
}

}  // namespace
}  // namespace relaymesh::planner
