#pragma once

#include <algorithm>

#include "base/time.h"

namespace relaymesh::protocol {

/// How much later a session's generations are acknowledged than their plans allow for, which is what queues and busy
/// processors add. Unlike the round trip it leaves out deadlines and repairs, so bad relays cannot stretch it.
class Tardiness {
 public:
  /// What a resend waits for, beyond the time that the plan takes with no failure.
  [[nodiscard]] Duration allowance() const { return std::min(std::max(2 * proven_, suspected_), kMost); }

  /// What was sent only once has been acknowledged.
  void on_arrival(Instant sent, Duration late_by) {
    proven_ = std::max(std::min(late_by, kMost), proven_ - proven_ / kFadeArrivals);
    suspected_ = {};
    newest_sent_ = std::max(newest_sent_, sent);
  }

  /// What was resent has been acknowledged, and its first sending may only have been slow. That is believed until
  /// a generation that is sent once shows otherwise, or a slow mesh would never get to show it.
  void on_repair(Instant first_sent, Duration late_by) {
    if (first_sent > newest_sent_) suspected_ = late_by;
  }

 private:
  /// An answer that spans an outage says no more than this of the queues.
  static constexpr Duration kMost = 5s;
  static constexpr int kFadeArrivals = 8;

  Duration proven_{};
  Duration suspected_{};
  Instant newest_sent_;
};

}  // namespace relaymesh::protocol
