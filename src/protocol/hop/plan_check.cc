#include "protocol/hop/plan_check.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "network/session_entry.h"

namespace relaymesh::protocol {
namespace {

template <typename T>
bool are_distinct(std::vector<T> items) {
  std::ranges::sort(items);
  return std::ranges::adjacent_find(items) == items.end();
}

bool is_simple_graph(const wire::Plan& plan) {
  std::vector<std::pair<uint8_t, uint8_t>> links;
  links.reserve(plan.edges.size());
  for (const wire::Edge& edge : plan.edges) links.emplace_back(edge.from, edge.to);
  return are_distinct(plan.vertices) && are_distinct(std::move(links));
}

bool is_stripes(const wire::Plan& plan) {
  const size_t last = plan.vertices.size() - 1;
  std::vector<const wire::Edge*> onward(plan.vertices.size());
  for (const wire::Edge& edge : plan.edges) onward[edge.from] = &edge;
  size_t edges = 0;
  size_t symbols = 0;
  for (const wire::Edge& first : plan.edges) {
    if (first.from != 0) continue;
    wire::Route route{plan.vertices.front()};
    for (const wire::Edge* edge = &first;; edge = std::exchange(onward[edge->to], nullptr)) {
      if (edge == nullptr || edge->symbols != first.symbols) return false;
      route.push_back(plan.vertices[edge->to]);
      if (edge->to == last) break;
    }
    edges += route.size() - 1;
    symbols += first.symbols;
    if (!are_distinct(std::move(route))) return false;
  }
  const bool each_is_crossed = std::all_of(onward.begin() + 1, onward.end(), std::logical_not());
  return each_is_crossed && edges == plan.edges.size() && edges > 0 && symbols <= UINT8_MAX;
}

/// A vertex that no edge names would cost a station and nothing else.
bool names_every_vertex(const wire::Plan& plan) {
  std::vector<bool> is_entered(plan.vertices.size());
  for (const wire::Edge& edge : plan.edges) is_entered[edge.to] = true;
  return std::all_of(is_entered.begin() + 1, is_entered.end(), std::identity());
}

}  // namespace

bool has_lawful_shape(const network::Network& network, const wire::Plan& plan, NodeId self) {
  // A node that is newer than this one's map may be a relay.
  const auto is_site = [&](NodeId node) { return network.has(node) && !network.is_relay(node); };
  const auto lacks_link = [&](const wire::Edge& edge) {
    const NodeId from = plan.vertices[edge.from];
    const NodeId to = plan.vertices[edge.to];
    return (from == self || to == self) && !network.find_link(from, to);
  };
  return is_site(plan.vertices.front()) && std::none_of(plan.vertices.begin() + 1, plan.vertices.end() - 1, is_site) &&
         std::ranges::none_of(plan.edges, lacks_link) && names_every_vertex(plan) &&
         (plan.recoded ? is_simple_graph(plan) : is_stripes(plan));
}

std::optional<double> declared_mbps_of(const network::Map& map, const wire::Plan& plan, NodeId self) {
  const auto terms = network::check_session_entry(map, plan.session_entry);
  if (terms && terms->from == plan.vertices.front() && terms->to == plan.vertices.back() &&
      terms->policy.allows(map.network.node(self))) {
    return terms->mbps;
  }
  return !plan.recoded && wire::is_single_route(plan) ? std::optional(0.0) : std::nullopt;
}

}  // namespace relaymesh::protocol
