#pragma once

#include <climits>

#include "planner/parallel.h"

namespace relaymesh::planner {

/// Plans in parallel, with a result that does not depend on the threads. Every item `propose`s as if it had the free
/// capacity to itself. Then `take(item, proposal, final)` sees them in order, and turns down any whose room has gone
/// meanwhile, which go again. It turns down none that is `final`: the first of a pass, or any of the last pass.
template <typename Propose, typename Take>
void take_turns(std::vector<size_t> items, size_t threads, Propose propose, Take take, int most_passes = INT_MAX) {
  for (int pass = 1; !items.empty(); ++pass) {
    std::vector<std::invoke_result_t<Propose, size_t>> proposals(items.size());
    parallel_for(items.size(), threads, [&](size_t turn) { proposals[turn] = propose(items[turn]); });
    std::vector<size_t> again;
    for (size_t turn = 0; turn < items.size(); ++turn) {
      if (!take(items[turn], std::move(proposals[turn]), turn == 0 || pass == most_passes))
        again.push_back(items[turn]);
    }
    items = std::move(again);
  }
}

}  // namespace relaymesh::planner
