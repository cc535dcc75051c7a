#pragma once

#include "link/core/path_meter.h"

namespace relaymesh::io {

/// A link's congestion control. It sends at the rented rate until the path fails to carry that, and from then on by
/// CUBIC (RFC 9438), with the window paced over the round trip. docs/contributors/links.md has the model.
class RateControl {
 public:
  /// Rates are in IP bytes a second.
  explicit RateControl(double most) : most_(most) {}

  [[nodiscard]] double rate() const;
  [[nodiscard]] double share() const { return rate() / most_; }
  /// Whether loss, with no queue, holds it under half of what was rented.
  [[nodiscard]] bool policed() const { return !cut_for_queue_ && rate() < most_ / 2; }

  /// A link that is short of repairs takes less loss for the path's own.
  void on_count(const Count& count, bool can_repair, Instant now);
  /// Repairs keep leaving, and either their savings run short or the stream stands still. If no count has come for
  /// long, it slows down without one.
  void on_dear_repairs(Instant now);
  /// It was set aside until now, and so has missed no count.
  void resume(Instant now) { counted_ = now; }

 private:
  enum class Phase : uint8_t {
    kRented,
    kSlowStart,  ///< One spell of loss with no queue may have been an outage, so it looks for the limit again.
    kCubic,
  };
  /// Counts in a row.
  struct Run {
    void add(const Count& count);
    [[nodiscard]] double loss() const { return std::clamp(lost_bytes / sent_bytes, 0.0, 1.0); }

    int counts = 0;
    double sent_bytes = 0;
    double lost_bytes = 0;
    Duration sent_over{};
    Duration arrived_over{};
  };
  /// What a rate met. If one far from it meets the same, that is the path's own.
  template <typename Measure>
  struct Seen {
    double rate = 0;
    Measure measure{};
  };

  bool queue_swells(const Count& count);
  bool loss_is_high(const Count& count);
  void learn_own_delay(const Count& count);
  void cut_for_swelling(Instant now);
  void cut_for_high_loss(bool queued, bool can_repair, Instant now);
  /// Sets the limit, and judges the loss afresh.
  void cut(double limit, double to, bool queued, Instant now);
  /// `limit` is the rate that the path carries.
  void set_limit(double limit, double to, bool queued, Instant now);
  void start_curve(double limit, double rate);
  void grow(const Count& count, bool queued);
  [[nodiscard]] double carried_rate(const Run& run) const;
  [[nodiscard]] double excess_loss(const Count& count) const;
  [[nodiscard]] double window_at(double rate) const { return rate * to_seconds(round_trip_ + slack_); }

  double most_;
  Phase phase_ = Phase::kRented;
  Duration round_trip_{};
  Duration slack_{};
  double window_ = 0;
  Instant counted_;
  Instant cut_at_;
  double limit_ = 0;  ///< The rate that the path carried then.
  bool cut_for_queue_ = false;
  bool doubts_limit_ = false;  ///< The last cut was deep, and for delay alone.
  Instant queue_emptied_;

  // CUBIC's curve, in the time for which the link has been busy since the cut.
  double top_ = 0;
  double reno_window_ = 0;
  double seconds_to_top_ = 0;
  double rounds_without_queue_ = 0;

  Run swelling_;
  Run lossy_;
  double excess_loss_bytes_ = 0;
  double own_loss_ = 0;
  Duration own_delay_{};
  Duration full_delay_{};  ///< Of a full queue. A loss at under three quarters of it is no overflow.
  Seen<double> loss_seen_;
  Seen<Duration> delay_seen_;
};

}  // namespace relaymesh::io
