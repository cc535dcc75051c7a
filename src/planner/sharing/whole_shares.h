#pragma once

#include "planner/priced_graph.h"
#include "planner/sharing/reservations.h"
#include "planner/sharing/shares.h"

namespace relaymesh::planner {

/// A share as one plan in whole symbols.
struct WholeShare {
  Plan plan;
  double mbps = 0;
  std::optional<Place> slowed_by;
};

/// The plan at the session's rate, or as near to it as the room allows.
WholeShare fastest_within(const network::Network& network, const Room& room, const network::Session& session,
                          Plan plan);

/// Plans each session that the LP split among several plans again, within its share and what is free, in the order
/// given. Leaves each one's load in `reservations`, under its place in that order.
std::vector<WholeShare> whole_shares(const PricedGraph& graph, std::span<const Demand> demands,
                                     std::span<const Share> shares, Reservations& reservations, size_t threads);

}  // namespace relaymesh::planner
