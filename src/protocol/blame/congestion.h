#pragma once

#include <algorithm>

#include "base/time.h"

namespace relaymesh::protocol {

/// By how much answers come later than a few bad relays can make them, as when a machine that several nodes share is
/// starved. Traces allow for that. Once it is large, silence proves little, and the tests of forty gateways would keep
/// that machine starved.
class Congestion {
 public:
  /// The lag that is left unexplained if the z latest relays are bad, and if the 2z latest are.
  struct Lags {
    Duration beyond_z{};
    Duration beyond_2z{};
  };

  void on_late_answer(Lags lags, Instant now) {
    // An attacker who moves can leave late links at z more relays, but cannot make a generation late.
    const Duration borne_out =
        now < generation_seen_ + kLeastMemory + 2 * generation_lag_ ? generation_lag_ : Duration{};
    if (note(std::max(lags.beyond_2z, std::min(lags.beyond_z, borne_out)), now)) answered_ = now;
  }

  void on_late_generation(Duration late_by, Instant now) {
    generation_lag_ = late_by;
    generation_seen_ = now;
    on_overdue_generation(late_by, now);
  }

  /// Few traces are sent in a congested mesh, and what falls far enough behind is not heard at all. So generations may
  /// show that a lag lasts, though only for a while, since a broken cut holds them up too.
  void on_overdue_generation(Duration late_by, Instant now) {
    if (is_on(now) && now < answered_ + kMostMemory) note(std::min(late_by, lag_), now);
  }

  /// A few relays that have stalled together make answers late too, but then most generations still come in time.
  void on_prompt_generation() { lag_ -= lag_ / kPromptToFade; }

  [[nodiscard]] Duration lag(Instant now) const { return now < until_ ? lag_ : Duration{}; }
  /// The same, but only while late answers keep coming. Traces go by this, or a cut that breaks just as a lag
  /// ends would pass for more of it.
  [[nodiscard]] Duration heard_lag(Instant now) const { return now < answered_ + kHeardFor ? lag(now) : Duration{}; }
  [[nodiscard]] bool is_on(Instant now) const { return lag(now) > kCongestedLag; }
  [[nodiscard]] bool is_swamped(Instant now) const { return lag(now) > kSwampedLag; }

 private:
  static constexpr Duration kCongestedLag = 200ms;
  static constexpr Duration kSwampedLag = 500ms;
  static constexpr Duration kLeastMemory = 500ms;
  static constexpr Duration kMostMemory = 20s;
  static constexpr int kMemoryPerLag = 16;
  static constexpr int kPromptToFade = 16;
  static constexpr Duration kHeardFor = 3s;

  /// One pause makes many answers late at once, so a lag is kept for only about as long again as it has lasted.
  bool note(Duration seen, Instant now) {
    if (seen <= lag(now) / 2) return false;
    if (now > until_ + 2 * kLeastMemory + 4 * lag_ || seen > 4 * lag_) began_ = now;
    lag_ = std::max(seen, (7 * lag(now) + seen) / 8);
    until_ =
        std::max(until_, now + std::clamp(std::min(now - began_, kMemoryPerLag * lag_), kLeastMemory, kMostMemory));
    return true;
  }

  Duration lag_{};
  Instant began_;
  Instant answered_;
  Instant until_;
  Duration generation_lag_{};
  Instant generation_seen_;
};

}  // namespace relaymesh::protocol
