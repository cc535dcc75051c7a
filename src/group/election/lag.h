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
    const Duration shorter = std::min(std::exchange(last_, late), late);
    slack_ = recurs ? std::clamp<Duration>(kFactor * (shorter - kHarmless), slack_ / 2, kMostSlack) : Duration();
  }

  /// It ends once the loop is punctual, so that no failure after that is noticed late.
  [[nodiscard]] Duration slack(Instant now) const { return now - last_at_ < kWellAfter ? slack_ : Duration(); }

 private:
  static constexpr Duration kHarmless = 250ms;
  static constexpr Duration kMemory = 10s;
  static constexpr Duration kWellAfter = 1500ms;
  static constexpr Duration kMostSlack = 20s;
  /// A question and its answer each wait for several threads.
  static constexpr int kFactor = 6;

  Duration last_{};
  Instant last_at_;
  Duration slack_{};
};

}  // namespace relaymesh::group
