#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace relaymesh::protocol {

/// How late a gateway's generations have lately come without being lost. In a starved mesh a few come ten times later
/// than its lag, which is too seldom for one session to learn, and each resend of one feeds the queues.
class Stragglers {
 public:
  /// One outage or one bad receiver makes stragglers too, so they count only as far as the mesh's `lag` bears them out.
  void on_arrival(Duration late_by, Duration lag, Instant now) {
    lateness_ = std::max(std::min({late_by, kMostLags * lag, kLatest}), lateness(now));
    if (late_by <= 0s) lateness_ -= lateness_ / kPromptToFade;
    sampled_ = now;
  }

  /// What a generation is given beyond its expected time.
  [[nodiscard]] Duration grace(Instant sent) const { return std::min(kMargin * lateness(sent), 2 * kLatest); }

 private:
  static constexpr int kMargin = 4;
  static constexpr int kMostLags = 8;
  static constexpr int kPromptToFade = 32;
  static constexpr Duration kLatest = 5s;
  static constexpr Duration kHalfLife = 8s;

  [[nodiscard]] Duration lateness(Instant when) const {
    const double halvings = to_seconds(std::max(when, sampled_) - sampled_) / to_seconds(kHalfLife);
    return from_seconds(to_seconds(lateness_) * std::exp2(-halvings));
  }

  Duration lateness_{};
  Instant sampled_;
};

}  // namespace relaymesh::protocol
