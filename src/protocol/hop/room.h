#pragma once

#include <algorithm>

#include "base/time.h"

// How much may wait at a node for one link.

namespace relaymesh::protocol {

/// Past this share of their room, symbols are marked as filling it. The rest holds what is sent until that is heard.
inline constexpr double kFillingShare = 1.0 / 3;

/// In bytes. A long link that has to repair a packet twice stops for about a second, and then releases all at once.
inline double room_for(double declared_mbps, double least_bytes) {
  constexpr Duration kLongestStop = 1s;
  constexpr double kMostBytes = 192 << 20;
  return std::min(std::max(declared_mbps * 1e6 / 8 * to_seconds(kLongestStop), least_bytes), kMostBytes);
}

}  // namespace relaymesh::protocol
