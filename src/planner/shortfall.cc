#include "planner/shortfall.h"

#include <algorithm>
#include <bit>

#include "planner/budget.h"
#include "planner/failure_units.h"
#include "planner/routes.h"
#include "planner/stripes.h"

namespace relaymesh::planner {
namespace {

/// The failures that one relay, or carrier, explains.
struct Share {
  std::vector<LinkId> links;
  std::vector<NodeId> relays;
};

/// Splits the failures among few culprits, by giving closed relays their shares first, and then whichever explains
/// most.
std::vector<Share> by_culprit(const network::Network& network, const std::vector<NodeId>& unit_of,
                              const Conditions& failures) {
  struct Unit {
    Share all;
    size_t links_left = 0;
  };
  std::map<NodeId, Unit> units;
  const auto for_each_end = [&](LinkId id, auto visit) {
    const network::Link& link = network.link(id);
    if (network.is_relay(link.from)) visit(unit_of[index(link.from)]);
    if (network.is_relay(link.to) && unit_of[index(link.to)] != unit_of[index(link.from)])
      visit(unit_of[index(link.to)]);
  };
  count_steps_for_links(4 * failures.closed_links.size());
  for (const NodeId relay : failures.closed_relays) units[unit_of[index(relay)]].all.relays.push_back(relay);
  for (const LinkId id : failures.closed_links) {
    for_each_end(id, [&](NodeId unit) {
      units[unit].all.links.push_back(id);
      ++units[unit].links_left;
    });
  }
  const auto rank = [&](NodeId id) {
    return std::tuple(units[id].all.relays.empty(), -static_cast<ptrdiff_t>(units[id].links_left), id);
  };
  // Ranks only worsen, so one that is out of date can wait to be mended until it comes first.
  std::set<decltype(rank({}))> queue;
  for (const auto& [id, unit] : units) queue.insert(rank(id));
  std::vector<bool> is_taken(network.links().size());
  std::vector<Share> shares;
  while (!queue.empty()) {
    const auto first = queue.extract(queue.begin()).value();
    const NodeId culprit = std::get<NodeId>(first);
    if (units[culprit].links_left == 0) continue;
    if (first != rank(culprit)) {
      queue.insert(rank(culprit));
      continue;
    }
    Share& share = shares.emplace_back(std::move(units[culprit].all));
    std::erase_if(share.links, [&](LinkId id) { return is_taken[index(id)]; });
    for (const LinkId id : share.links) {
      is_taken[index(id)] = true;
      for_each_end(id, [&](NodeId unit) { --units[unit].links_left; });
    }
  }
  return shares;
}

void set_closed(Conditions& conditions, std::span<const Share> shares, bool are_closed) {
  for (const Share& share : shares) {
    count_steps_for_links(share.links.size() + share.relays.size());
    for (const LinkId id : share.links)
      are_closed ? void(conditions.closed_links.insert(id)) : void(conditions.closed_links.erase(id));
    for (const NodeId id : share.relays)
      are_closed ? void(conditions.closed_relays.insert(id)) : void(conditions.closed_relays.erase(id));
  }
}

/// `graph` has the session's policy already.
Shortfall shortfall_in(const PricedGraph& graph, const network::Session& session, Conditions failures) {
  const std::vector<NodeId> unit_of = failure_unit_of(graph.network(), session.unit);
  std::vector<Share> shares = by_culprit(graph.network(), unit_of, failures);
  if (shares.empty()) return {};
  Conditions needed;
  set_closed(needed, shares, true);
  const size_t cut = connectivity(graph, session, needed, session.z + 1).units;
  if (cut > session.z) return {};

  // Leave out each culprit that the shortfall does not need, many at a time at first.
  for (size_t step = std::bit_floor(shares.size()); step > 0; step /= 2) {
    for (size_t first = 0; first < shares.size();) {
      const std::span some = std::span(shares).subspan(first, std::min(step, shares.size() - first));
      set_closed(needed, some, false);
      if (connectivity(graph, session, needed, cut + 1).units == cut) {
        shares.erase(shares.begin() + first, shares.begin() + first + some.size());
      } else {
        set_closed(needed, some, true);
        first += step;
      }
    }
  }
  Shortfall shortfall{std::move(needed), false, cut};
  // The split is greedy, and attackers could choose links that mislead it.
  const std::vector<LinkId> links(shortfall.failures.closed_links.begin(), shortfall.failures.closed_links.end());
  shortfall.exceeds_surplus =
      shares.size() > session.z && links_within_z(graph.network(), unit_of, links, session.z) < links.size();
  if (shares.empty()) return shortfall;

  // The other failures may break the cut elsewhere too, and z relays must not be able to hide that.
  for (const LinkId id : shortfall.failures.closed_links) failures.closed_links.erase(id);
  Shortfall elsewhere = shortfall_in(graph, session, std::move(failures));
  shortfall.failures.closed_links.merge(elsewhere.failures.closed_links);
  shortfall.failures.closed_relays.merge(elsewhere.failures.closed_relays);
  shortfall.exceeds_surplus = shortfall.exceeds_surplus || elsewhere.exceeds_surplus;
  return shortfall;
}

Conditions retired_relays(const PricedGraph& whole, const network::Session& session, const Conditions& failures,
                          const Conditions& known) {
  Conditions retired;
  const auto fails = [&](LinkId id) { return failures.closed_links.contains(id) || known.closed_links.contains(id); };
  for (const NodeId relay : whole.draining()) {
    if (std::ranges::any_of(whole.network().links_to(relay), fails) ||
        std::ranges::any_of(whole.network().links_from(relay), fails))
      retired.closed_relays.insert(relay);
  }
  if (retired.closed_relays.empty()) return retired;
  if (const auto plan = plan_stripes(whole, at_rate(session, 0))) {
    for (const PlanLink& link : plan->links) retired.closed_relays.erase(link.to);
  }
  return retired;
}

}  // namespace

Shortfall find_shortfall(const PricedGraph& whole, const network::Session& session, const Conditions& failures,
                         const Conditions& known) {
  const Conditions retired = retired_relays(whole, session, failures, known);
  const SessionGraph allowed(whole, session.policy);
  if (retired.closed_relays.empty()) return shortfall_in(*allowed, session, failures);
  Conditions rest = failures;
  std::erase_if(rest.closed_links, [&](LinkId id) {
    const network::Link& link = whole.network().link(id);
    return retired.closed_relays.contains(link.from) || retired.closed_relays.contains(link.to);
  });
  return shortfall_in(PricedGraph(*allowed, retired), session, std::move(rest));
}

bool is_refused(const PricedGraph& whole, const network::Session& session, Conditions failures) {
  for (const NodeId relay : failures.closed_relays) {
    for (const auto links : {whole.network().links_to(relay), whole.network().links_from(relay)})
      failures.closed_links.insert(links.begin(), links.end());
  }
  return find_shortfall(whole, session, failures).exceeds_surplus;
}

}  // namespace relaymesh::planner
