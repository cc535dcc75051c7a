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
    const Connectivity before = after.units > session_.z ? after : best_case(after.units + 1);
    if (after.units >= before.units) {
      for (const Route& route : after.routes) relied_on.insert(route.begin() + 1, route.end() - 1);
      return true;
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
  /// On as few failures as it can, so that the cases are few.
  [[nodiscard]] Connectivity best_case(size_t most) const {
    constexpr double kDollarsForAFailure = 100;
    Conditions dear;
    for (const NodeId relay : possible_.closed_relays) dear.relay_surcharges[relay] = kDollarsForAFailure;
    for (const LinkId link : possible_.closed_links) dear.link_surcharges[link] = kDollarsForAFailure;
    return connectivity(PricedGraph(graph_, dear), session_, real_, most);
  }

  /// A relay before a link, since it settles more.
  [[nodiscard]] std::optional<Place> first_failure_on(std::span<const Route> routes) const {
    std::optional<Place> found;
    for (const Route& route : routes) {
      for (size_t hop = route.size() - 1; hop > 0; --hop) {
        if (possible_.closed_relays.contains(route[hop])) return route[hop];
        const LinkId link = link_id(graph_.network(), {route[hop - 1], route[hop]});
        if (!found && possible_.closed_links.contains(link)) found = link;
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

std::optional<std::set<NodeId>> prove_harmless(const PricedGraph& graph, const network::Session& session,
                                               const Conditions& failures, const std::set<NodeId>& stopped) {
  Prover prover(graph, session, failures, stopped);
  return prover.holds() ? std::optional(std::move(prover.relied_on)) : std::nullopt;
}

}  // namespace relaymesh::planner
