#pragma once

#include "planner/allocation.h"

namespace relaymesh::planner {

/// The mean of the sessions' optima, by reserved rate.
double optimum_per_gb(const Allocation& allocation);

/// Whether a close bound takes only seconds.
bool is_quick_to_prove(const network::Network& network);

/// Dollars for each GB that no plans can beat at the allocation's reserved rates. With recoding that covers every link,
/// any fractions of a symbol, and cycles. Without, it covers all stripes.
/// Unless it is `thorough` or quick to prove, the bound may be only that of the sessions' cheapest routes.
double lower_bound_per_gb(const network::Network& network, const AllocationOptions& options,
                          const Allocation& allocation, bool thorough);

}  // namespace relaymesh::planner
