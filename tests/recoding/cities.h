#pragma once

#include "network/network.h"

namespace relaymesh::planner::recoding {

struct Cities {
  uint32_t relays_each = 5;
  uint32_t uplinks = 3;
  uint32_t z = 1;
  network::FailureUnit unit = network::FailureUnit::kRelay;
  /// Each link's and node's capacity is drawn between this and four times this, in multiples of the session's rate.
  double least_room = 100;
  /// Otherwise the links within a city follow one order of its relays.
  bool cycles = true;
};

/// A random network with one session, from a bank in one city to a bank in another. Links within a city are cheap, or
/// free. Those between the cities are dear, so recoding often pays.
network::Network two_cities(uint64_t seed, const Cities& shape);

}  // namespace relaymesh::planner::recoding
