#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace relaymesh::group {

/// How much longer than usual a member that is short of processor time waits for anything. Its loop runs late, and so
/// do the threads that carry its messages, so on the usual limits it would take sound members for dead. Each such
/// mistake costs claims and mendings, which make all of them later still. One pause alone is an outage, and gives no
/// slack.
class Lag {
 public:
  /// The loop has just been away for that long.
  void note(Duration late, Instant now) {
    if (late <= kHarmless) return;
    const bool recurs = now - late - std::exchange(last_at_, now) < kMemory;
    const Duration before = std::exchange(last_, late);
    const Duration wanted = std::min<Duration>(kFactor * (std::min(before, late) - kHarmless), kMostSlack);
    if (!recurs || wanted < slack(now)) return;
    peak_ = wanted;
    peak_at_ = now;
  }

  /// It fades once the loop is punctual.
  [[nodiscard]] Duration slack(Instant now) const {
    const Duration life = kMemory + 2 * peak_;
    return peak_ * std::max<int64_t>((peak_at_ + life - now) / 1ms, 0) / (life / 1ms);
  }

 private:
  static constexpr Duration kHarmless = 250ms;
  static constexpr Duration kMemory = 10s;
  static constexpr Duration kMostSlack = 20s;
  /// A question and its answer wait for six threads.
  static constexpr int kFactor = 6;

  Duration last_{};
  Instant last_at_;
  Duration peak_{};
  Instant peak_at_;
};

}  // namespace relaymesh::group
