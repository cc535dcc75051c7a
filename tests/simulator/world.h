#pragma once

#include "planner/plan.h"

namespace relaymesh::simulator {

/// Two banks, nodes 0 and 1, with a session each way, and the relays between them.
struct World {
  network::Network network;
  std::vector<planner::Advice> advice;  ///< For the session from each bank.
};

inline constexpr std::array kBanks{NodeId{0}, NodeId{1}};
constexpr NodeId other_bank(NodeId bank) { return kBanks[1 - index(bank)]; }

/// A fixed set, since refining takes longer than a run: from the barest that survive z relays to ones with spare
/// routes, where recoding pays.
const std::vector<World>& worlds();

}  // namespace relaymesh::simulator
