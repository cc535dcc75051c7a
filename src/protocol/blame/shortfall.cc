#include "protocol/blame/shortfall.h"

#include <algorithm>
#include <bit>

#include "planner/failure_units.h"
#include "planner/routes.h"
#include "planner/stripes.h"

namespace relaymesh::protocol {
namespace {

/// The search for culprits takes up to two to this power steps.
constexpr uint32_t kMostSearchedCulprits = 8;

/// Whether some `culprits` units between them have an end of every link.
bool can_explain(const network::Network& network, const std::vector<NodeId>& unit_of, const std::set<LinkId>& links,
                 uint32_t culprits) {
  if (links.empty() || culprits == 0) return links.empty();
  const network::Link& first = network.link(*links.begin());
  return std::ranges::any_of(std::array{first.from, first.to}, [&](NodeId end) {
    if (!network.is_relay(end)) return false;
    const auto is_its = [&](NodeId node) {
      return network.is_relay(node) && unit_of[index(node)] == unit_of[index(end)];
    };
    std::set<LinkId> rest = links;
    std::erase_if(rest, [&](LinkId id) { return is_its(network.link(id).from) || is_its(network.link(id).to); });
    return can_explain(network, unit_of, rest, culprits - 1);
  });
}

/// Splits the failures among few culprits, by giving closed relays their shares first, and then whichever explains
/// most.
std::vector<planner::Conditions> by_culprit(const network::Network& network, const std::vector<NodeId>& unit_of,
                                            planner::Conditions failures) {
  std::set<NodeId> closed_units;
  for (NodeId relay : failures.closed_relays) closed_units.insert(unit_of[index(relay)]);
  std::vector<planner::Conditions> shares;
  while (!failures.closed_links.empty()) {
    std::map<NodeId, planner::Conditions> explained;
    for (LinkId id : failures.closed_links) {
      for (NodeId end : {network.link(id).from, network.link(id).to}) {
        if (network.is_relay(end)) explained[unit_of[index(end)]].closed_links.insert(id);
      }
    }
    if (explained.empty()) break;
    auto& [culprit, share] = *std::ranges::max_element(explained, {}, [&](auto& entry) {
      return std::pair(closed_units.contains(entry.first), entry.second.closed_links.size());
    });
    for (LinkId id : share.closed_links) failures.closed_links.erase(id);
    for (NodeId relay : failures.closed_relays) {
      if (unit_of[index(relay)] == culprit) share.closed_relays.insert(relay);
    }
    shares.push_back(std::move(share));
  }
  return shares;
}

planner::Conditions merged(std::span<const planner::Conditions> shares) {
  planner::Conditions all;
  for (const planner::Conditions& share : shares) {
    all.closed_links.insert(share.closed_links.begin(), share.closed_links.end());
    all.closed_relays.insert(share.closed_relays.begin(), share.closed_relays.end());
  }
  return all;
}

Shortfall shortfall_in(const planner::PricedGraph& whole, const network::Session& session,
                       const planner::Conditions& failures) {
  const planner::SessionGraph graph(whole, session.policy);
  const auto cut_despite = [&](std::span<const planner::Conditions> shares, size_t most) {
    return connectivity(*graph, session, merged(shares), most).units;
  };
  const std::vector<NodeId> unit_of = planner::failure_unit_of(whole.network(), session.unit);
  std::vector<planner::Conditions> shares = by_culprit(whole.network(), unit_of, failures);
  if (shares.empty()) return {};
  const planner::Connectivity left = connectivity(*graph, session, merged(shares), session.z + 1);
  const size_t cut = left.units;
  if (cut > session.z) return {};

  // Leave out each culprit that the shortfall does not need, many at a time at first.
  for (size_t step = std::bit_floor(shares.size()); step > 0; step /= 2) {
    for (size_t first = 0; first < shares.size();) {
      std::vector<planner::Conditions> fewer = shares;
      fewer.erase(fewer.begin() + first, fewer.begin() + std::min(first + step, shares.size()));
      if (cut_despite(fewer, cut + 1) == cut) {
        shares = std::move(fewer);
      } else {
        first += step;
      }
    }
  }
  Shortfall shortfall{merged(shares), false, cut, left.routes};
  // The split is greedy, and attackers could choose links that mislead it.
  shortfall.exceeds_surplus =
      shares.size() > session.z && !can_explain(whole.network(), unit_of, shortfall.failures.closed_links,
                                                std::min(session.z, kMostSearchedCulprits));
  if (shares.empty()) return shortfall;

  // The other failures may break the cut elsewhere too, and z relays must not be able to hide that.
  planner::Conditions others = failures;
  std::erase_if(others.closed_links, [&](LinkId id) { return shortfall.failures.closed_links.contains(id); });
  const Shortfall elsewhere = shortfall_in(whole, session, others);
  return {merged(std::array{shortfall.failures, elsewhere.failures}),
          shortfall.exceeds_surplus || elsewhere.exceeds_surplus, cut, left.routes};
}

planner::Conditions retired_relays(const planner::PricedGraph& whole, const network::Session& session,
                                   const planner::Conditions& failures, const planner::Conditions& known) {
  planner::Conditions retired;
  const auto fails = [&](LinkId id) { return failures.closed_links.contains(id) || known.closed_links.contains(id); };
  for (const NodeId relay : whole.draining()) {
    if (std::ranges::any_of(whole.network().links_to(relay), fails) ||
        std::ranges::any_of(whole.network().links_from(relay), fails))
      retired.closed_relays.insert(relay);
  }
  if (retired.closed_relays.empty()) return retired;
  if (const auto plan = planner::plan_stripes(whole, at_rate(session, 0))) {
    for (const planner::PlanLink& link : plan->links) retired.closed_relays.erase(link.to);
  }
  return retired;
}

/// Adds the other links of each failure's likelier end, on the same side of that relay.
planner::Conditions with_siblings(const network::Network& network, planner::Conditions failures) {
  const std::set<LinkId> known = failures.closed_links;
  const auto failing = [&](NodeId end, std::span<const LinkId> links) {
    return network.is_relay(end) ? std::ranges::count_if(links, [&](LinkId id) { return known.contains(id); }) : 0;
  };
  for (const LinkId id : known) {
    const network::Link& link = network.link(id);
    const std::span<const LinkId> outputs = network.links_from(link.from);
    const std::span<const LinkId> inputs = network.links_to(link.to);
    const auto failing_outputs = failing(link.from, outputs);
    const auto failing_inputs = failing(link.to, inputs);
    if (failing_outputs >= std::max(failing_inputs, 1L)) failures.closed_links.insert(outputs.begin(), outputs.end());
    if (failing_inputs >= std::max(failing_outputs, 1L)) failures.closed_links.insert(inputs.begin(), inputs.end());
  }
  return failures;
}

}  // namespace

Shortfall find_shortfall(const planner::PricedGraph& whole, const network::Session& session,
                         const planner::Conditions& failures, const planner::Conditions& known) {
  const planner::Conditions retired = retired_relays(whole, session, failures, known);
  if (retired.closed_relays.empty()) return shortfall_in(whole, session, failures);
  planner::Conditions rest = failures;
  std::erase_if(rest.closed_links, [&](LinkId id) {
    const network::Link& link = whole.network().link(id);
    return retired.closed_relays.contains(link.from) || retired.closed_relays.contains(link.to);
  });
  return shortfall_in(planner::PricedGraph(whole, retired), session, rest);
}

Shortfall likely_shortfall(const planner::PricedGraph& whole, const network::Session& session,
                           const planner::Conditions& failures, const planner::Conditions& known) {
  const network::Network& network = whole.network();
  const planner::Conditions met = within_reach(network, session, failures, failures.closed_links);
  Shortfall shown = find_shortfall(whole, session, met, known);
  if (!shown.failures.closed_links.empty()) return shown;
  const planner::Conditions feared = with_siblings(network, met);
  return find_shortfall(whole, session, within_reach(network, session, feared, feared.closed_links), known);
}

planner::Conditions closures_of(const network::Network& network, const Findings& findings) {
  planner::Conditions closed;
  for (const auto& [link, failed] : findings) {
    if (const std::optional<LinkId> id = network.find_link(link.from, link.to)) closed.closed_links.insert(*id);
  }
  return closed;
}

planner::Conditions within_reach(const network::Network& network, const network::Session& session,
                                 const planner::Conditions& failures, const std::set<LinkId>& links) {
  const auto may_enter = [&](NodeId node) {
    return network.is_relay(node) && session.policy.allows(network.node(node));
  };
  std::vector<bool> is_closed(network.links().size());
  for (const LinkId id : failures.closed_links) is_closed[index(id)] = true;
  std::vector<uint8_t> is_reached(network.nodes().size());
  is_reached[index(session.from)] = 1;
  std::vector queue{session.from};
  size_t searched = 0;
  // The search goes only as far as the links so far need.
  const auto reaches = [&](NodeId wanted) {
    while (is_reached[index(wanted)] == 0 && searched < queue.size()) {
      for (const LinkId id : network.links_from(queue[searched++])) {
        const NodeId next = network.link(id).to;
        if (is_reached[index(next)] != 0 || is_closed[index(id)] || !may_enter(next)) continue;
        is_reached[index(next)] = 1;
        queue.push_back(next);
      }
    }
    return is_reached[index(wanted)] != 0;
  };
  planner::Conditions met;
  for (const LinkId id : links) {
    const network::Link& link = network.link(id);
    const bool may_leave = link.from == session.from || may_enter(link.from);
    if (may_leave && (link.to == session.to || may_enter(link.to)) && reaches(link.from))
      met.closed_links.insert(met.closed_links.end(), id);
  }
  return met;
}

}  // namespace relaymesh::protocol
