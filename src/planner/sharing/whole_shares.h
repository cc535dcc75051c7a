#pragma once

#include "planner/priced_graph.h"
#include "planner/sharing/reservations.h"
#include "planner/sharing/shares.h"

namespace relaymesh::planner {

/// Plans each session that the LP split among several plans again, within its share and what is free, in the order
/// given. Leaves each one's load in `reservations`, under its place in that order. Once it is stopped, the result is of
/// no use.
std::vector<PacedPlan> whole_shares(const PricedGraph& graph, std::span<const Demand> demands,
                                    std::span<const Share> shares, Reservations& reservations, size_t threads,
                                    const std::stop_token& stop = {});

}  // namespace relaymesh::planner
