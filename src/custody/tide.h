#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

namespace relaymesh::custody {

/// What one reader has been told of a number that rises, and now and then falls.
class Tide {
 public:
  explicit Tide(uint64_t first = UINT64_MAX) : lowest_(first) {}

  void fall_to(uint64_t number) { lowest_ = std::min(lowest_, number); }
  /// The lowest that it has been since the last call. Nothing if it has stood still, and so has `floor`.
  std::optional<uint64_t> take(uint64_t now, uint64_t floor = 0) {
    const uint64_t lowest = std::min(std::exchange(lowest_, now), now);
    const bool has_moved = std::exchange(told_, std::pair(now, floor)) != std::pair(now, floor);
    return has_moved || lowest < now ? std::optional(lowest) : std::nullopt;
  }

 private:
  uint64_t lowest_;
  std::optional<std::pair<uint64_t, uint64_t>> told_;
};

}  // namespace relaymesh::custody
