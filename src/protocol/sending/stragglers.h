#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace relaymesh::protocol {

/// How late a gateway's generations have lately come without being lost. In a starved mesh a few come ten times later
/// than its lag, which is too seldom for one session to learn, and each resend of one feeds the queues.
///
/// Relays that hold symbols back make stragglers too, and every true loss would then wait four times as long. So the
/// wait applies only while needless resends are more than a small share of the generations that come in time.
class Stragglers {
 public:
  /// One outage or one bad receiver makes stragglers too, so they count only as far as the mesh's `lag` bears them out.
  void on_arrival(Duration late_by, Duration lag, Instant now) {
    lateness_ = std::max(std::min({late_by, kMostLags * lag, kLatest}), lateness(now));
    sampled_ = now;
    if (late_by > 0s) return;
    lateness_ -= lateness_ / kPromptToFade;
    credit_ = std::min(credit_ + 1, kMostCredit);
  }

  void on_needless_resends(uint64_t count) { credit_ -= std::min(count, credit_ / kPriceOfResend) * kPriceOfResend; }

  /// What a generation is given beyond its expected time.
  [[nodiscard]] Duration grace(Instant sent) const {
    return credit_ >= kLeastCredit ? Duration{} : std::min(kMargin * lateness(sent), 2 * kLatest);
  }

 private:
  static constexpr int kMargin = 4;
  static constexpr int kMostLags = 8;
  static constexpr int kPromptToFade = 32;
  static constexpr Duration kLatest = 5s;
  static constexpr Duration kHalfLife = 8s;
  /// In generations that came in time. Several resends leave before the first is known to be needless.
  static constexpr uint64_t kPriceOfResend = 32;
  static constexpr uint64_t kLeastCredit = 8 * kPriceOfResend;
  static constexpr uint64_t kMostCredit = 128 * kPriceOfResend;

  [[nodiscard]] Duration lateness(Instant when) const {
    const double halvings = to_seconds(std::max(when, sampled_) - sampled_) / to_seconds(kHalfLife);
    return from_seconds(to_seconds(lateness_) * std::exp2(-halvings));
  }

  Duration lateness_{};
  Instant sampled_;
  uint64_t credit_ = 0;
};

}  // namespace relaymesh::protocol
