#pragma once

#include <array>

#include "io/links/core/path_meter.h"

namespace relaymesh::io {

/// A link's congestion control in the manner of BBR: the most that was delivered in ten rounds, a cycle of gains, twice
/// the path's bytes in flight, and version 2's bound at 2% loss. Its first estimate is the rented rate.
class RateControl {
 public:
  explicit RateControl(double most) : most_(most), bound_(most) { delivered_.fill(most); }

  [[nodiscard]] double rate() const;
  [[nodiscard]] double share() const { return rate() / most_; }
  [[nodiscard]] bool policed() const { return bound_ < most_ / 2; }

  void on_count(const Count& count, bool can_repair, Instant now);

 private:
  void end_round(Instant now);

  double most_;
  double bound_;
  std::array<double, 10> delivered_{};
  size_t rounds_ = 0;
  int clean_rounds_ = 0;
  Duration round_trip_ = 1s;
  std::array<Duration, 2> least_round_trips_{1s, 1s};
  Instant period_began_;
  Instant bounded_at_;
  Count round_;
};

}  // namespace relaymesh::io
