#include "planner/priced_graph.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "planner/budget.h"
#include "planner/cost_heap.h"

namespace relaymesh::planner {
namespace {

constexpr double kFinestCostsPerDollar = 1e9;
/// Leaves room in a Cost for the sum over the longest route.
constexpr double kDearestCost = 1e13;
/// A draining relay costs this many of the dearest link.
constexpr double kLinksForDraining = 10;
constexpr size_t kStepsToLayAnArc = 3;

double dearest_link(const network::Network& network) {
  double dearest = 1e-6;
  for (const network::Link& link : network.links()) dearest = std::max(dearest, link.price_per_gb);
  return dearest;
}

double costs_per_dollar(const network::Network& network, const Conditions& conditions) {
  double dearest = dearest_link(network) * (conditions.draining_relays.empty() ? 1 : kLinksForDraining);
  for (const auto& [link, surcharge] : conditions.link_surcharges) dearest = std::max(dearest, surcharge);
  for (const auto& [relay, surcharge] : conditions.relay_surcharges) dearest = std::max(dearest, surcharge);
  return dearest * kFinestCostsPerDollar > kDearestCost ? kDearestCost / dearest : kFinestCostsPerDollar;
}

/// Conditions may outlive a map, so ids beyond this one are skipped.
template <typename Id>
void apply(const std::map<Id, double>& surcharges, const std::set<Id>& closed, double scale, std::vector<Cost>& costs) {
  for (const auto& [id, surcharge] : surcharges) {
    if (index(id) < costs.size() && surcharge > 0) costs[index(id)] += std::llround(surcharge * scale);
  }
  for (const Id id : closed) {
    if (index(id) < costs.size()) costs[index(id)] = kUnreachable;
  }
}

}  // namespace

PricedGraph::PricedGraph(const network::Network& network, const Conditions& conditions, bool either_direction)
    : network_(network),
      costs_per_dollar_(costs_per_dollar(network, conditions)),
      capacity_(idle_room(network)),
      trees_(network.nodes().size()) {
  const double scale = costs_per_dollar_;
  std::vector<Cost> link_costs(network.links().size());
  std::ranges::transform(network.links(), link_costs.begin(),
                         [&](const network::Link& link) { return static_cast<Cost>(link.price_per_gb * scale + 1.5); });
  std::vector<Cost> node_costs(network.nodes().size());
  std::ranges::copy_if(conditions.draining_relays, std::back_inserter(draining_),
                       [&](NodeId relay) { return network.has(relay); });
  const Cost for_draining = draining_.empty() ? 0 : cost_of(kLinksForDraining * dearest_link(network));
  for (const NodeId relay : draining_) node_costs[index(relay)] = for_draining;
  apply(conditions.link_surcharges, conditions.closed_links, scale, link_costs);
  apply(conditions.relay_surcharges, conditions.closed_relays, scale, node_costs);
  add_arcs(link_costs, node_costs, either_direction);
  index_by_tail();
}

PricedGraph::PricedGraph(const PricedGraph& base, const Conditions& more)
    : network_(base.network_), base_(&base), costs_per_dollar_(base.costs_per_dollar_) {
  std::vector<Cost> link_costs(network_.links().size());
  std::vector<Cost> node_costs(network_.nodes().size());
  apply(more.link_surcharges, more.closed_links, costs_per_dollar_, link_costs);
  apply(more.relay_surcharges, more.closed_relays, costs_per_dollar_, node_costs);
  arcs_.reserve(base.arcs_.size());
  into_.reserve(base.into_.size());
  for (size_t head = 0; head < node_costs.size(); ++head) {
    into_.push_back(arcs_.size());
    if (node_costs[head] == kUnreachable) continue;
    for (Arc arc : base.arcs_into(static_cast<NodeId>(head))) {
      arc.cost += link_costs[index(arc.link)] + node_costs[index(arc.from)];
      if (arc.cost < kUnreachable) arcs_.push_back(arc);
    }
  }
  into_.push_back(arcs_.size());
  index_by_tail();
}

void PricedGraph::add_arcs(const std::vector<Cost>& link_costs, const std::vector<Cost>& node_costs,
                           bool either_direction) {
  const size_t nodes = network_.nodes().size();
  std::vector<size_t> last_entered(nodes, nodes);
  arcs_.reserve(link_costs.size());
  into_.reserve(nodes + 1);
  for (size_t head = 0; head < nodes; ++head) {
    into_.push_back(arcs_.size());
    if (node_costs[head] == kUnreachable) continue;
    const auto to = static_cast<NodeId>(head);
    const bool to_relay = network_.is_relay(to);
    const auto add = [&](NodeId from, LinkId link) {
      if (std::exchange(last_entered[index(from)], head) == head) return;
      const Cost cost = link_costs[index(link)] + node_costs[index(from)];
      if (cost < kUnreachable && (to_relay || network_.is_relay(from))) arcs_.push_back({from, to, link, cost});
    };
    for (const LinkId link : network_.links_to(to)) add(network_.link(link).from, link);
    if (!either_direction) continue;
    for (const LinkId link : network_.links_from(to)) add(network_.link(link).to, link);
  }
  into_.push_back(arcs_.size());
}

void PricedGraph::index_by_tail() {
  steps_on_this_thread += kStepsToLayAnArc * arcs_.size();
  from_.assign(into_.size(), 0);
  for (const Arc& arc : arcs_) ++from_[index(arc.from)];
  std::partial_sum(from_.begin(), from_.end(), from_.begin());
  by_tail_.resize(arcs_.size());
  for (size_t arc = arcs_.size(); arc-- > 0;) by_tail_[--from_[index(arcs_[arc].from)]] = arc;
}

Cost PricedGraph::cost_of(const Route& route) const {
  Cost cost = 0;
  for (size_t hop = 1; hop < route.size(); ++hop) {
    cost += std::ranges::find(arcs_into(route[hop]), route[hop - 1], &Arc::from)->cost;
  }
  return cost;
}

const std::vector<Cost>& PricedGraph::costs_from(NodeId sender) const {
  if (base_ != nullptr) return base_->costs_from(sender);
  Tree& tree = trees_[index(sender)];
  std::call_once(tree.grown, [&] { tree.costs = grow_tree(sender); });
  return tree.costs;
}

std::vector<Cost> PricedGraph::grow_tree(NodeId sender) const {
  std::vector<Cost> costs(network_.nodes().size(), kUnreachable);
  steps_on_this_thread += 2 * arcs_.size();
  CostHeap frontier;
  costs[index(sender)] = 0;
  frontier.push(0, index(sender));
  while (!frontier.empty()) {
    const auto [cost, node] = frontier.pop();
    if (cost > costs[node]) continue;
    for (const uint32_t place : arcs_from(static_cast<NodeId>(node))) {
      const Arc& arc = arcs_[place];
      if (cost + arc.cost >= costs[index(arc.to)] || !network_.is_relay(arc.to)) continue;
      costs[index(arc.to)] = cost + arc.cost;
      frontier.push(cost + arc.cost, index(arc.to));
    }
  }
  return costs;
}

SessionGraph::SessionGraph(const PricedGraph& graph, const network::Policy& policy) : graph_(graph) {
  if (policy.empty()) return;
  Conditions barred;
  for (size_t node = 0; node < graph.network().nodes().size(); ++node) {
    if (!policy.allows(graph.network().nodes()[node])) barred.closed_relays.insert(static_cast<NodeId>(node));
  }
  narrowed_.emplace(graph, barred);
}

}  // namespace relaymesh::planner
