#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/time.h"
#include "group/types.h"

namespace relaymesh::group {

/// Tells a load that stalls whoever carries it from a machine that is starved. A member that keeps stalling loses its
/// shards, unless another has lately done the same: then moving them does not help, and only adds to the load.
class Stalls {
 public:
  /// This member's loop has just been away for that long.
  void note_own(Duration late, Instant now) {
    std::erase_if(own_, [&](const Stall& stall) { return now - stall.ended >= kRecent; });
    if (late > kHarmless) own_.push_back({now, late});
  }

  /// The longest of its recent stalls. One alone is an outage, and counts for nothing.
  [[nodiscard]] Duration own() const {
    return own_.size() < 2 ? Duration() : std::ranges::max(own_, {}, &Stall::length).length;
  }

  /// How much longer to wait for any member, given those that answer and whose `own` is not zero.
  Duration slack(const std::map<MemberId, Duration>& stalling, Instant now) {
    Duration longest{};
    for (const auto& [member, length] : stalling) {
      last_stalling_[member] = now;
      longest = std::max(longest, length);
    }
    std::erase_if(last_stalling_, [&](const auto& entry) { return now - entry.second > kMemory; });
    return last_stalling_.size() < 2 ? Duration() : kFactor * std::min(longest, kLongest);
  }

 private:
  static constexpr Duration kHarmless = 150ms;
  /// So a failure that follows 2 s with no stall is noticed as soon as ever.
  static constexpr Duration kRecent = 1900ms;
  /// Then a move is tried again.
  static constexpr Duration kMemory = 1min;
  static constexpr Duration kLongest = 6s;
  static constexpr int kFactor = 3;

  struct Stall {
    Instant ended;
    Duration length;
  };

  std::vector<Stall> own_;
  std::map<MemberId, Instant> last_stalling_;
};

}  // namespace relaymesh::group
