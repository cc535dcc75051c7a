#pragma once

#include <algorithm>
#include <cstdint>

namespace relaymesh::custody {

/// What both banks keep of a channel's forks, so that it outlives the disk that knows what was dropped.
struct ForkCount {
  /// Rises as a fork is found, and as a resolution begins and ends.
  uint64_t steps = 0;
  /// The last step that was a resolution's. A disk with fewer steps may hold batches that have since been dropped.
  uint64_t resolved_at = 0;

  /// Also for a count by 0.4.0, any step of which may have been resolved.
  static ForkCount resolving(uint64_t steps) { return {steps, steps}; }
  [[nodiscard]] ForkCount joined(const ForkCount& other) const {
    return {std::max(steps, other.steps), std::max(resolved_at, other.resolved_at)};
  }
  bool operator==(const ForkCount&) const = default;
};

}  // namespace relaymesh::custody
