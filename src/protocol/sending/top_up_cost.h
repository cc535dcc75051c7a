#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"

namespace relaymesh::protocol {

/// What top-ups have added to the bill of a session's last few seconds of recoded generations.
class TopUpCost {
 public:
  /// What top-ups are taken to cost while they are likely, and relays have yet to tell. Headers, spills and resends
  /// need the rest of the promised 15%.
  static constexpr double kFearedShare = 0.05;

  void on_recoded_generation(double dollars, Instant now) {
    // Time on stripes shows nothing.
    const Duration passed = std::min(now - std::exchange(sent_, now), kHalfLife);
    const double kept = std::exp2(-to_seconds(passed) / to_seconds(kHalfLife));
    planned_dollars_ = kept * planned_dollars_ + dollars;
    top_up_dollars_ *= kept;
  }
  void on_top_ups(double dollars) { top_up_dollars_ += dollars; }

  [[nodiscard]] double share() const { return planned_dollars_ > 0 ? top_up_dollars_ / planned_dollars_ : 0; }

 private:
  /// Relays tell once a second.
  static constexpr Duration kHalfLife = 2s;

  double planned_dollars_ = 0;
  double top_up_dollars_ = 0;
  Instant sent_;
};

}  // namespace relaymesh::protocol
