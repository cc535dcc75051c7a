#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "planner/stripes.h"

namespace relaymesh::planner {

/// The allocator's answer for one session.
struct Verdict {
  tl::expected<Advice, Refusal> advice;
  /// The full link or node that holds the reserved rate below the declared one.
  std::optional<Place> slowed_by;
};

struct Allocation {
  std::vector<Verdict> verdicts;  ///< One for each of the network's sessions, in its order.
  /// Dollars for each GB, weighted by reserved rate, before any recoding.
  double stripes_per_gb = 0;
  /// No stripes, even in fractions of a symbol, carry the reserved rates for less. Recoded plans may.
  double stripes_bound_per_gb = 0;
};

struct AllocationOptions {
  /// Plans each session as if there were no others.
  bool alone = false;
  bool recoding = true;
  /// Zero means one for each core.
  size_t threads = 0;
  /// Only what they close counts: the allocator sets its own surcharges.
  Conditions conditions;
  /// Called on the calling thread with the complete, certified stripes, before the slow recoding tier starts.
  std::function<void(const Allocation&)> on_stripes;
  /// Cuts the search short. The result is still certified and within capacity, but may be dearer or slower.
  std::stop_token stop;
};

/// Plans every session within the links' and nodes' capacities, whichever of its advised plans each one uses.
/// The result does not depend on the number of threads.
Allocation allocate(const network::Network& network, const AllocationOptions& options = {});

}  // namespace relaymesh::planner
