#pragma once

#include "network/network_files.h"
#include "planner/allocation.h"

namespace relaymesh::planner {

/// What renting one candidate would do, on top of those before it.
struct Suggestion {
  const network::Candidate* candidate = nullptr;
  size_t makes_feasible = 0;  ///< Sessions.
  /// These two are after its fee. The first is over all sessions' payload.
  double saves_per_gb = 0;
  double saves_per_month = 0;
};

struct Suggestions {
  std::vector<Suggestion> best_first;
  double optimum_per_gb = 0;  ///< With them all.
};

/// Up to `most` candidates that are worth their fees. They are picked one by one, by an estimate of what they save
/// each session alone. The network is then planned with them all, and its saving is shared among them in that
/// proportion. `allocation` is the network's under `options`, and the candidates outlive the answer.
Suggestions suggest(const network::Network& network, const AllocationOptions& options, const Allocation& allocation,
                    std::span<const network::Candidate> candidates, size_t most);

}  // namespace relaymesh::planner
