#pragma once

#include <algorithm>

#include "planner/billing.h"

namespace relaymesh::protocol {

/// What a gateway weighs a frame as, in bytes on an average link. It follows the size of the gateway's generations, so
/// that saving frames takes about the same small share of any bill. At a fixed price, traffic that is all small would
/// never be recoded.
class FramePrice {
 public:
  /// Batches that come together count as one.
  void on_batch(uint64_t bytes) { batches_.add(bytes); }
  void on_generation(size_t bytes) { generations_.add(bytes); }

  [[nodiscard]] double worth_bytes() const {
    return std::clamp(kShare * (generations_.bytes - kBytesWithNoMargin), 0.0, planner::kFrameWorthBytes);
  }
  /// Whether there are no large batches, beside which the fixed costs of the small ones would not show.
  [[nodiscard]] bool is_all_small() const { return batches_.count >= kFewestToJudge && batches_.bytes < kSmallBytes; }

 private:
  static constexpr double kSmallBytes = 48'000;
  static constexpr double kFewestToJudge = 8;
  static constexpr double kShare = 0.01;
  /// The fixed costs of smaller generations take all that the bill may exceed the optimum by.
  static constexpr double kBytesWithNoMargin = 15'000;
  static constexpr double kMemory = 256;

  struct Mean {
    double bytes = 0;
    double count = 0;

    void add(uint64_t sample) {
      count = std::min(count + 1, kMemory);
      bytes += (static_cast<double>(sample) - bytes) / count;
    }
  };

  Mean batches_;
  Mean generations_{planner::kFrameWorthBytes / kShare};
};

}  // namespace relaymesh::protocol
