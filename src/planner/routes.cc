#include "planner/routes.h"

#include <algorithm>

#include "planner/carrier_lanes.h"

namespace relaymesh::planner {
namespace {

std::vector<Stripe> apart_by_relay(const PricedGraph& graph, const RouteQuery& query) {
  RouteFlow flow(graph, query.from, query.to, {});
  if (query.avoiding != nullptr) {
    for (NodeId relay : query.avoiding->closed_relays) flow.close(relay);
    for (LinkId link : query.avoiding->closed_links) flow.close(link);
  }
  flow.grow_to(
      std::min({query.most, graph.arcs_from(query.from).size(), graph.arcs_into(query.to).size(), kMaxSymbols}));
  return flow.stripes();
}

std::vector<Stripe> apart_by_carrier(const PricedGraph& graph, const RouteQuery& query) {
  CarrierLanes search(graph, query.from, query.to, {});
  for (size_t count = std::min(query.most, search.most_lanes()); count > 0; --count) {
    if (auto lanes = search.cheapest(count)) return std::move(lanes->stripes);
  }
  return {};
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

}  // namespace relaymesh::planner
