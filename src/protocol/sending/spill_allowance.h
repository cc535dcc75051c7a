#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace relaymesh::protocol {

/// What a gateway may pay to cut its sessions' waits short: a share of what they bill anyway.
class SpillAllowance {
 public:
  explicit SpillAllowance(double share) : share_(share) {}

  /// Whether links that are dearer by the share `premium` may shorten this wait. The dearer they are and the more is
  /// spent, the longer it must be. So the last of the savings go to the longest waits.
  [[nodiscard]] bool pays_for(Duration wait, double premium = 0) const {
    return dollars_ > 0 && wait >= kLongWait && wait >= kWaitWorthDouble * premium * (1 - dollars_ / earned_dollars_);
  }
  /// A generation of this size would cost this much on its session's own plan.
  void earn(double dollars, size_t bytes) {
    // The oldest savings lapse, or a quiet day would pay for a dear close.
    for (double* saved : {&dollars_, &earned_dollars_})
      *saved += share_ * dollars - std::max(*saved, 0.0) * static_cast<double>(bytes) / kMemoryBytes;
  }
  void spend(double dollars) { dollars_ -= std::max(dollars, 0.0); }

 private:
  static constexpr double kMemoryBytes = 2e9;
  static constexpr Duration kLongWait = 250ms;
  static constexpr Duration kWaitWorthDouble = 6s;

  double share_;
  double dollars_ = 0;
  double earned_dollars_ = 0;  ///< What it would have if it had spent none.
};

}  // namespace relaymesh::protocol
