#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace relaymesh::protocol {

/// When a gateway's sessions may resend on suspicion alone. A generation that is held up looks just like one that is
/// slow, and needless resends feed a slow mesh. So they are paid for out of a share of the traffic, and each that
/// proves needless is fined, and makes all wait longer.
class HedgePolicy {
 public:
  /// Beyond a generation's expected time.
  [[nodiscard]] Duration grace(Instant now) const {
    return std::max(
        kLeastGrace,
        from_seconds(to_seconds(grace_) * std::exp2(-to_seconds(std::max(now, raised_) - raised_) / kHalfLifeSeconds)));
  }
  void on_needless(size_t bytes, Instant now) {
    saved_bytes_ = std::max(saved_bytes_ - kFine * with_frames(bytes), -kMostSavedBytes);
    const Duration before = grace(now);
    // Those that left together count once.
    if (now < raised_ + before) return;
    grace_ = std::min(2 * before, kMostGrace);
    raised_ = now;
  }

  [[nodiscard]] bool has_savings() const { return saved_bytes_ > 0; }
  [[nodiscard]] bool covers(size_t bytes) const { return saved_bytes_ >= static_cast<double>(bytes); }
  void earn(size_t bytes) { saved_bytes_ = std::min(saved_bytes_ + kShare * with_frames(bytes), kMostSavedBytes); }
  void spend(size_t bytes) { saved_bytes_ -= with_frames(bytes); }

 private:
  static constexpr Duration kLeastGrace = 50ms;
  static constexpr Duration kMostGrace = 10s;
  static constexpr double kHalfLifeSeconds = 4;
  static constexpr double kShare = 0.03;
  static constexpr double kFine = 8;
  static constexpr double kMostSavedBytes = 16 << 20;

  /// A generation's frames cost the mesh as much work as some tens of kilobytes do.
  static double with_frames(size_t bytes) { return static_cast<double>(bytes + (32 << 10)); }

  Duration grace_ = kLeastGrace;
  Instant raised_;
  double saved_bytes_ = 64 << 10;
};

}  // namespace relaymesh::protocol
