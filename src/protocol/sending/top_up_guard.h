#pragma once

#include "protocol/back_off.h"
#include "protocol/plans/layout.h"
#include "wire/frames.h"

namespace relaymesh::protocol {

/// Keeps a session on stripes while its receiver is promised more top-ups than two bursts that meet now and then would
/// explain. A bad relay can make each promise cost twice what its edge carries.
///
/// In a congested mesh every input is late, so mixers are told to wait that much longer. The generation is expected no
/// later for it, or flow control would not see the congestion.
class TopUpGuard {
 public:
  [[nodiscard]] bool is_on(Instant now) const { return stripes_.is_on(now); }
  [[nodiscard]] uint8_t patience(const Layout& layout, Instant now) const {
    if (!layout.plan.recoded || now >= patient_until_) return 0;
    const Duration step = std::max<Duration>(wire::stretch(layout.worst_delay, 1) - layout.worst_delay, 1ms);
    return std::min<int64_t>(kMargin * lateness_ / step, UINT8_MAX);
  }

  /// The mesh lags more than z relays explain. A slight lag counts only once it has cost too many top-ups.
  void on_lag(Duration usual_lateness, bool is_congested, Instant now) {
    if (!is_congested && !is_on(now) && now >= patient_until_) return;
    lateness_ = usual_lateness;
    patient_until_ = std::max(now, stripes_.until()) + kPatientFor;
  }
  void on_recoded_generation() { allowance_ = std::min(allowance_ + kPerGeneration, kMostSaved); }
  void on_promises(uint64_t count, Instant now) {
    if (now < excused_until_) return;
    if (static_cast<double>(count) > allowance_) stripes_.renew(now);
    allowance_ = std::max(0.0, allowance_ - static_cast<double>(count));
  }
  /// A failure that has been found explains the promises so far, and those that come before `until`.
  void excuse(Instant until, Instant now) {
    if (until <= std::max(now, excused_until_)) return;
    excused_until_ = until;
    allowance_ = kMostSaved;
    stripes_.reset();
  }
  void end(Instant now) { stripes_.end(now); }

 private:
  /// One late generation makes a promise on each of the receiver's links, of which there are three or more.
  static constexpr double kPerGeneration = 0.05;
  static constexpr double kMostSaved = 30;
  /// Early mixers have short waits, which each step of patience lengthens less.
  static constexpr int kMargin = 4;
  /// A lag is seen only now and then while it lasts.
  static constexpr Duration kPatientFor = 5s;

  double allowance_ = kMostSaved;
  /// Stripes cost a tenth more, and a late relay is usually out of the plan within a second.
  BackOff stripes_{500ms, 1min};
  Duration lateness_{};
  Instant patient_until_;
  Instant excused_until_;
};

}  // namespace relaymesh::protocol
