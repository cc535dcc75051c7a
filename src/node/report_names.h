#pragma once

#include <array>
#include <string_view>

#include "protocol/reports.h"

// The words for a transport's reports, in JSON, metrics and logs.

namespace relaymesh::node {

inline constexpr std::string_view kForkedName = "forked";
/// In the order of `SessionState`, then the one that only the custody of batches can tell.
inline constexpr std::array<std::string_view, 5> kStateNames{"protected", "degraded", "infeasible", "peer_down",
                                                             kForkedName};

constexpr std::string_view name_of(protocol::SessionState state) { return kStateNames.at(static_cast<size_t>(state)); }

constexpr std::string_view name_of(protocol::LinkFault fault) {
  constexpr std::array<std::string_view, 5> kNames{"down", "silent", "lost", "corrupt", "slow"};
  return kNames.at(static_cast<size_t>(fault));
}

inline constexpr std::array<std::pair<std::string_view, double protocol::BillParts::*>, 7> kBillParts{{
    {"payload", &protocol::BillParts::payload},
    {"surplus", &protocol::BillParts::surplus},
    {"rounding", &protocol::BillParts::rounding},
    {"tags", &protocol::BillParts::tags},
    {"framing", &protocol::BillParts::framing},
    {"control", &protocol::BillParts::control},
    {"resends", &protocol::BillParts::resends},
}};

}  // namespace relaymesh::node
