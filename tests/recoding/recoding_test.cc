#include <gtest/gtest.h>

#include <random>

#include "planner/billing.h"
#include "planner/certifier.h"
#include "planner/recoding/cut_lp.h"
#include "planner/recoding/fewer_links.h"
#include "planner/recoding/optimum.h"
#include "planner/recoding/session_bound.h"
#include "planner/stripes.h"
#include "recoding/cities.h"
#include "recoding/flow_lp.h"

namespace relaymesh::planner::recoding {
namespace {

using network::FailureUnit;

constexpr uint64_t kSeeds = 12;

/// A network's one session, with every link that it may use.
struct Case {
  Case(uint64_t seed, const Cities& shape) : network(two_cities(seed, shape)) {}

  network::Network network;
  network::Session session = network.sessions().front();
  Room room = idle_room(network);
  Plan stripes = plan_stripes(network, session).value();
  Terrain terrain{network, session, {}, stripes, room};
  Subgraph whole{terrain, terrain.open_links()};
};

/// The least that crosses, over every failure set and every way to put the relays on two sides.
double thinnest_by_brute_force(const Subgraph& graph, std::span<const double> amounts, uint32_t z) {
  double thinnest = kInfinite;
  for (const std::vector<bool>& failed : every_failure_set(graph, z)) {
    const auto works = [&](uint32_t vertex) { return vertex <= Subgraph::kSink || !failed[graph.unit_of(vertex)]; };
    for (uint32_t near = 1; near < 1U << graph.nodes().size(); near += 4) {
      double crossing = 0;
      for (size_t arc = 0; arc < amounts.size(); ++arc) {
        const auto [tail, head] = graph.arcs()[arc];
        if ((near >> tail & 1) == 1 && (near >> head & 1) == 0 && works(tail) && works(head)) crossing += amounts[arc];
      }
      thinnest = std::min(thinnest, crossing);
    }
  }
  return thinnest;
}

void expect_sound(const Case& test, const Plan& plan) {
  EXPECT_TRUE(certify(test.network, test.session, plan));
  EXPECT_TRUE(fits(load_of(test.network, test.session, plan), test.room));
  const Shares shares = shares_of(test.network, plan);
  const Subgraph graph(test.terrain, shares.links);
  EXPECT_TRUE(graph.find_cycle(shares.amounts).empty());
  EXPECT_GT(thinnest_by_brute_force(graph, shares.amounts, test.session.z) * plan.source_symbols,
            plan.source_symbols - 1e-6);
}

class Shapes : public testing::TestWithParam<Cities> {};

INSTANTIATE_TEST_SUITE_P(Recoding, Shapes,
                         testing::Values(Cities{.uplinks = 2}, Cities{}, Cities{.z = 2}, Cities{.uplinks = 4, .z = 3},
                                         Cities{.unit = FailureUnit::kCarrier},
                                         Cities{.z = 2, .unit = FailureUnit::kCarrier}),
                         [](const auto& shape) { return "Shape" + std::to_string(shape.index); });

TEST_P(Shapes, SessionBoundIsTrueAndNearThePlainLp) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    const Case test(seed, GetParam());
    std::vector<double> prices;
    for (const LinkId link : test.whole.links()) prices.push_back(test.network.link(link).price_per_gb);
    const double exact = solve_flow_lp(test.whole, prices, test.session.z).value().cost;
    const double bound = session_bound(test.terrain, test.stripes, cost_per_gb(test.network, test.stripes));
    EXPECT_LE(bound, exact * (1 + 1e-6)) << seed;
    EXPECT_GE(bound, exact * 0.99) << seed;
  }
}

TEST_P(Shapes, CutFinderAgreesWithBruteForce) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    const Case test(seed, GetParam());
    std::mt19937_64 random(seed);
    std::vector<double> amounts(test.whole.arcs().size());
    for (double& amount : amounts) amount = static_cast<double>(random() % 9);
    const double thinnest = thinnest_by_brute_force(test.whole, amounts, test.session.z);
    CutFinder finder(test.whole, test.session.z);
    EXPECT_TRUE(finder.thin_cuts(amounts, thinnest, 100).empty()) << seed;
    const std::vector<Cut> cuts = finder.thin_cuts(amounts, thinnest + 1, 100);
    EXPECT_FALSE(cuts.empty()) << seed;
    for (const Cut& cut : cuts) {
      EXPECT_LE(cut.failed.size(), test.session.z);
      EXPECT_EQ(total(amounts, crossing_arcs(test.whole, cut)), thinnest) << seed;
    }
  }
}

