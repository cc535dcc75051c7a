#include "protocol/blame/shortfall.h"

#include <algorithm>
#include <bit>

#include "planner/failure_units.h"
#include "planner/routes.h"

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

/// Splits the failures among few culprits, by giving the one that explains most its share first.
std::vector<planner::Conditions> by_culprit(const network::Network& network, const std::vector<NodeId>& unit_of,
                                            planner::Conditions failures) {
  std::vector<planner::Conditions> shares;
  while (!failures.closed_links.empty()) {
    std::map<NodeId, planner::Conditions> explained;
    for (LinkId id : failures.closed_links) {
      for (NodeId end : {network.link(id).from, network.link(id).to}) {
        if (network.is_relay(end)) explained[unit_of[index(end)]].closed_links.insert(id);
      }
    }
    if (explained.empty()) break;
    auto& [culprit, share] =
        *std::ranges::max_element(explained, {}, [](auto& entry) { return entry.second.closed_links.size(); });
    for (LinkId id : share.closed_links) failures.closed_links.erase(id);
    for (NodeId relay : failures.closed_relays) {
      if (unit_of[index(relay)] == culprit) share.closed_relays.insert(relay);
    }
    shares.push_back(std::move(share));
  }
  return shares;
}

}  // namespace

bool exceeds_surplus(const planner::PricedGraph& whole, const network::Session& session,
                     const planner::Conditions& failures) {
  using Shares = std::vector<planner::Conditions>;
  const auto routes_despite = [&](const Shares& shares) {
    planner::Conditions closed;
    for (const planner::Conditions& share : shares) {
      closed.closed_links.insert(share.closed_links.begin(), share.closed_links.end());
      closed.closed_relays.insert(share.closed_relays.begin(), share.closed_relays.end());
    }
    const planner::RouteQuery query{session.from, session.to, session.z + 1, session.unit, false, &closed};
    return (session.unit == network::FailureUnit::kRelay ? planner::disjoint_routes(whole, query)
                                                         : planner::disjoint_routes(whole.network(), query, closed))
        .size();
  };
  const std::vector<NodeId> unit_of = planner::failure_unit_of(whole.network(), session.unit);
  // The split below is greedy, and attackers could choose links that mislead it.
  if (can_explain(whole.network(), unit_of, failures.closed_links, std::min(session.z, kMostSearchedCulprits)))
    return false;
  Shares shares = by_culprit(whole.network(), unit_of, failures);
  if (shares.size() <= session.z) return false;
  const size_t routes = routes_despite(shares);
  if (routes > session.z) return false;
  if (routes == 0) return true;

  // Leave out each culprit that the shortfall does not need, many at a time at first.
  for (size_t step = std::bit_floor(shares.size()); step > 0; step /= 2) {
    for (size_t first = 0; first < shares.size();) {
      Shares fewer = shares;
      fewer.erase(fewer.begin() + first, fewer.begin() + std::min(first + step, shares.size()));
      if (routes_despite(fewer) == routes) {
        shares = std::move(fewer);
      } else {
        first += step;
      }
    }
  }
  return shares.size() > session.z;
}

}  // namespace relaymesh::protocol
