#include "lab/placement.h"

#include <algorithm>
#include <map>

#include "lab/slots.h"
#include "planner/stripes.h"

namespace relaymesh::lab {
namespace {

/// What a process costs with no traffic, in Mbit/s.
constexpr double kIdleWeight = 20;
/// A gateway also codes, hashes and stores what it carries.
constexpr double kGatewayFactor = 1.5;
/// A member also copies to two others, and passes requests on.
constexpr double kMemberFactor = 2;
/// Regions are split up if the busiest host would otherwise have this much more.
constexpr double kMostUneven = 1.1;

struct Group {
  double weight = 0;
  std::vector<size_t> slots;

  auto operator<=>(const Group&) const = default;
};

struct Placement {
  std::vector<uint32_t> hosts;
  double busiest = 0;
};

/// By each session's own cheapest stripes, since the allocation comes only after the nodes have their addresses.
std::vector<double> weigh_nodes(const network::Network& network) {
  std::vector<double> weights(network.nodes().size(), kIdleWeight);
  const planner::PricedGraph graph(network, {});
  for (const network::Session& session : network.sessions()) {
    const auto plan = planner::plan_stripes(graph, session);
    if (!plan) continue;
    for (const planner::PlanLink& link : plan->links) {
      const double mbps = session.mbps * link.symbols / plan->source_symbols;
      for (const NodeId end : {link.from, link.to}) {
        weights[index(end)] += network.is_relay(end) ? mbps : mbps * kGatewayFactor;
      }
    }
  }
  return weights;
}

/// The heaviest group first, to the lightest host.
Placement spread(std::vector<Group> groups, size_t slots, size_t hosts) {
  std::ranges::sort(groups, std::greater());
  std::vector<double> loads(hosts);
  Placement placement{std::vector<uint32_t>(slots)};
  for (const Group& group : groups) {
    const auto lightest = std::ranges::min_element(loads);
    placement.busiest = std::max(placement.busiest, *lightest += group.weight);
    for (const size_t slot : group.slots) placement.hosts[slot] = lightest - loads.begin();
  }
  return placement;
}

}  // namespace

std::vector<uint32_t> place_on_hosts(const network::Network& network, size_t hosts, uint32_t members) {
  const size_t nodes = network.nodes().size();
  const size_t banks = std::ranges::count(network.nodes(), network::NodeKind::kSite, &network::Node::kind);
  const size_t slots = members == 0 ? nodes : index(etcd_slot(network)) + 1 + banks * members;
  if (hosts == 1) return std::vector<uint32_t>(slots);
  const std::vector<double> weights = weigh_nodes(network);
  std::vector<Group> processes;
  std::vector<Group> regions;
  std::map<std::string_view, size_t> places;
  for (size_t node = 0; node < nodes; ++node) {
    if (members != 0 && !network.is_relay(static_cast<NodeId>(node))) {
      const size_t first = processes.size();
      for (const NodeId slot : slots_of(network, static_cast<NodeId>(node), members)) {
        processes.push_back({weights[node] * kMemberFactor / members, {index(slot)}});
      }
      processes[first].slots.push_back(node);
      continue;
    }
    processes.push_back({weights[node], {node}});
    const auto [place, fresh] = places.try_emplace(network.nodes()[node].region, regions.size());
    Group& region = fresh ? regions.emplace_back() : regions[place->second];
    region.weight += weights[node];
    region.slots.push_back(node);
  }
  const bool may_keep_regions = members == 0 && regions.size() >= hosts;
  const Placement apart = spread(std::move(processes), slots, hosts);
  const Placement together = spread(std::move(regions), slots, hosts);
  return may_keep_regions && together.busiest <= kMostUneven * apart.busiest ? together.hosts : apart.hosts;
}

Result<std::vector<uint32_t>> place_by_region(const network::Network& network, size_t hosts) {
  std::map<std::string_view, uint32_t> regions;
  std::vector<uint32_t> placement;
  for (const network::Node& node : network.nodes()) {
    placement.push_back(regions.try_emplace(node.region, regions.size()).first->second);
  }
  if (regions.size() != hosts)
    return fail("--by-region needs {} hosts, one for each region, not {}", regions.size(), hosts);
  return placement;
}

}  // namespace relaymesh::lab
