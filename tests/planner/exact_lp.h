#pragma once

#include <optional>

#include "network/network.h"

// The cut condition written out plainly: a rate for each session on each link, within the capacities of links and
// nodes, and one whole flow inside those rates for every failure set. It allows cycles and any fractions.

namespace relaymesh::planner {

/// The highest rate that any plan could give this session alone.
double exact_most_mbps(const network::Network& network, const network::Session& session);

/// The least dollars for each GB at which these sessions could all be carried at their rates, or none.
std::optional<double> exact_least_per_gb(const network::Network& network, std::span<const network::Session> sessions);

}  // namespace relaymesh::planner
