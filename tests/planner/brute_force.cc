#include "planner/brute_force.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

namespace relaymesh::planner {
namespace {

using network::Network;
using network::NodeKind;

const std::string& unit_name(const Network& network, NodeId relay, network::FailureUnit unit) {
  return unit == network::FailureUnit::kCarrier ? network.node(relay).carrier : network.node(relay).name;
}

}  // namespace

Network random_network(Random& random, const Shape& shape) {
  const auto any = [&](const std::vector<double>& of) { return of[random.below(of.size())]; };
  std::vector<network::Node> nodes;
  for (size_t at = 0; at < shape.sites + shape.relays; ++at) {
    nodes.push_back({fmt::format("n{}", at), at < shape.sites ? NodeKind::kSite : NodeKind::kRelay,
                     fmt::format("c{}", random.below(shape.carriers)), "", any(shape.node_mbps)});
  }
  std::vector<network::Link> links;
  for (size_t from = 0; from < nodes.size(); ++from) {
    for (size_t to = 0; to < nodes.size(); ++to) {
      const double chance = std::min(from, to) < shape.sites ? 0.55 : shape.density;
      if (from == to || random.fraction() > chance) continue;
      const double price = random.below(5) == 0 ? 0 : static_cast<double>(1 + random.below(30)) / 1000;
      links.push_back({static_cast<NodeId>(from), static_cast<NodeId>(to), price, any(shape.link_mbps), 1});
    }
  }
  return {std::move(nodes), std::move(links), {}};
}

Network network_of(const std::vector<NamedLink>& named) {
  std::vector<network::Node> nodes;
  const auto id = [&](const std::string& name) {
    const size_t at = std::ranges::find(nodes, name, &network::Node::name) - nodes.begin();
    const NodeKind kind = name.starts_with("bank") ? NodeKind::kSite : NodeKind::kRelay;
    if (at == nodes.size()) nodes.push_back({name, kind, name.substr(0, name.find('-')), "", 1e6});
    return static_cast<NodeId>(at);
  };
  std::vector<network::Link> links;
  for (const NamedLink& link : named) {
    const size_t arrow = link.ends.find('>');
    links.push_back({id(link.ends.substr(0, arrow)), id(link.ends.substr(arrow + 1)), link.price_per_gb, link.mbps, 1});
  }
  return {std::move(nodes), std::move(links), {}};
}

NodeId id_of(const Network& network, std::string_view name) {
  return network.find_node(name).value_or(NodeId{UINT16_MAX});
}

Network with_sessions(const Network& network, std::vector<network::Session> sessions) {
  return {network.nodes(), network.links(), std::move(sessions)};
}

std::vector<PricedRoute> all_routes(const Network& network, NodeId from, NodeId to, const Conditions& conditions,
                                    bool either_direction) {
  std::vector<PricedRoute> routes;
  const std::function<void(const PricedRoute&)> extend = [&](const PricedRoute& route) {
    const NodeId last = route.nodes.back();
    if (last == to) {
      if (route.nodes.size() > 2 || network.is_relay(to)) routes.push_back(route);
      return;
    }
    if (last != from && (!network.is_relay(last) || conditions.closed_relays.contains(last))) return;
    for (const NodeId next : network.neighbours(last)) {
      const auto link = either_direction ? network.link_between(last, next) : network.find_link(last, next);
      if (!link || conditions.closed_links.contains(*link) || std::ranges::count(route.nodes, next) > 0) continue;
      PricedRoute longer = route;
      longer.nodes.push_back(next);
      longer.price += network.link(*link).price_per_gb;
      if (conditions.link_surcharges.contains(*link)) longer.price += conditions.link_surcharges.at(*link);
      if (conditions.relay_surcharges.contains(last)) longer.price += conditions.relay_surcharges.at(last);
      longer.mbps = std::min({longer.mbps, network.link(*link).capacity_mbps, network.node(last).capacity_mbps});
      extend(longer);
    }
  };
  extend({{from}, 0, 1e18});
  return routes;
}

std::vector<double> least_prices(const Network& network, const std::vector<PricedRoute>& routes,
                                 network::FailureUnit unit) {
  using Units = std::set<std::string>;
  std::map<Units, double> cheapest;
  for (const PricedRoute& route : routes) {
    Units units;
    for (size_t hop = 1; hop + 1 < route.nodes.size(); ++hop) units.insert(unit_name(network, route.nodes[hop], unit));
    double& price = cheapest.try_emplace(units, route.price).first->second;
    price = std::min(price, route.price);
  }
  std::vector<double> least;
  const std::function<void(decltype(cheapest.begin()), const Units&, size_t, double)> add_from =
      [&](auto next, const Units& used, size_t count, double price) {
        if (least.size() == count) least.push_back(price);
        least[count] = std::min(least[count], price);
        for (; next != cheapest.end(); ++next) {
          Units both = used;
          both.insert(next->first.begin(), next->first.end());
          if (both.size() == used.size() + next->first.size())
            add_from(std::next(next), both, count + 1, price + next->second);
        }
      };
  add_from(cheapest.begin(), {}, 0, 0);
  return least;
}

std::vector<std::set<NodeId>> failure_sets(const Network& network, const network::Session& session) {
  std::map<std::string, std::set<NodeId>> units;
  for (size_t at = 0; at < network.nodes().size(); ++at) {
    const auto node = static_cast<NodeId>(at);
    if (network.is_relay(node)) units[unit_name(network, node, session.unit)].insert(node);
  }
  std::vector<std::set<NodeId>> sets(1);
  std::vector<size_t> sizes{0};
  for (const auto& [name, relays] : units) {
    for (size_t at = sets.size(); at-- > 0;) {
      if (sizes[at] == session.z) continue;
      sizes.push_back(sizes[at] + 1);
      sets.push_back(sets[at]);
      sets.back().insert(relays.begin(), relays.end());
    }
  }
  return sets;
}

bool crosses(const Route& route, const std::set<NodeId>& relays) {
  return std::ranges::any_of(route, [&](NodeId node) { return relays.contains(node); });
}

uint32_t symbols_without(const network::Session& session, const Plan& plan, const std::set<NodeId>& failed) {
  if (plan.kind == PlanKind::kStripes) {
    uint32_t whole = 0;
    for (const Stripe& stripe : plan.stripes) whole += crosses(stripe.route, failed) ? 0 : stripe.symbols;
    return whole;
  }
  size_t nodes = 0;
  for (const PlanLink& link : plan.links) nodes = std::max({nodes, index(link.from) + 1, index(link.to) + 1});
  uint32_t least = UINT32_MAX;
  for (size_t near = 0; near < size_t{1} << nodes; ++near) {
    const auto is_near = [&](NodeId node) { return (near >> index(node) & 1) == 1; };
    if (!is_near(session.from) || is_near(session.to)) continue;
    uint32_t across = 0;
    for (const auto& [from, to, symbols] : plan.links) {
      if (is_near(from) && !is_near(to) && !failed.contains(from) && !failed.contains(to)) across += symbols;
    }
    least = std::min(least, across);
  }
  return least;
}

uint32_t fewest_symbols(const Network& network, const network::Session& session, const Plan& plan) {
  uint32_t fewest = UINT32_MAX;
  for (const auto& failed : failure_sets(network, session))
    fewest = std::min(fewest, symbols_without(session, plan, failed));
  return fewest;
}

}  // namespace relaymesh::planner
