#pragma once

#include "protocol/sending/send_stream.h"

namespace relaymesh::protocol {

/// When a flight counts as lost, after RFC 9002. It measures lateness beyond the plan's worst case, and not the round
/// trip, which mixers' deadlines stretch at the will of any one relay.
class Recovery {
 public:
  /// The most that is known of a flight which the receiver lacks.
  enum class Sign : uint8_t {
    kNone,
    kPartial,    ///< Some of its symbols have arrived.
    kExplained,  ///< A failure has since taken the session off its plan.
    kOvertaken,  ///< Something that was sent later has arrived.
  };

  /// Only what is known to have come by its first sending gives a sample.
  void on_arrival(Duration round_trip, Duration late_by, Instant now);
  /// A flight was resent with no sign of its loss. The mesh may only be slow, so the next wait is longer.
  void on_timeout() { ++timeouts_; }
  /// The failures that caused those are over.
  void start_afresh() { timeouts_ = 0; }

  /// If the receiver still lacks the flight then, it is lost. `lag` is the whole mesh's.
  [[nodiscard]] Instant due(const Flight& flight, Sign sign, Duration lag) const;
  /// The greatest that has been seen lately.
  [[nodiscard]] Duration lateness(Instant when) const;
  /// Smoothed. Zero until something has arrived.
  [[nodiscard]] Duration round_trip() const { return round_trip_; }

 private:
  Duration round_trip_{};
  Duration lateness_{};
  Instant sampled_;
  uint32_t timeouts_ = 0;
};

}  // namespace relaymesh::protocol
