#pragma once

#include "base/time.h"

namespace relaymesh::protocol {

/// How fast one session sends, and how long it expects answers to take. A burst starts at the plan's bottleneck and
/// backs off quickly to the reserved rate while queues grow. It goes below that slowly, for an overloaded mesh.
class Pacer {
 public:
  struct Rates {
    double reserved_mbps = 0;
    double bottleneck_mbps = 1;
    /// Whether the reserved rate was reserved on this plan's links. If not, there may be no room for it.
    bool has_room = true;
    /// Its own generations have queued lately, which bears out whatever the relays say.
    bool is_delayed = false;
  };

  /// Of the plan that the next generation takes.
  void set_rates(Rates rates) { rates_ = rates; }

  [[nodiscard]] Instant next_sending() const { return next_sending_; }
  void on_sent(size_t bytes, Instant now);
  /// The most that should be sent and not yet consumed, given how long that takes with no queue, and how long
  /// mixers may hold it besides.
  [[nodiscard]] uint64_t window_bytes(Duration idle_round_trip, Duration held = {}) const;

  void on_round_trip(Duration sample);
  void on_congestion(Instant now);
  /// Symbols are still in a queue. Nothing more will be heard of it until the next audit, so the rate stays down.
  void on_jam(Instant now);
  /// What slowed it was on links that it has left.
  void start_afresh();
  /// Whether congestion keeps it so slow that the cause is worth looking for.
  [[nodiscard]] bool is_held_down(Instant now) const;
  /// For a while, no complaint takes it below the reserved rate. If they are known to be false, none slows it at all.
  void insist(Instant now, bool complaints_are_false);

  [[nodiscard]] bool insists(Instant now) const {
    return rates_.has_room && !rates_.is_delayed && now < insists_until_;
  }
  [[nodiscard]] bool has_room() const { return rates_.has_room; }
  /// Whether sending now would keep it within its reserved rate.
  [[nodiscard]] bool is_within_reserve(Instant now) const { return now >= reserve_used_until_; }

  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  /// Few answers take longer.
  [[nodiscard]] Duration longest_round_trip() const { return round_trip_ + 4 * deviation_; }

 private:
  [[nodiscard]] double reserved_share() const;
  [[nodiscard]] double bytes_per_second() const;
  [[nodiscard]] Duration step() const;

  Rates rates_;
  double share_ = 1;  ///< Of the bottleneck.
  Instant next_sending_;
  Instant reserve_used_until_;
  Instant adjusted_;
  Instant backed_off_;
  Instant jammed_until_;
  Instant congested_since_;
  Instant insists_until_;
  Instant deaf_until_;
  Duration round_trip_{};
  Duration deviation_{};
};

}  // namespace relaymesh::protocol
