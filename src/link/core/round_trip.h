#pragma once

#include <algorithm>

#include "base/time.h"

namespace relaymesh::io {

/// The smoothed round trip and its variation, as in RFC 6298.
class RoundTrip {
 public:
  explicit RoundTrip(Duration guess)
      : smoothed_(guess), variation_(guess / 4), least_(guess), longest_(std::max(kLongest, 2 * guess)) {}

  void add(Duration sample, Instant now) {
    sample = std::clamp<Duration>(sample, 10us, longest_);
    if (!measured()) {
      smoothed_ = least_ = sample;
      variation_ = sample / 16;
    }
    variation_ += (std::chrono::abs(sample - smoothed_) - variation_) / 4;
    smoothed_ += (sample - smoothed_) / 8;
    least_ = std::min(least_, sample);
    measured_at_ = now;
  }

  [[nodiscard]] bool measured() const { return measured_at_ != Instant::min(); }
  [[nodiscard]] Instant measured_at() const { return measured_at_; }
  [[nodiscard]] Duration smoothed() const { return smoothed_; }
  /// But for what a long queue has added.
  [[nodiscard]] Duration without_queues() const { return std::min(smoothed_, 2 * least_ + kMostSlowness); }
  /// An answer that is sent at once is overdue after this.
  [[nodiscard]] Duration timeout() const { return smoothed_ + std::max<Duration>(4 * variation_, 3ms); }
  /// The same for judging silence. An idle link takes few samples, so its timeout remembers a slow spell for minutes.
  [[nodiscard]] Duration patience() const { return std::min(timeout(), 2 * least_ + kMostSlowness); }

 private:
  static constexpr Duration kLongest = 2s;
  static constexpr Duration kMostSlowness = 300ms;

  Duration smoothed_;
  Duration variation_;
  Duration least_;
  Duration longest_;
  Instant measured_at_ = Instant::min();
};

}  // namespace relaymesh::io
