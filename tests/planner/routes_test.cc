#include "planner/routes.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "planner/baselines.h"
#include "planner/brute_force.h"

namespace relaymesh::planner {
namespace {

using network::FailureUnit;

Conditions random_conditions(Random& random, const network::Network& network) {
  const auto any_link = [&] { return static_cast<LinkId>(random.below(network.links().size())); };
  return {.closed_relays = {NodeId{9}},
          .closed_links = {any_link(), any_link(), LinkId{100'000}},
          .relay_surcharges = {{NodeId{5}, 0.02}},
          .link_surcharges = {{any_link(), 0.05}}};
}

TEST(DisjointRoutes, CostTheSameOnAGraphThatIsNarrowedAsOnOneBuiltAfresh) {
  for (uint64_t seed = 0; seed < 800; ++seed) {
    SCOPED_TRACE(seed);
    Random random = Random::from_seed(seed);
    const network::Network network = random_network(random, {.density = 0.25});
    const Conditions conditions = random_conditions(random, network);
    const PricedGraph whole(network);
    const auto size_and_cost = [most = 1 + random.below(5)](const PricedGraph& graph) {
      const std::vector<Route> routes = disjoint_routes(graph, {kSender, kReceiver, most});
      Cost cost = 0;
      for (const Route& route : routes) cost += graph.cost_of(route);
      return std::pair(routes.size(), cost);
    };
    ASSERT_EQ(size_and_cost(PricedGraph(whole, conditions)), size_and_cost(PricedGraph(network, conditions)));
  }
}

TEST(DisjointRoutes, AreAsManyAndAsCheapAsBruteForceFinds) {
  size_t several = 0;
  for (uint64_t seed = 0; seed < 800; ++seed) {
    SCOPED_TRACE(seed);
    Random random = Random::from_seed(seed);
    const network::Network network = random_network(random, {.density = 0.25});
    const Conditions conditions = random_conditions(random, network);
    const RouteQuery query{.from = kSender,
                           .to = random.below(3) == 0 ? NodeId{4} : kReceiver,
                           .most = 1 + random.below(5),
                           .unit = random.below(2) == 0 ? FailureUnit::kRelay : FailureUnit::kCarrier,
                           .either_direction = random.below(2) == 0};
    const std::vector<PricedRoute> all = all_routes(network, query.from, query.to, conditions, query.either_direction);

    std::vector<PricedRoute> found;
    double price = 0;
    for (const Route& route : disjoint_routes(network, query, conditions)) {
      const auto known = std::ranges::find(all, route, &PricedRoute::nodes);
      ASSERT_NE(known, all.end());
      ASSERT_TRUE(found.empty() || found.back().price <= known->price + 1e-7);
      found.push_back(*known);
      price += known->price;
    }
    const std::vector<double> least = least_prices(network, all, query.unit);
    ASSERT_EQ(found.size(), std::min(query.most, least.size() - 1));
    ASSERT_EQ(least_prices(network, found, query.unit).size(), found.size() + 1) << "they are not disjoint";
    ASSERT_NEAR(price, least[found.size()], 1e-7);
    several += found.size() >= 3 ? 1 : 0;
  }
  EXPECT_GT(several, 50);
}

TEST(Baselines, DoubleUpOnTheCheapestRouteWhenThereAreOnlyTwo) {
  const auto network = network_of({{"bank1>a", 1}, {"a>bank2", 1}, {"bank1>b", 2}, {"b>bank2", 3}});
  const Baselines copies = baselines(network, {id_of(network, "bank1"), id_of(network, "bank2"), 1, 1});
  EXPECT_EQ(copies.one_path_per_gb, 2);
  EXPECT_EQ(copies.z_plus_1_copies_per_gb, 7);
  EXPECT_EQ(copies.three_copies_per_gb, 9);
}

}  // namespace
}  // namespace relaymesh::planner
