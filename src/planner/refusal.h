#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace relaymesh::planner {

enum class RefusalReason : uint8_t {
  kCut,       ///< Proven: at most z relays or carriers separate the banks.
  kCapacity,  ///< Proven: no plan of any kind carries the declared rate, even alone.
  kNotFound,  ///< Not proven: the search found no plan within its budget and the limits of a plan.
  kPolicy,    ///< As kCut or kCapacity, but only because of the relays that the session may not use.
};

constexpr std::string_view name_of(RefusalReason reason) {
  constexpr std::array<std::string_view, 4> kNames{"cut", "capacity", "not_found", "policy"};
  return kNames[static_cast<size_t>(reason)];
}

struct Refusal {
  RefusalReason reason = RefusalReason::kCut;
  std::vector<NodeId> cut;  ///< The open relays that limit the session.
  double most_mbps = 0;     ///< No plan can pass this rate, unless the reason is kNotFound.
};

}  // namespace relaymesh::planner
