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

/// By each node that the sender's tests still reach, the node before it on one way there.
using Reach = std::map<NodeId, NodeId>;

Reach reach_of(const PricedGraph& graph, NodeId sender, const Conditions& closed) {
  Reach reach{{sender, sender}};
  std::vector queue{sender};
  for (size_t searched = 0; searched < queue.size(); ++searched) {
    for (const uint32_t place : graph.arcs_from(queue[searched])) {
      const Arc& arc = graph.arcs()[place];
      if (graph.network().is_relay(arc.to) && !closed.closed_relays.contains(arc.to) &&
          !closed.closed_links.contains(arc.link) && reach.emplace(arc.to, arc.from).second)
        queue.push_back(arc.to);
    }
  }
  return reach;
}

Conditions failing_within(const network::Network& network, const Reach& reach, const Conditions& failures) {
  Conditions seen{.closed_links = failures.closed_links};
  for (const NodeId relay : failures.closed_relays)
    seen.closed_links.insert(network.links_to(relay).begin(), network.links_to(relay).end());
  std::erase_if(seen.closed_links, [&](LinkId link) { return !reach.contains(network.link(link).from); });
  return seen;
}

/// A case takes the failures in `real_` for real, and leaves open whether the others in `possible_` are. It holds if
/// the worst that may be left after the stop is no less than the best there may be before it. Otherwise it splits in
/// two, on a failure that lies on the best routes.
///
/// A failure counts for "before" only on the links that the gateway can still test after the stop. For a route that
/// fails behind a stopped relay, the gateway would blame that relay, as one more failure.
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
    const Reach reach = reach_of(graph_, session_.from, worst);
    const Conditions seen = failing_within(graph_.network(), reach, real_);
    const Connectivity before = best_case(seen, after.units + 1);
    if (after.units >= before.units) {
      for (const LinkId link : seen.closed_links) {
        for (NodeId hop = graph_.network().link(link).from; hop != session_.from; hop = reach.at(hop))
          relied_on.insert(hop);
      }
      return rely_on(after.routes);
    }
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
  size_t cases_ = 0;
};

}  // namespace

Conditions failing_links_in_reach(const PricedGraph& graph, NodeId sender, const Conditions& failures) {
  return failing_within(graph.network(), reach_of(graph, sender, failures), failures);
}

std::optional<std::set<NodeId>> prove_harmless(const PricedGraph& graph, const network::Session& session,
                                               const Conditions& failures, const std::set<NodeId>& stopped) {
  Prover prover(graph, session, failures, stopped);
  return prover.holds() ? std::optional(std::move(prover.relied_on)) : std::nullopt;
}

}  // namespace relaymesh::planner
