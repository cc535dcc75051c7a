#pragma once

#include <limits>

#include "protocol/back_off.h"

namespace relaymesh::protocol {

/// How fast one session sends. A burst starts just under its plan's bottleneck, since those rates were rented. Any one
/// relay can raise congestion marks, so they govern only the pace above the reserved rate.
class RateController {
 public:
  struct Rates {
    double floor_mbps = 0;  ///< What is reserved for the session on the plan's links.
    double bottleneck_mbps = 0;
  };

  /// Of the plan that the next generation takes.
  void set_rates(Rates rates);
  [[nodiscard]] Instant next_sending() const { return next_sending_; }
  /// At the present pace.
  [[nodiscard]] Duration time_for(uint64_t bytes) const;
  /// No limit until it has rates.
  [[nodiscard]] double bytes_in(Duration time) const;
  /// What marks cannot take it below.
  [[nodiscard]] double least_mbps() const;
  /// Whether marks have come lately.
  [[nodiscard]] bool is_queueing(Instant now) const;

  void on_sent(size_t bytes, Duration round_trip, Instant now);
  /// Returns whether the queue stands: it has held the pace well down for a while.
  bool on_marks(Duration round_trip, Instant now);
  /// The marks came from links that it has left.
  void start_afresh(Instant now);

 private:
  [[nodiscard]] double pace_mbps() const;
  [[nodiscard]] double floor_share() const;

  Rates rates_;
  double share_ = 1;  ///< Of the fastest pace.
  Instant next_sending_;
  Instant adjusted_;
  Instant slowed_;
  Instant marked_;
  Instant marked_since_;
};

}  // namespace relaymesh::protocol
