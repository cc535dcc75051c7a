#pragma once

#include <algorithm>

#include "planner/billing.h"

namespace relaymesh::protocol {

/// What a gateway weighs a frame as, in bytes on an average link. It follows the size of the gateway's generations, so
/// that saving frames takes about the same small share of any bill. At a fixed price, traffic that is all small would
/// never be recoded.
class FramePrice {
 public:
  void on_generation(size_t bytes) {
    generations_ = std::min(generations_ + 1, kMemory);
    mean_bytes_ += (static_cast<double>(bytes) - mean_bytes_) / generations_;
  }

  [[nodiscard]] double worth_bytes() const {
    return std::clamp(kShare * mean_bytes_, planner::kLeastFrameWorthBytes, planner::kFrameWorthBytes);
  }
  /// Whether there are no large generations, beside which the fixed costs of the small ones would not show.
  [[nodiscard]] bool is_all_small() const { return generations_ >= kFewestToJudge && mean_bytes_ < kSmallBytes; }

 private:
  static constexpr double kSmallBytes = 48'000;
  static constexpr double kFewestToJudge = 8;
  static constexpr double kShare = 0.01;
  static constexpr double kMemory = 256;

  double generations_ = 0;
  double mean_bytes_ = planner::kFrameWorthBytes / kShare;
};

}  // namespace relaymesh::protocol
