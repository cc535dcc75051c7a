#include "planner/stop_proof.h"

#include "planner/failure_units.h"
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

/// Every link that these may make fail. A link that has failed may have done so at either end.
std::set<LinkId> links_at_risk(const network::Network& network, const Conditions& failures) {
  std::set<NodeId> relays = failures.closed_relays;
  for (const LinkId id : failures.closed_links) relays.insert({network.link(id).from, network.link(id).to});
  std::set<LinkId> links = failures.closed_links;
  for (const NodeId relay : relays) {
    if (!network.is_relay(relay)) continue;
    for (const auto own : {network.links_to(relay), network.links_from(relay)}) links.insert(own.begin(), own.end());
  }
  return links;
}

/// The relays whose stop would close a link of a relay, or carrier, that has one of these links too.
std::set<NodeId> relays_beside(const network::Network& network, const network::Session& session,
                               const std::set<LinkId>& links) {
  const std::vector<NodeId> unit_of = failure_unit_of(network, session.unit);
  std::set<NodeId> units;
  for (const LinkId id : links)
    units.insert({unit_of[index(network.link(id).from)], unit_of[index(network.link(id).to)]});
  const auto is_suspect = [&](NodeId node) { return network.is_relay(node) && units.contains(unit_of[index(node)]); };
  std::set<NodeId> relays;
  for (const network::Link& link : network.links()) {
    if (is_suspect(link.from) || is_suspect(link.to)) relays.insert({link.from, link.to});
  }
  std::erase_if(relays, [&](NodeId node) { return !session.policy.allows(network.node(node)); });
  return relays;
}

/// A case takes the failures in `real_` for real, and leaves open whether the others in `possible_` are. It holds if
/// the worst that may be left after the stop is no less than the best there may be before it. Otherwise it splits in
/// two, on a failure that lies on the best routes.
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
    const Connectivity before = best_case(real_, after.units + 1);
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

  StopProof proof;

 private:
  bool rely_on(std::span<const Route> routes) {
    for (const Route& route : routes) proof.relied_on.insert(route.begin() + 1, route.end() - 1);
    proof.routes.insert(routes.begin(), routes.end());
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
  Conditions links;
  std::set reached{sender};
  std::vector queue{sender};
  for (size_t searched = 0; searched < queue.size(); ++searched) {
    for (const uint32_t place : graph.arcs_from(queue[searched])) {
      const Arc& arc = graph.arcs()[place];
      if (failures.closed_relays.contains(arc.to) || failures.closed_links.contains(arc.link)) {
        links.closed_links.insert(arc.link);
      } else if (graph.network().is_relay(arc.to) && reached.insert(arc.to).second) {
        queue.push_back(arc.to);
      }
    }
  }
  return links;
}

std::optional<StopProof> prove_harmless(const PricedGraph& graph, const network::Session& session,
                                        const Conditions& failures, const std::set<NodeId>& stopped) {
  Conditions doubts = failures;
  std::set<NodeId> too_near;
  const size_t enough = 2 * size_t{session.z} + 1;
  const Conditions draining{{graph.draining().begin(), graph.draining().end()}};
  if (connectivity(graph, session, draining, enough).units < enough) {
    doubts = {.closed_links = links_at_risk(graph.network(), failures)};
    too_near = relays_beside(graph.network(), session, doubts.closed_links);
    if (std::ranges::any_of(stopped, [&](NodeId relay) { return too_near.contains(relay); })) return std::nullopt;
  }
  Prover prover(graph, session, doubts, stopped);
  if (!prover.holds()) return std::nullopt;
  prover.proof.relied_on.merge(too_near);
  return std::move(prover.proof);
}

}  // namespace relaymesh::planner
