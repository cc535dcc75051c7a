#pragma once

#include "planner/sharing/whole_shares.h"

namespace relaymesh::planner {

/// Shares capacity with no LP, for a network so full that the LP gives up. All sessions rise together in steps, each
/// moving away from the fullest places, and one stops when no plan has room for its next step. The result is within
/// capacity and about fair, but is neither the cheapest nor the most that could be carried. Leaves each session's
/// load in `reservations`, under its place in `demands`. Once it is stopped, the result is of no use.
std::vector<PacedPlan> fill_in_steps(const network::Network& network, const Conditions& closed,
                                     std::span<const Demand> demands, Reservations& reservations, size_t threads,
                                     const std::stop_token& stop = {});

}  // namespace relaymesh::planner
