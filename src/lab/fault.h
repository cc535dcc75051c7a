#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "adversary/misbehaviour.h"
#include "base/result.h"
#include "network/network.h"

namespace relaymesh::lab {

/// Every process of a lab has a slot: the nodes in the map's order, then the coordinator.
inline NodeId coordinator_slot(const network::Network& network) { return static_cast<NodeId>(network.nodes().size()); }
inline constexpr std::string_view kCoordinatorName = "coordinator";

/// A session's place in the network's list.
using SessionIndex = uint32_t;
std::optional<SessionIndex> find_session(const network::Network& network, NodeId from, NodeId to);

enum class Action : uint8_t { kKill, kWipe, kStart, kPause, kResume, kCut, kHeal, kMisbehave, kBehave };

/// The action that ends this one. Nothing if this one is itself an ending.
std::optional<Action> remedy(Action action);

struct ThinnestCutOf {
  SessionIndex session = 0;
};

/// Some processes, one link, or whichever relays a session's plan depends on most.
using Target = std::variant<std::vector<NodeId>, LinkId, ThinnestCutOf>;

struct Fault {
  Action action = Action::kKill;
  Target target;
  std::optional<adversary::Misbehaviour> misbehaviour;

  /// The misbehaviour's name, or else the action's.
  [[nodiscard]] std::string_view name() const;
};

/// From the cells of one row of faults.csv.
Result<Fault> parse_fault(const network::Network& network, std::string_view action, std::string_view target,
                          std::string_view argument);

}  // namespace relaymesh::lab
