#pragma once

#include <algorithm>

#include "base/time.h"

namespace relaymesh::group {

/// The highest that an amount has been, over one to two spans.
class RecentPeak {
 public:
  explicit RecentPeak(Duration span) : span_(span) {}

  void set(uint64_t amount, Instant now) {
    turn(now);
    amount_ = amount;
    latest_ = std::max(latest_, amount);
  }

  uint64_t peak(Instant now) {
    turn(now);
    return std::max(latest_, earlier_);
  }

 private:
  void turn(Instant now) {
    if (now < turned_ + span_) return;
    earlier_ = latest_;
    latest_ = amount_;
    turned_ = now;
  }

  Duration span_;
  Instant turned_;
  uint64_t amount_ = 0;
  uint64_t latest_ = 0;
  uint64_t earlier_ = 0;
};

}  // namespace relaymesh::group
