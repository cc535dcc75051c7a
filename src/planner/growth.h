#pragma once

#include "planner/allocation.h"

namespace relaymesh::planner {

struct FirstSlowing {
  double scale = 0;  ///< Of every declared rate.
  std::optional<Place> place;
};

// Both of these run one search, which depends on the ratios of the sessions' rates and not on their scale. So the
// allocator finds, at any lower scale, the plans that the first one found.

/// How far the feasible sessions can grow together on stripes. All fit at 0.96 of it. Nothing if they have no rate, or
/// the search gives up.
std::optional<FirstSlowing> first_slowing(const network::Network& network, const AllocationOptions& options);

/// Stripes for each of these feasible sessions that fit together at their rates or above, or else none.
std::vector<Plan> stripes_with_room_to_grow(const network::Network& network, std::span<const network::Session> sessions,
                                            const AllocationOptions& options);

}  // namespace relaymesh::planner
