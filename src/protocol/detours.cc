#include "protocol/detours.h"

#include "wire/limits.h"

namespace relaymesh::protocol {
namespace {

constexpr size_t kMostDetours = 12;
constexpr Duration kRedrawAfter = 200ms;

double dearest_price(const network::Network& network) {
  double price = 1e-6;
  for (const network::Link& link : network.links()) price = std::max(price, link.price_per_gb);
  return price;
}

}  // namespace

const planner::PricedGraph& Detours::graph() {
  if (map_ != keyring_.map() || runtime_.now() - drawn_ > kRedrawAfter) {
    const network::Network& network = keyring_.network();
    planner::Conditions conditions = planner::conditions_of(*keyring_.map());
    const double price = dearest_price(network);
    for (size_t node = 0; node < network.nodes().size(); ++node) {
      const auto id = static_cast<NodeId>(node);
      if (network.is_relay(id) && runtime_.random().below(3) == 0) conditions.relay_surcharges[id] = price;
    }
    graph_.emplace(network, conditions, true);
    map_ = keyring_.map();
    drawn_ = runtime_.now();
  }
  return *graph_;
}

std::vector<planner::Route> Detours::to(NodeId peer, const network::Policy& policy) {
  return every_way(graph(), policy, {keyring_.self(), peer, kMostDetours, network::FailureUnit::kRelay, true});
}

std::optional<planner::Route> Detours::around(NodeId peer, const network::Policy& policy,
                                              const planner::Conditions& failures) {
  auto routes =
      control_routes(graph(), policy, {keyring_.self(), peer, 1, network::FailureUnit::kRelay, true, &failures});
  return routes.empty() ? std::nullopt : std::optional(std::move(routes.front()));
}

std::vector<planner::Route> control_routes(const planner::PricedGraph& graph, const network::Policy& policy,
                                           const planner::RouteQuery& query) {
  auto routes = planner::disjoint_routes(*planner::SessionGraph(graph, policy), query);
  std::erase_if(routes, [](const planner::Route& route) { return route.size() > wire::kMaxRouteNodes; });
  return routes;
}

std::vector<planner::Route> every_way(const planner::PricedGraph& graph, const network::Policy& policy,
                                      planner::RouteQuery query) {
  std::vector<planner::Route> routes = control_routes(graph, policy, query);
  query.most = 1;
  for (planner::Route& best : control_routes(graph, policy, query)) {
    if (std::ranges::count(routes, best) == 0) routes.push_back(std::move(best));
  }
  return routes;
}

planner::Conditions soften(const network::Network& network, planner::Conditions conditions) {
  if (conditions.closed_relays.empty() && conditions.closed_links.empty()) return conditions;
  const double price = 20 * dearest_price(network);
  for (NodeId relay : conditions.closed_relays) conditions.relay_surcharges[relay] = price;
  for (LinkId link : conditions.closed_links) conditions.link_surcharges[link] = price;
  conditions.closed_relays.clear();
  conditions.closed_links.clear();
  return conditions;
}

Duration latency_of(const network::Network& network, std::span<const NodeId> route) {
  double ms = 0;
  for (size_t i = 1; i < route.size(); ++i) {
    if (const auto link = network.link_between(route[i - 1], route[i])) ms += network.link(*link).latency_ms;
  }
  return from_ms(ms);
}

}  // namespace relaymesh::protocol
