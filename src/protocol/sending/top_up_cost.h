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
  void on_promises(uint64_t generations, Instant now) { promised_ = {generations, now}; }
  /// Only a recoded generation can show that top-ups have ended, so the session is to try one. Both take the count
  /// of all its generations.
  [[nodiscard]] bool may_have_ended(uint64_t generations, Instant now) const {
    return generations >= promised_.first + kGenerationsPerTry && now >= promised_.second + kTryAfter;
  }
  void on_top_ups(double dollars) { top_up_dollars_ += dollars; }

  [[nodiscard]] double share() const { return planned_dollars_ > 0 ? top_up_dollars_ / planned_dollars_ : 0; }

 private:
  /// Relays tell once a second.
  static constexpr Duration kHalfLife = 2s;
  /// The bill must be steady 5 s after a fault, and a sparse session must not spend every generation on a try.
  static constexpr Duration kTryAfter = 4s;
  static constexpr uint64_t kGenerationsPerTry = 16;

  double planned_dollars_ = 0;
  double top_up_dollars_ = 0;
  Instant sent_;
  std::pair<uint64_t, Instant> promised_;
};

}  // namespace relaymesh::protocol
