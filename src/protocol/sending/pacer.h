#pragma once

#include "base/time.h"

namespace relaymesh::protocol {

/// How fast one session sends, and how long it expects answers to take. A burst starts at the plan's bottleneck,
/// and backs off toward the reserved rate while queues grow.
class Pacer {
 public:
  void set_reserved(double mbps) { reserved_mbps_ = mbps; }

  [[nodiscard]] Instant next_sending() const { return next_sending_; }
  void on_sent(size_t bytes, double bottleneck_mbps, Instant now);
  /// The most that should be sent and not yet consumed, given how long that takes with no queue.
  [[nodiscard]] uint64_t window_bytes(double bottleneck_mbps, Duration idle_round_trip) const;

  void on_round_trip(Duration sample);
  void on_congestion(Instant now);
  /// Whether congestion has kept it slow for long enough to look for the cause.
  [[nodiscard]] bool is_held_down(Instant now) const;

  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  /// Few answers take longer.
  [[nodiscard]] Duration longest_round_trip() const { return round_trip_ + 4 * deviation_; }

 private:
  [[nodiscard]] double bytes_per_second(double bottleneck_mbps) const;
  [[nodiscard]] Duration step() const;

  double reserved_mbps_ = 0;
  double share_ = 1;  ///< Of the bottleneck.
  Instant next_sending_;
  Instant adjusted_;
  Instant backed_off_;
  Instant congested_since_;
  Duration round_trip_{};
  Duration deviation_{};
};

}  // namespace relaymesh::protocol