TEST_P(Shapes, CutLpAgreesWithOneFlowForEachFailureSet) {
  for (uint64_t seed = 0; seed < kSeeds / 3; ++seed) {
    const Case test(seed, GetParam());
    std::vector<double> prices;
    for (LinkId link : test.whole.links()) prices.push_back(test.terrain.price(link));
    CutLp lp(test.terrain, {test.whole.links(), std::vector(prices.size(), 1.0)});
    ASSERT_TRUE(lp.solve({}, UINT64_MAX));
    EXPECT_NEAR(lp.cost(), solve_flow_lp(test.whole, prices, test.session.z).value().cost, 1e-5) << seed;
  }
}

std::vector<double> map_prices(const Case& test) {
  std::vector<double> prices;
  for (LinkId link : test.whole.links()) prices.push_back(test.network.link(link).price_per_gb);
  return prices;
}

double whole_lp_per_gb(const Case& test) {
  return solve_flow_lp(test.whole, map_prices(test), test.session.z).value().cost;
}

/// The least cost with no cycle, or `to_beat` if that is lower. It tries closing each link of each cycle.
double cheapest_acyclic(const Case& test, std::vector<double> prices, double to_beat) {
  constexpr double kClosed = 1000;
  const FlowOptimum optimum = solve_flow_lp(test.whole, prices, test.session.z).value();
  if (optimum.cost >= to_beat) return to_beat;
  const std::vector<uint32_t> cycle = test.whole.find_cycle(optimum.amounts);
  if (cycle.empty()) return optimum.cost;
  for (const uint32_t arc : cycle) {
    const double price = std::exchange(prices[arc], kClosed);
    to_beat = cheapest_acyclic(test, prices, to_beat);
    prices[arc] = price;
  }
  return to_beat;
}

// The plain LP may use cycles and a plan may not, so its cost can be reached only on a network with none.
TEST_P(Shapes, SearchFromTheStripesComesNearTheWholeLp) {
  Cities shape = GetParam();
  shape.cycles = false;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    const Case test(seed, shape);
    EXPECT_NEAR(refine(test.network, test.session).optimum_per_gb / whole_lp_per_gb(test), 1, 0.005) << seed;
  }
}

// Cycles are broken greedily, so one network may miss by more than the mean.
TEST_P(Shapes, SearchAmongCyclesComesNearTheBestAcyclicPlan) {
  double mean = 0;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    const Case test(seed, GetParam());
    const double found = refine(test.network, test.session).optimum_per_gb;
    const double ratio = found / cheapest_acyclic(test, map_prices(test), found);
    EXPECT_LT(ratio, 1.05) << seed;
    mean += ratio / kSeeds;
  }
  EXPECT_LT(mean, 1.005);
}

TEST_P(Shapes, PlansAreSoundAndNearTheirOptimum) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    const Case test(seed, GetParam());
    const Advice advice = refine(test.network, test.session);
    EXPECT_GT(advice.optimum_per_gb, whole_lp_per_gb(test) * (1 - 1e-5)) << seed;
    EXPECT_LT(cost_per_gb(test.network, advice.plans.front()), advice.optimum_per_gb * 1.03) << seed;
    EXPECT_EQ(advice.plans.back(), test.stripes);
    for (const Plan& plan : advice.plans) expect_sound(test, plan);
  }
}

TEST_P(Shapes, AMendedPlanAvoidsTheFailedRelayAndBeatsTheStripes) {
  for (uint64_t seed = 0; seed < kSeeds / 3; ++seed) {
    const Case test(seed, GetParam());
    const Plan broken = refine(test.network, test.session).plans.front();
    for (const PlanNode& node : nodes_of(broken)) {
      if (!test.network.is_relay(node.id)) continue;
      const Conditions conditions{.closed_relays = {node.id}};
      for (const Plan& plan : mend(test.network, test.session, broken, conditions, test.room)) {
        expect_sound(test, plan);
        EXPECT_EQ(std::ranges::count(plan.links, node.id, &PlanLink::to), 0);
        EXPECT_LT(cost_per_gb(test.network, plan),
                  cost_per_gb(test.network, plan_stripes(test.network, test.session, conditions).value()));
      }
    }
  }
}

TEST(Recoding, MendingWinsBackMostOfWhatStripesLoseWithAnUplink) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    const Case test(seed, {.relays_each = 10});
    const Conditions conditions{.closed_relays = {test.stripes.stripes.front().route[1]}};
    const Advice afresh = refine(test.network, test.session, conditions);
    const auto mended =
        mend(test.network, test.session, refine(test.network, test.session).plans.front(), conditions, test.room);
    ASSERT_FALSE(mended.empty()) << seed;
    const auto cost = [&](const Plan& plan) { return cost_per_gb(test.network, plan); };
    EXPECT_LT(cost(mended.front()), (cost(afresh.plans.front()) + cost(afresh.plans.back())) / 2) << seed;
  }
}

