#include "protocol/blame/shortfall.h"

#include "planner/budget.h"

namespace relaymesh::protocol {

planner::Conditions closures_of(const network::Network& network, const Findings& findings) {
  planner::Conditions closed;
  planner::count_steps_for_links(findings.size());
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
  planner::count_steps_for_links(links.size() + searched);
  return met;
}

}  // namespace relaymesh::protocol
