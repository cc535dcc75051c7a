#pragma once

#include "network/map.h"
#include "wire/frames.h"

// What a node checks before it spends anything on a bank's plan. It may know only its own links, and no session.

namespace relaymesh::protocol {

/// The plan runs from a site through relays, and uses this node's links only as the map has them. It is either stripes
/// that neither fork nor loop, or a graph that has each node and link once. So no relay sends one neighbour more of a
/// generation than it was given.
bool has_lawful_shape(const network::Network& network, const wire::Plan& plan, NodeId self);

/// The rate that the operator has declared for the plan's session. Zero for a single route with no session, which any
/// bank may send to test a link. Nothing if the plan may not cross this node.
std::optional<double> declared_mbps_of(const network::Map& map, const wire::Plan& plan, NodeId self);

}  // namespace relaymesh::protocol
