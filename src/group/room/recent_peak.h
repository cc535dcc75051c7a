#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace relaymesh::group {

/// The highest that an amount has been, over one to two spans.
class RecentPeak {
 public:
  explicit RecentPeak(Duration span) : span_(span) {}

  void set(uint64_t amount, Instant now) {
    if (now >= turned_ + span_) {
      earlier_ = std::exchange(latest_, 0);
      turned_ = now;
    }
    latest_ = std::max(latest_, amount);
  }

  /// As of the last `set`.
  [[nodiscard]] uint64_t peak() const { return std::max(latest_, earlier_); }

 private:
  Duration span_;
  Instant turned_;
  uint64_t latest_ = 0;
  uint64_t earlier_ = 0;
};

}  // namespace relaymesh::group
