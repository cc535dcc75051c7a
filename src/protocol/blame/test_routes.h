#pragma once

#include "protocol/blame/outlook.h"

namespace relaymesh::protocol {

/// A short route from this gateway that ends with the link, and avoids other failures as far as it can. It obeys the
/// policy of the session with `peer`.
std::optional<planner::Route> route_through(Outlook& outlook, NodeId self, NodeId peer, LinkEnds link);

/// Whether that policy lets a test cross these nodes.
bool may_cross(const network::Network& network, NodeId self, NodeId peer, std::span<const NodeId> nodes);

/// The first peer whose session's policy allows the link.
std::optional<NodeId> peer_that_may_test(const network::Network& network, NodeId self, LinkEnds link);

/// The fewest further hops to any peer of the gateway at which the route starts. None if it ends at a bank. The whole
/// obeys that peer's policy, and the policy of the session with `peer`, whose test it is.
planner::Route onward_to_a_peer(Outlook& outlook, NodeId peer, const planner::Route& route);

/// Routes that between them cross the relays which a session could turn to next: as many disjoint ones as there are,
/// and then more that share only the two banks' own relays.
std::vector<planner::Route> spare_routes(Outlook& outlook, const network::Session& session);

/// As many disjoint routes as there are beside those that have answered. If that costs none, they keep off the relays
/// of those that have not. Only for a session that counts relays.
std::vector<planner::Route> routes_beside(Outlook& outlook, const network::Session& session,
                                          std::span<const planner::Route> answered,
                                          std::span<const planner::Route> unanswered);

}  // namespace relaymesh::protocol
