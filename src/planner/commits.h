#pragma once

#include "planner/allocation.h"

namespace relaymesh::planner {

/// A carrier is paid its commit whether it is used or not. So to the allocator its links are worth a share of their
/// price: all of it once the commit is spent, and less while that draws enough traffic to spend it.
struct CommitPrices {
  /// The same, at those prices and with no contracts.
  network::Network network;
  /// No stripes carry the month's volumes for less, with the commits paid.
  double least_dollars_per_month = 0;
};

/// It depends on the map alone. Sessions are planned as if each had the network to itself.
CommitPrices price_commits(const network::Network& network, const AllocationOptions& options);

}  // namespace relaymesh::planner
