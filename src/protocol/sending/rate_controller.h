#pragma once

#include <limits>

#include "protocol/back_off.h"

// Three signals slow a sender. Any one relay can raise congestion marks, so they govern only the pace above the
// reserved rate. It can raise filling marks too, so they stop the sender only for time that it can spare. Lateness
// beyond a plan's worst case takes more than z relays, so it may narrow the window to anything.

namespace relaymesh::protocol {

/// How long one generation has taken to be acknowledged, or has waited so far.
struct Delay {
  Instant sent;
  /// Beyond the longest that its plan takes with z bad relays and no queue.
  Duration queued{};
  bool is_borne_out = false;  ///< Other sessions see as much.
};

/// How much may be in the mesh at once, so that it queues there only briefly. There is no limit until delay shows a
/// need. Each session has one, and so does its gateway.
class Window {
 public:
  static constexpr Duration kTarget = 100ms;

  void set_least_bytes(double bytes) { least_bytes_ = bytes; }
  /// `load_bytes` is what is in the mesh now.
  void on_delay(Delay delay, uint64_t load_bytes, Instant now);

  [[nodiscard]] double bytes() const { return bytes_; }
  [[nodiscard]] bool has_limit() const { return bytes_ != kNoLimit; }
  /// Delays of what was sent before this say nothing of the present limit.
  [[nodiscard]] Instant narrowed_at() const { return narrowed_; }

 private:
  static constexpr double kNoLimit = std::numeric_limits<double>::infinity();

  double least_bytes_ = 0;
  double bytes_ = kNoLimit;
  double narrowed_from_bytes_ = 0;
  Instant suspected_;  ///< When lateness was first seen, unless something sent since has been prompt.
  Instant narrowed_;
  Instant adjusted_;
  /// One pause on the way is soon forgotten, and a queue that keeps coming back is not.
  BackOff limited_{1s, 10s};
};

/// Pauses for the slowest route, whose queue the surplus hides from the window. That route may be lying, so pauses are
/// paid for, with what the session has sent beyond its floor and with the part of its floor that it left unused anyway.
/// So they never put a session that could keep up more than `kMostSaved` behind its floor.
class Pause {
 public:
  static constexpr Duration kMostSaved = 1500ms;

  [[nodiscard]] Instant until() const { return until_; }
  /// Whether the slowest route alone is keeping the session under its floor.
  [[nodiscard]] bool is_running_out() const { return saved_ - paused_ < kMostSaved / 2; }
  /// `slot` is how long the generation takes at the floor.
  void on_sent(Duration slot, Instant now);
  void on_filling(Instant now);
  /// More than z routes have a queue, so the pauses so far have cost nothing.
  void forgive() { saved_ = kMostSaved + paused_; }

 private:
  Duration saved_ = kMostSaved;
  Instant until_;
  /// These three are of the last generation.
  Instant sent_;
  Duration slot_{};
  Duration paused_{};
};

/// How fast one session sends. A burst starts just under its plan's bottleneck, since those rates were rented.
class RateController {
 public:
  struct Rates {
    double floor_mbps = 0;  ///< What is reserved for the session on the plan's links.
    double bottleneck_mbps = 0;
  };
  /// What the marks so far say of the queue that raises them.
  enum class Queue : uint8_t {
    kPassing,
    kStanding,     ///< It has held the pace well down for a while.
    kOverflowing,  ///< It fills though the pace is at its floor, so only another plan can keep it from shedding.
  };

  /// Of the plan that the next generation takes.
  void set_rates(Rates rates);
  [[nodiscard]] Instant next_sending() const { return next_sending_; }
  [[nodiscard]] Instant paused_until() const { return pause_.until(); }
  /// At the present pace.
  [[nodiscard]] Duration time_for(uint64_t bytes) const;
  /// No limit until it has rates.
  [[nodiscard]] double bytes_in(Duration time) const;
  /// Whether sending now would keep it within its floor.
  [[nodiscard]] bool is_within_floor(Instant now) const { return now >= floor_used_until_; }
  Window& window() { return window_; }
  [[nodiscard]] const Window& window() const { return window_; }

  void on_sent(size_t bytes, Duration round_trip, Instant now);
  Queue on_marks(Duration round_trip, Instant now);
  void on_filling(Instant now);
  void on_landing(Delay delay, uint64_t load_bytes, Instant now);
  /// The marks came from links that it has left. The window stays, since overload makes links seem to fail too.
  void start_afresh(Instant now);

 private:
  [[nodiscard]] double pace_mbps() const;
  [[nodiscard]] double floor_share() const;

  Rates rates_;
  double share_ = 1;  ///< Of the fastest pace.
  Instant next_sending_;
  Instant floor_used_until_;
  Instant adjusted_;
  Instant slowed_;
  Instant marked_since_;
  Instant filling_until_;
  Window window_;
  Pause pause_;
};

}  // namespace relaymesh::protocol