TEST(Recoding, AFeeForEachLinkDropsThoseThatSaveLess) {
  constexpr double kFee = 0.01;
  size_t dropped = 0;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    const Case test(seed, {.relays_each = 10});
    const Shares optimum = find_optimum(test.terrain, test.stripes, {}).value();
    const Shares fewer = on_fewer_links(test.terrain, optimum, kFee);
    const auto with_fees = [&](const Shares& shares) {
      double cost = 0;
      for (size_t arc = 0; arc < shares.links.size(); ++arc)
        cost += shares.amounts[arc] * test.terrain.price(shares.links[arc]) + kFee;
      return cost;
    };
    EXPECT_LE(with_fees(fewer), with_fees(optimum)) << seed;
    const Subgraph graph(test.terrain, fewer.links);
    EXPECT_TRUE(graph.find_cycle(fewer.amounts).empty()) << seed;
    EXPECT_TRUE(CutFinder(graph, test.session.z).thin_cuts(fewer.amounts, 1 - 1e-5, 1).empty()) << seed;
    dropped += fewer.links.size() < optimum.links.size() ? 1 : 0;
  }
  EXPECT_GE(dropped, kSeeds / 2);
}

TEST(Recoding, PlansFitWhereRoomIsShort) {
  size_t recoded = 0;
  size_t held_back = 0;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    const Cities shape{.relays_each = 6, .least_room = 0.2};
    if (const network::Network network = two_cities(seed, shape); !plan_stripes(network, network.sessions()[0]))
      continue;
    const Case test(seed, shape);
    const Advice advice = refine(test.network, test.session);
    for (const Plan& plan : advice.plans) expect_sound(test, plan);
    const Case ample(seed, {.relays_each = 6});
    recoded += advice.plans.size() > 1 ? 1 : 0;
    held_back += advice.optimum_per_gb > refine(ample.network, ample.session).optimum_per_gb * 1.001 ? 1 : 0;
  }
  EXPECT_GE(recoded, kSeeds / 2);
  EXPECT_GE(held_back, kSeeds / 2);
}

TEST(Recoding, EachPlanIsTheCheapestAtSomeSizeAndPriceOfFrames) {
  size_t most_plans = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    const Case test(seed, {.relays_each = 10});
    const std::vector<Plan> plans = refine(test.network, test.session).plans;
    most_plans = std::max(most_plans, plans.size());
    std::set<const Plan*> winners;
    for (const double worth_bytes : {kLeastFrameWorthBytes, 2 * kLeastFrameWorthBytes, kFrameWorthBytes}) {
      const double frame = worth_bytes * mean_link_price(test.network, plans.back()) / 1e9;
      for (size_t bytes = 2'000'000; bytes > 100; bytes -= bytes / 16) {
        winners.insert(&*std::ranges::min_element(plans, {}, [&](const Plan& plan) {
          return Tariff(test.network, plan).dollars(bytes) + frame * static_cast<double>(plan.links.size());
        }));
      }
    }
    EXPECT_EQ(winners.size(), plans.size());
    EXPECT_TRUE(std::ranges::is_sorted(plans, {},
                                       [&](const Plan& plan) { return Tariff(test.network, plan).dollars(2 << 20); }));
    EXPECT_EQ(refine(test.network, test.session).plans, plans);
  }
  EXPECT_GE(most_plans, 3);
}

TEST(Recoding, AvoidsWhatIsClosedOrSurcharged) {
  const Case test(2, {.relays_each = 10});
  const Plan before = refine(test.network, test.session).plans.front();
  const PlanLink far = *std::ranges::find_if(before.links, [&](const PlanLink& link) {
    return test.network.link(link_id(test.network, link)).latency_ms > 1 && index(link.from) >= 2 + Cities{}.uplinks;
  });
  const LinkId id = link_id(test.network, far);
  for (const Conditions& conditions :
       {Conditions{.closed_relays = {far.from}}, Conditions{.closed_links = {id}},
        Conditions{.relay_surcharges = {{far.from, 1}}}, Conditions{.link_surcharges = {{id, 1}}}}) {
    const Advice advice = refine(test.network, test.session, conditions);
    EXPECT_EQ(advice.plans.front().kind, PlanKind::kRecoded);
    for (const Plan& plan : advice.plans) EXPECT_EQ(std::ranges::count(shares_of(test.network, plan).links, id), 0);
  }
}

TEST(Recoding, GivesStripesAloneWhereTheLpHasNoPlace) {
  for (const Cities& shape : {Cities{.z = 0}, Cities{.relays_each = 14, .uplinks = 12, .z = 9}}) {
    const Case test(3, shape);
    const Advice advice = refine(test.network, test.session);
    EXPECT_EQ(advice.plans, std::vector{test.stripes});
    EXPECT_EQ(advice.optimum_per_gb, cost_per_gb(test.network, test.stripes));
  }
}

TEST(Recoding, GivesNoPlanToAnInfeasibleSession) {
  const network::Network network = two_cities(4, {.uplinks = 2, .z = 2});
  EXPECT_TRUE(refine(network, network.sessions().front()).plans.empty());
}

}  // namespace
}  // namespace relaymesh::planner::recoding
