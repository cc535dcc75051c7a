#pragma once

#include "planner/plan.h"

namespace relaymesh::planner {

struct ThinnestCut {
  /// z relays, or the plan's relays of z carriers.
  std::vector<NodeId> relays;
  /// The symbols of each generation that still arrive without them.
  uint32_t symbols_left = 0;
};

/// The failure within the session's z that leaves a certified plan the least. Ties go to the relays that carry
/// most, then by name.
ThinnestCut thinnest_cut(const network::Network& network, const network::Session& session, const Plan& plan);

}  // namespace relaymesh::planner
