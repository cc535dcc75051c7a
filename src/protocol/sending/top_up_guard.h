#pragma once

#include "protocol/back_off.h"

namespace relaymesh::protocol {

/// Keeps a session on stripes while its receiver is promised more top-ups than two bursts that meet now and then would
/// explain. A bad relay can make each promise cost twice what its edge carries.
class TopUpGuard {
 public:
  [[nodiscard]] bool is_on(Instant now) const { return stripes_.is_on(now); }

  void on_recoded_generation() { allowance_ = std::min(allowance_ + kPerGeneration, kMostSaved); }
  void on_promises(uint64_t count, Instant now) {
    if (static_cast<double>(count) > allowance_) stripes_.renew(now);
    allowance_ = std::max(0.0, allowance_ - static_cast<double>(count));
  }
  void end(Instant now) { stripes_.end(now); }

 private:
  /// One late generation makes a promise on each of the receiver's links, of which there are three or more.
  static constexpr double kPerGeneration = 0.05;
  static constexpr double kMostSaved = 30;

  double allowance_ = kMostSaved;
  /// Stripes cost a tenth more, and a late relay is usually out of the plan within a second.
  BackOff stripes_{500ms, 1min};
};

}  // namespace relaymesh::protocol
