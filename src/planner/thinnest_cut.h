#pragma once

#include "planner/plan.h"

namespace relaymesh::planner {

struct ThinnestCut {
  /// z relays, or the plan's relays of z carriers.
  std::vector<NodeId> relays;
  /// The symbols of each generation that still arrive without them.
  uint32_t symbols_left = 0;
  /// False if the failure sets were too many to rule out a thinner cut.
  bool proven = true;
};

/// The failure within the session's z that leaves a well-formed plan the least. Ties go to the relays that carry
/// most, then by name. Failures that leave `enough` symbols or more are not told apart, which saves most of the
/// search. Part of the certifier, so it shares no code with the optimisers.
ThinnestCut thinnest_cut(const network::Network& network, const network::Session& session, const Plan& plan,
                         uint32_t enough = UINT32_MAX);

}  // namespace relaymesh::planner
