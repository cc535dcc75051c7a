#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"
#include "protocol/blame/congestion.h"

namespace relaymesh::protocol {

/// How late a gateway's generations have lately come without being lost. In a starved mesh a few come ten times later
/// than its lag, which is too seldom for one session to learn, and each resend of one feeds the queues.
class Stragglers {
 public:
  /// One outage or one bad receiver makes stragglers too, so they count only as far as the mesh's `lag` bears them out.
  void on_arrival(Duration late_by, Duration lag, Instant now) {
    lateness_ = std::max(std::min({late_by, kMostLags * lag, kLatest}), lateness(now));
    if (late_by <= 0s) lateness_ -= lateness_ / kPromptToFade;
    if (late_by <= 0s) prompt_ = std::min<int64_t>(prompt_ + 1, 4096);
    sampled_ = now;
  }
  int64_t prompt_ = 0;
  void on_needless(int64_t n) { prompt_ = std::max<int64_t>(0, prompt_ - 32 * n); }

  /// What a generation is given beyond its expected time.
  [[nodiscard]] Duration grace(Instant sent) const { if (X('Q') || (X('T') && prompt_ >= 256)) return {}; return std::min(kMargin * lateness(sent), 2 * kLatest); }

  void earn(double x) { credit_ = std::clamp(credit_ + x, -16.0, 64.0); }
  double credit_ = 0;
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
