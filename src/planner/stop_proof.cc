#include "planner/stop_proof.h"

#include "planner/room.h"

namespace relaymesh::planner {
namespace {

/// Each takes a few searches.
constexpr size_t kMostCases = 256;

void set_closed(Conditions& conditions, Place place, bool is_closed) {
  if (const auto* relay = std::get_if<NodeId>(&place)) {
    is_closed ? void(conditions.closed_relays.insert(*relay)) : void(conditions.closed_relays.erase(*relay));
  } else {
    const LinkId link = std::get<LinkId>(place);
    is_closed ? void(conditions.closed_links.insert(link)) : void(conditions.closed_links.erase(link));
  }
}

/// By node: if a search got there, the node before it.
using Reach = std::vector<std::optional<NodeId>>;

/// Through relays only.
Reach search(const PricedGraph& graph, std::vector<NodeId> queue, const auto& may_cross) {
  Reach reach(graph.network().nodes().size());
  for (const NodeId start : queue) reach[index(start)] = start;
  for (size_t searched = 0; searched < queue.size(); ++searched) {
    for (const uint32_t place : graph.arcs_from(queue[searched])) {
      const Arc& arc = graph.arcs()[place];
      if (reach[index(arc.to)] || !graph.network().is_relay(arc.to) || !may_cross(arc)) continue;
      reach[index(arc.to)] = arc.from;
      queue.push_back(arc.to);
    }
  }
  return reach;
}

Reach reach_of_tests(const PricedGraph& graph, NodeId sender, const Conditions& closed) {
  return search(graph, {sender}, [&](const Arc& arc) {
    return !closed.closed_relays.contains(arc.to) && !closed.closed_links.contains(arc.link);
  });
}

/// The links that have failed or lead to a relay that has, from the nodes that `counts` picks.
Conditions failing_links_from(const network::Network& network, const Conditions& failures, const auto& counts) {
  Conditions links;
  const auto add = [&](LinkId link) {
    if (counts(index(network.link(link).from))) links.closed_links.insert(link);
  };
  std::ranges::for_each(failures.closed_links, add);
  for (const NodeId relay : failures.closed_relays) std::ranges::for_each(network.links_to(relay), add);
  return links;
}

/// A case takes the failures in `real_` for real, and leaves open whether the others in `possible_` are. It holds if
/// the worst that may be left after the stop is no less than the best there may be before it. Otherwise it splits in
/// two, on a failure that lies on the best routes.
///
/// While z failures may explain what is lost, the session still takes batches, and a stop must not hide one of them.
/// The gateway would blame the stopped relay for the route that fails behind it, as one more failure.
class Prover {
 public:
  Prover(const PricedGraph& graph, const network::Session& session, const Conditions& failures,
         const std::set<NodeId>& stopped)
      : graph_(graph), session_(session), stopped_(stopped), possible_{failures.closed_relays, failures.closed_links} {}

  bool holds() {
    if (++cases_ > kMostCases) return false;
    Conditions worst = possible_;
    worst.closed_relays.insert(stopped_.begin(), stopped_.end());
    const Connectivity after = connectivity(graph_, session_, worst, session_.z + 1);
    if (after.units > session_.z) return rely_on(after.routes);
    Connectivity before = best_case(real_, after.units + 1);
    if (after.units >= before.units && before.units + session_.z >= on_the_map())
      before = best_case(still_in_sight(worst), after.units + 1);
    if (after.units >= before.units) return rely_on(after.routes);
    const std::optional<Place> failure = first_failure_on(before.routes);
    if (!failure) return false;
    set_closed(real_, *failure, true);
    const bool holds_if_real = holds();
    set_closed(real_, *failure, false);
    set_closed(possible_, *failure, false);
    const bool holds_either_way = holds_if_real && holds();
    set_closed(possible_, *failure, true);
    return holds_either_way;
  }

  std::set<NodeId> relied_on;

 private:
  bool rely_on(std::span<const Route> routes) {
    for (const Route& route : routes) relied_on.insert(route.begin() + 1, route.end() - 1);
    return true;
  }

  size_t on_the_map() {
    if (!on_the_map_) on_the_map_ = connectivity(graph_, session_, {}, 2 * size_t{session_.z} + 1).units;
    return *on_the_map_;
  }

  /// The links of the real failures, but for those that lie behind the stop. It relies on the ways to the others.
  Conditions still_in_sight(const Conditions& worst) {
    const network::Network& network = graph_.network();
    const Reach tested = reach_of_tests(graph_, session_.from, worst);
    const Conditions met =
        failing_links_from(network, possible_, [&](size_t node) { return tested[node].has_value(); });
    for (const LinkId link : met.closed_links) {
      for (NodeId hop = network.link(link).from; hop != session_.from; hop = tested[index(hop)].value_or(session_.from))
        relied_on.insert(hop);
    }
    const Reach hidden =
        search(graph_, {stopped_.begin(), stopped_.end()}, [&](const Arc& arc) { return !tested[index(arc.to)]; });
    return failing_links_from(network, real_, [&](size_t node) { return !hidden[node]; });
  }

  /// On as few failures as it can, so that the cases are few.
  [[nodiscard]] Connectivity best_case(const Conditions& closed, size_t most) const {
    constexpr double kDollarsForAFailure = 100;
    Conditions dear;
    for (const NodeId relay : possible_.closed_relays) dear.relay_surcharges[relay] = kDollarsForAFailure;
    for (const LinkId link : possible_.closed_links) dear.link_surcharges[link] = kDollarsForAFailure;
    return connectivity(PricedGraph(graph_, dear), session_, closed, most);
  }

  /// Of those that the case leaves open. A relay before a link, since it settles more.
  [[nodiscard]] std::optional<Place> first_failure_on(std::span<const Route> routes) const {
    std::optional<Place> found;
    for (const Route& route : routes) {
      for (size_t hop = route.size() - 1; hop > 0; --hop) {
        if (possible_.closed_relays.contains(route[hop]) && !real_.closed_relays.contains(route[hop]))
          return route[hop];
        const LinkId link = link_id(graph_.network(), {route[hop - 1], route[hop]});
        if (!found && possible_.closed_links.contains(link) && !real_.closed_links.contains(link)) found = link;
      }
    }
    return found;
  }

  const PricedGraph& graph_;
  const network::Session& session_;
  const std::set<NodeId>& stopped_;
  Conditions possible_;
  Conditions real_;
  std::optional<size_t> on_the_map_;
  size_t cases_ = 0;
};

}  // namespace

Conditions failing_links_in_reach(const PricedGraph& graph, NodeId sender, const Conditions& failures) {
  const Reach tested = reach_of_tests(graph, sender, failures);
  return failing_links_from(graph.network(), failures, [&](size_t node) { return tested[node].has_value(); });
}

std::optional<std::set<NodeId>> prove_harmless(const PricedGraph& graph, const network::Session& session,
                                               const Conditions& failures, const std::set<NodeId>& stopped) {
  Prover prover(graph, session, failures, stopped);
  return prover.holds() ? std::optional(std::move(prover.relied_on)) : std::nullopt;
}

}  // namespace relaymesh::planner
