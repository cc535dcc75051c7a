#pragma once

#include <span>

#include "planner/recoding/terrain.h"

namespace relaymesh::planner::recoding {

/// A session at its reserved rate, with any plan that carries it.
struct Carried {
  network::Session session;
  const Plan* plan = nullptr;
};

/// A lower bound on the sum of rate times cost, for any plans at all that carry these sessions within capacity: the
/// cut-set LP of all of them together, on every link and with cycles allowed. It is exact unless it runs out of work.
/// Zero if the network is too large to try.
double joint_bound(const network::Network& network, const Conditions& closed, std::span<const Carried> sessions);

}  // namespace relaymesh::planner::recoding
