#pragma once

#include "base/random.h"
#include "planner/plan.h"

namespace relaymesh::simulator {

/// Three or four banks, whose sessions cross the same tiers of relays. The banks are the first nodes.
struct Crowd {
  network::Network network;
  std::vector<planner::Advice> advice;  ///< The allocator's, for each session.
  std::vector<NodeId> banks;
  std::vector<NodeId> relays;
  uint32_t z = 0;
  /// How many relays may fail with the cut condition still met.
  size_t spare_relays = 0;
  /// Of a usual link. A run costs as much as its links carry, so most are narrow.
  double link_mbps = 0;
};

Crowd draw_crowd(Random& random);

/// What each session gets if all that have a plan grow in proportion to their reserved rates, each until one of its
/// places is full. A node's capacity is for all that it takes in and sends.
std::vector<double> fair_mbps(const Crowd& crowd, const std::vector<planner::Plan>& plans, planner::Load capacities);

constexpr double bytes_per_second(double mbps) { return mbps * 1e6 / 8; }

inline double between(Random& random, double least, double most) { return least + (most - least) * random.fraction(); }

template <typename Range>
auto any_of(Random& random, const Range& range) {
  return range[random.below(range.size())];
}

}  // namespace relaymesh::simulator
