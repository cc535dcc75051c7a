#pragma once

#include <algorithm>

#include "base/time.h"

namespace relaymesh::protocol {

/// How long a small generation waits for company. Each one costs its frames and an acknowledgement, whatever it holds.
class Linger {
 public:
  static constexpr Duration kBrief = 20ms;
  static constexpr Duration kLong = 50ms;

  /// `gap` is since the batch before. `waited` is how long the generation that it joins has, or zero.
  void on_batch(Duration gap, Duration waited) {
    gap_ += (std::min<Duration>(gap, 1s) - gap_) / 4;
    if (waited > kBrief) fruitless_ = 0;
  }
  void on_generation() { fruitless_ += wait() > Duration{} ? 1 : 0; }

  /// Nothing unless batches come often. The long wait is only tried now and then while it brings no more of them, as
  /// when a bank sends the next once the last has a receipt.
  [[nodiscard]] Duration wait() const {
    if (gap_ >= kOften) return {};
    return fruitless_ < kMostFruitless || fruitless_ % kTryEvery == 0 ? kLong : kBrief;
  }

 private:
  static constexpr Duration kOften = 80ms;
  static constexpr uint64_t kMostFruitless = 6;
  static constexpr uint64_t kTryEvery = 16;

  Duration gap_ = 1s;  ///< Smoothed.
  uint64_t fruitless_ = kTryEvery;
};

}  // namespace relaymesh::protocol
