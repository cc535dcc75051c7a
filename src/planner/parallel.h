#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/threads.h"

namespace relaymesh::planner {

/// Calls `job` for each number below `count`, starting them in order, and returns when all are done. Zero threads
/// means one for each core. It makes do with as many as the system gives.
template <typename Job>
void parallel_for(size_t count, size_t threads, const Job& job) {
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    for (size_t item = next++; item < count; item = next++) job(item);
  };
  const size_t wanted = std::min<size_t>(count, threads > 0 ? threads : usable_processors());
  std::vector<std::jthread> others;
  while (others.size() + 1 < wanted && next < count) {
    auto other = start_thread("planning", work);
    if (!other) break;
    others.push_back(std::move(*other));
  }
  work();
}

}  // namespace relaymesh::planner
