#pragma once

#include "network/map.h"
#include "planner/plan.h"

namespace relaymesh::fuzz {

inline constexpr NodeId kSender{0};
inline constexpr NodeId kReceiver{1};

/// Two banks and ten relays, with one session for which recoding pays.
const network::Network& small_network();
const planner::Advice& small_advice();

/// Every frame of a short, honest run on that network.
std::vector<Bytes> honest_frames();

}  // namespace relaymesh::fuzz
