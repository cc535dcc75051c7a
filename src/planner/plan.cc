#include "planner/plan.h"

#include <algorithm>
#include <limits>
#include <map>
#include <utility>

#include "base/check.h"

namespace relaymesh::planner {

LinkId link_id(const network::Network& network, const PlanLink& link) {
  const auto id = network.find_link(link.from, link.to);
  if (!id) check_failed("the plan's link is in the network", __FILE__, __LINE__);
  return *id;
}

Plan plan_of_stripes(uint32_t source_symbols, std::vector<Stripe> stripes) {
  Plan plan{.kind = PlanKind::kStripes, .source_symbols = source_symbols, .stripes = std::move(stripes)};
  for (const Stripe& stripe : plan.stripes) {
    for (size_t hop = 1; hop < stripe.route.size(); ++hop) {
      const PlanLink next{stripe.route[hop - 1], stripe.route[hop], stripe.symbols};
      const auto same = std::ranges::find_if(
          plan.links, [&](const PlanLink& link) { return link.from == next.from && link.to == next.to; });
      if (same == plan.links.end()) {
        plan.links.push_back(next);
      } else {
        same->symbols += next.symbols;
      }
    }
  }
  return plan;
}

bool crosses(const Plan& plan, const std::set<NodeId>& relays) {
  return !relays.empty() &&
         std::ranges::any_of(plan.links, [&](const PlanLink& link) { return relays.contains(link.to); });
}

double cost_per_gb(const network::Network& network, const Plan& plan) {
  double dollars = 0;
  for (const PlanLink& link : plan.links) dollars += link.symbols * network.link(link_id(network, link)).price_per_gb;
  return dollars / plan.source_symbols;
}

double link_bytes(const Plan& plan) {
  double symbols = 0;
  for (const PlanLink& link : plan.links) symbols += link.symbols;
  return symbols / plan.source_symbols;
}

double latency_ms(const network::Network& network, const Route& route) {
  double ms = 0;
  for (size_t hop = 1; hop < route.size(); ++hop)
    ms += network.link(link_id(network, {route[hop - 1], route[hop]})).latency_ms;
  return ms;
}

double bottleneck_mbps(const network::Network& network, const Plan& plan) {
  double symbol_mbps = std::numeric_limits<double>::infinity();
  std::map<NodeId, uint32_t> sent;
  for (const PlanLink& link : plan.links) {
    symbol_mbps = std::min(symbol_mbps, network.link(link_id(network, link)).capacity_mbps / link.symbols);
    sent[link.from] += link.symbols;
  }
  for (const auto& [node, symbols] : sent)
    symbol_mbps = std::min(symbol_mbps, network.node(node).capacity_mbps / symbols);
  return symbol_mbps * plan.source_symbols;
}

Route standby_route(const network::Network& network, const Plan& stripes) {
  const auto price = [&](const Stripe& stripe) {
    double dollars = 0;
    for (size_t hop = 1; hop < stripe.route.size(); ++hop)
      dollars += network.map_price_per_gb(link_id(network, {stripe.route[hop - 1], stripe.route[hop]}));
    return dollars;
  };
  return std::ranges::min_element(stripes.stripes, {}, price)->route;
}

std::vector<PlanNode> nodes_of(const Plan& plan) {
  struct Ends {
    size_t depth = 0;
    std::vector<uint32_t> in;
    std::vector<uint32_t> out;
  };
  std::map<NodeId, Ends> ends;
  for (const PlanLink& link : plan.links) {
    ends[link.from].out.push_back(link.symbols);
    ends[link.to].in.push_back(link.symbols);
  }
  for (bool deepened = true; std::exchange(deepened, false);) {
    for (const PlanLink& link : plan.links) {
      if (ends[link.to].depth > ends[link.from].depth) continue;
      ends[link.to].depth = ends[link.from].depth + 1;
      RM_CHECK(ends[link.to].depth < ends.size());
      deepened = true;
    }
  }
  std::vector<PlanNode> nodes;
  for (const auto& [id, node] : ends) {
    const bool relay = !node.in.empty() && !node.out.empty();
    const bool forwards = plan.kind == PlanKind::kStripes || (node.in.size() == 1 && node.in == node.out);
    nodes.push_back({id, node.depth, relay && !forwards});
  }
  std::ranges::stable_sort(nodes, {}, &PlanNode::depth);
  return nodes;
}

}  // namespace relaymesh::planner
