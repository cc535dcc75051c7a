#pragma once

#include <optional>

#include "wire/frames.h"

namespace relaymesh::protocol {

/// Places a plan's deadlines on one mixer's own clock. No clocks need agree.
///
/// The plan and each generation say, under the sender's signature or tags, when they left, and none can arrive sooner
/// than the fastest route allows. So each arrival bounds the deadlines from above, and no relay can bring them
/// forward. Timing from a generation's own first symbols would be simpler, but a mixer behind one that waited would
/// then wait all over again, and the deadlines would double with each stage.
class DeadlineClock {
 public:
  /// What left `sent` after the plan has arrived, on an edge with this wait.
  void observe(Instant now, Duration sent, Duration wait) {
    const Instant bound = now - sent + wait;
    first_deadline_ = first_deadline_ ? std::min(bound, *first_deadline_ + (now - observed_) / kDriftDivisor) : bound;
    longest_wait_ = std::max(longest_wait_, wait);
    observed_ = now;
  }

  /// Something has been observed.
  [[nodiscard]] Instant deadline(Duration sent, uint8_t patience) const {
    return *first_deadline_ + sent + wire::stretch(longest_wait_, patience) - longest_wait_;
  }

 private:
  /// Allows this clock to gain on the sender's by one part in so many.
  static constexpr int kDriftDivisor = 4000;

  std::optional<Instant> first_deadline_;  ///< Of a generation that left with the plan.
  Duration longest_wait_{};
  Instant observed_;
};

}  // namespace relaymesh::protocol
