#include "planner/routes.h"

#include <algorithm>

#include "planner/carrier_lanes.h"

namespace relaymesh::planner {
namespace {

constexpr int64_t kStepsForLanes = 4'000'000;
constexpr int64_t kStepsForPrice = 400'000;

std::vector<Stripe> apart_by_relay(const PricedGraph& graph, const RouteQuery& query) {
  RouteFlow flow(graph, query.from, query.to, {});
  if (query.avoiding != nullptr) {
    steps_on_this_thread += query.avoiding->closed_relays.size() + query.avoiding->closed_links.size();
    for (NodeId relay : query.avoiding->closed_relays) flow.close(relay);
    for (LinkId link : query.avoiding->closed_links) flow.close(link);
  }
  flow.grow_to(
      std::min({query.most, graph.arcs_from(query.from).size(), graph.arcs_into(query.to).size(), kMaxSymbols}));
  return flow.stripes();
}

std::vector<Stripe> apart_by_carrier(const PricedGraph& graph, const RouteQuery& query) {
  Budget first(kStepsForLanes);
  CarrierLanes quick(graph, query.from, query.to, {.budget = &first});
  const size_t most = std::min(query.most, quick.most_lanes());
  const CarrierLanes::Lanes greedy = quick.greedy(most);
  if (!query.heeds_price && greedy.stripes.size() == most) return greedy.stripes;
  // One more route is worth a long search, and a lower price is not.
  Budget budget(greedy.stripes.size() < most ? kStepsForLanes : kStepsForPrice);
  CarrierLanes search(graph, query.from, query.to, {.budget = &budget});
  for (size_t count = most; count > greedy.stripes.size() && !budget.spent(); --count) {
    if (auto lanes = search.cheapest(count)) return std::move(lanes->stripes);
  }
  return search.cheapest(greedy.stripes.size(), greedy.cost).value_or(greedy).stripes;
}

}  // namespace

std::vector<Route> disjoint_routes(const PricedGraph& graph, const RouteQuery& query) {
  if (query.from == query.to) return {};
  const bool by_carrier = query.unit == network::FailureUnit::kCarrier;
  std::vector<Route> routes;
  for (Stripe& stripe : by_carrier ? apart_by_carrier(graph, query) : apart_by_relay(graph, query)) {
    routes.push_back(std::move(stripe.route));
  }
  std::ranges::stable_sort(routes, {}, [&](const Route& route) { return graph.cost_of(route); });
  return routes;
}

std::vector<Route> disjoint_routes(const network::Network& network, const RouteQuery& query,
                                   const Conditions& conditions) {
  return disjoint_routes(PricedGraph(network, conditions, query.either_direction), query);
}

Connectivity connectivity(const PricedGraph& graph, const network::Session& session, const Conditions& closed,
                          size_t most) {
  RouteQuery query{session.from, session.to, most, session.unit};
  query.heeds_price = false;
  if (session.unit == network::FailureUnit::kRelay) {
    query.avoiding = &closed;
    std::vector<Route> routes = disjoint_routes(graph, query);
    return {routes.size(), std::move(routes)};
  }
  const PricedGraph open(graph, closed);
  Budget budget(kStepsForLanes);
  CarrierLanes search(open, session.from, session.to, {.budget = &budget});
  most = std::min(most, search.most_lanes());
  std::vector<Stripe> stripes = search.greedy(most).stripes;
  Connectivity found{stripes.size()};
  // Three routes may share a carrier in each pair, and yet survive any one.
  for (; found.units < most; ++found.units) {
    auto cover = search.cover(found.units);
    if (!cover) break;
    stripes = std::move(cover->stripes);
  }
  for (Stripe& stripe : stripes) found.routes.push_back(std::move(stripe.route));
  if (!budget.spent()) return found;
  // This search is long whenever the cut is broken, but may still succeed where z is large.
  std::vector<Route> apart = disjoint_routes(open, query);
  return apart.size() > found.units ? Connectivity{apart.size(), std::move(apart)} : found;
}

}  // namespace relaymesh::planner
