#pragma once

#include "protocol/back_off.h"
#include "protocol/sending/send_stream.h"

namespace relaymesh::protocol {

/// When a flight counts as lost, after RFC 9002. It measures lateness beyond the plan's worst case, and not the round
/// trip, which mixers' deadlines stretch at the will of any one relay.
class Recovery {
 public:
  /// Only what was sent once gives a sample, since an acknowledgement does not say which sending it answers.
  void on_arrival(Duration round_trip, Duration late_by) {
    round_trip_ = round_trip_ == Duration{} ? round_trip : round_trip_ + (round_trip - round_trip_) / 8;
    const Duration sample = std::clamp(late_by, Duration{}, kLongest);
    deviation_ += (std::chrono::abs(sample - lateness_) - deviation_) / 4;
    lateness_ += (sample - lateness_) / 8;
    timeouts_ = 0;
  }
  /// A flight was resent though nothing later had arrived. The mesh may only be slow, so the next wait is longer.
  void on_timeout() { ++timeouts_; }
  /// The failures that caused those are over.
  void start_afresh() { timeouts_ = 0; }

  /// An acknowledgement that comes after this and lacks the flight shows that it is lost. Unless the mesh is
  /// congested, great lateness came from an outage, and says little of the next answer.
  [[nodiscard]] Instant due(const Flight& flight, bool is_overtaken, bool is_congested = false) const {
    const Duration wait = is_overtaken ? doubled(kSlack, flight.sendings - 1, kLongest) + kSlack / 2
                                       : doubled(kSlack, timeouts_, kLongest) + 2 * kSlack;
    const Duration usual = usual_lateness();
    // In a congested mesh the queues grow faster than their samples return, and a needless resend feeds them.
    const Duration late = is_congested ? std::min(2 * usual + kMostUsual, kLongest) : std::min(usual, kMostUsual);
    return flight.expected + late + wait;
  }
  /// The same if nothing had ever been late. A cut is looked for from then on, whatever came before.
  [[nodiscard]] static Instant first_due(const Flight& flight) { return flight.expected + 3 * kSlack / 2; }
  [[nodiscard]] bool is_always_late() const { return lateness_ > kMostUsual / 4; }
  [[nodiscard]] Duration usual_lateness() const { return lateness_ + 4 * deviation_; }
  /// Smoothed. Zero until something has arrived.
  [[nodiscard]] Duration round_trip() const { return round_trip_; }

 private:
  /// A receiver holds its acknowledgement for most of this.
  static constexpr Duration kSlack = 100ms;
  /// No queue keeps a frame for longer.
  static constexpr Duration kLongest = 10s;
  static constexpr Duration kMostUsual = 2s;

  Duration round_trip_{};
  Duration lateness_{};
  Duration deviation_{};
  uint32_t timeouts_ = 0;
};

}  // namespace relaymesh::protocol
