#include "protocol/shortfall.h"

#include <algorithm>
#include <utility>

#include "planner/failure_units.h"
#include "planner/routes.h"

namespace relaymesh::protocol {
namespace {

/// Splits the failures among few culprits, by giving the one that explains most its share first.
std::vector<planner::Conditions> by_culprit(const network::Network& network, network::FailureUnit unit,
                                            planner::Conditions failures) {
  const std::vector<NodeId> unit_of = planner::failure_unit_of(network, unit);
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

bool exceeds_surplus(const network::Network& network, const network::Session& session,
                     const planner::Conditions& failures, const planner::Conditions& closed_by_map) {
  const auto routes_despite = [&](const std::vector<planner::Conditions>& shares) {
    planner::Conditions closed = closed_by_map;
    for (const planner::Conditions& share : shares) {
      closed.closed_links.insert(share.closed_links.begin(), share.closed_links.end());
      closed.closed_relays.insert(share.closed_relays.begin(), share.closed_relays.end());
    }
    return planner::disjoint_routes(network, {session.from, session.to, session.z + 1, session.unit}, closed).size();
  };
  std::vector<planner::Conditions> shares = by_culprit(network, session.unit, failures);
  if (shares.size() <= session.z) return false;
  const size_t routes = routes_despite(shares);
  if (routes > session.z) return false;
  if (routes == 0) return true;

  // Leave out each culprit that the shortfall does not need.
  for (size_t i = shares.size(); i-- > 0 && shares.size() > session.z;) {
    planner::Conditions share = std::exchange(shares[i], {});
    if (routes_despite(shares) == routes) {
      shares.erase(shares.begin() + static_cast<ptrdiff_t>(i));
    } else {
      shares[i] = std::move(share);
    }
  }
  return shares.size() > session.z;
}

}  // namespace relaymesh::protocol
