#pragma once

#include "planner/allocation.h"

namespace relaymesh::planner {

struct FirstSlowing {
  double scale = 0;  ///< Of every declared rate.
  std::optional<Place> place;
};

/// How far the feasible sessions can grow together on stripes, to a few percent. Nothing if they have no rate, or the
/// search gives up.
std::optional<FirstSlowing> first_slowing(const network::Network& network, const AllocationOptions& options,
                                          const Allocation& allocation);

}  // namespace relaymesh::planner
