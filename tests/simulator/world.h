#pragma once

#include "planner/plan.h"

namespace relaymesh::simulator {

/// Two banks, nodes 0 and 1, with a session each way, and the relays between them.
struct World {
  network::Network network;
  std::vector<planner::Advice> advice;  ///< For the session from each bank.
  std::vector<NodeId> relays;
  /// Every route crosses each tier.
  std::vector<std::vector<NodeId>> tiers;
  /// A third bank, which is the last node.
  std::optional<NodeId> rogue;
  /// Of both sessions.
  std::vector<std::string> channels{""};

  [[nodiscard]] uint32_t z() const { return network.sessions().front().z; }
};

inline constexpr std::array kBanks{NodeId{0}, NodeId{1}};
constexpr NodeId other_bank(NodeId bank) { return kBanks[1 - index(bank)]; }

/// A fixed set, since refining takes longer than a run: from the barest that survive z relays to ones with spare
/// routes, where recoding pays.
const std::vector<World>& worlds();

/// Adds a bank that has a session each way with both, and shares all their first relays over wider links.
World with_rogue(World world);
/// Gives every session two named channels.
World with_channels(World world, bool has_instant);

}  // namespace relaymesh::simulator
