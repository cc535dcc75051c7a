#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "adversary/misbehaviour.h"
#include "base/result.h"
#include "lab/sites.h"
#include "lab/slots.h"

namespace relaymesh::lab {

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

/// From the cells of one row of faults.csv, for a lab whose banks have so many members.
Result<Fault> parse_fault(const network::Network& network, std::string_view action, std::string_view target,
                          std::string_view argument, uint32_t members = 0, const Sites& sites = {});

}  // namespace relaymesh::lab
