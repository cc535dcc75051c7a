#pragma once

#include "protocol/back_off.h"
#include "protocol/plans/layout.h"
#include "wire/frames.h"

namespace relaymesh::protocol {

/// Says when top-ups count in the price of a recoded plan: while they pass a small share of the bill. Relays tell of
/// those seconds later, so promises count too, if there are more than lost packets and bursts that meet would explain.
///
/// In a congested mesh every input is late, so mixers are told to wait that much longer. The generation is expected no
/// later for it, or flow control would not see the congestion.
class TopUpGuard {
 public:
  [[nodiscard]] bool is_on(Instant now) const { return stripes_.is_on(now); }
  /// An allowance is running out, so it is worth finding the relay that brings the top-ups.
  [[nodiscard]] bool wants_an_audit() const { return std::min(promises_.left, cost_.left) < 0.5; }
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
  void on_recoded_generation(double dollars) {
    mean_dollars_ += (dollars - mean_dollars_) / (mean_dollars_ > 0 ? kAveraged : 1);
    promises_.earn(kPromisesPerGeneration / kMostPromises);
    if (mean_dollars_ > 0) cost_.earn(kShareOfBill * dollars / (kMostGenerationsWorth * mean_dollars_));
  }
  void on_promises(uint64_t count, Instant now) { spend(promises_, static_cast<double>(count) / kMostPromises, now); }
  /// What relays say that they have sent.
  void on_top_ups(double dollars, Instant now) {
    if (mean_dollars_ > 0) spend(cost_, dollars / (kMostGenerationsWorth * mean_dollars_), now);
  }
  /// A failure that has been found explains the promises so far, and those that come before `until`.
  void excuse(Instant until, Instant now) {
    if (until <= std::max(now, excused_until_)) return;
    excused_until_ = until;
    promises_ = cost_ = {};
    stripes_.reset();
  }
  void end(Instant now) { stripes_.end(now); }

 private:
  /// In shares of the most that can be saved up.
  struct Allowance {
    void earn(double share) { left = std::min(left + share, 1.0); }
    double left = 1;
  };

  void spend(Allowance& allowance, double share, Instant now) {
    if (now < excused_until_) return;
    if (share > allowance.left) stripes_.renew(now);
    allowance.left = std::max(0.0, allowance.left - share);
  }

  /// One late generation makes a promise on each of the receiver's links, of which there are three or more.
  static constexpr double kPromisesPerGeneration = 0.5;
  static constexpr double kMostPromises = 30;
  static constexpr double kShareOfBill = 0.03;
  static constexpr double kMostGenerationsWorth = 3;
  static constexpr double kAveraged = 16;
  /// Early mixers have short waits, which each step of patience lengthens less.
  static constexpr int kMargin = 4;
  /// A lag is seen only now and then while it lasts.
  static constexpr Duration kPatientFor = 5s;

  Allowance promises_;
  Allowance cost_;
  double mean_dollars_ = 0;  ///< Of a recoded generation.
  /// A late relay is usually out of the plan within a second.
  BackOff stripes_{500ms, 1min};
  Duration lateness_{};
  Instant patient_until_;
  Instant excused_until_;
};

}  // namespace relaymesh::protocol
