#include "protocol/sending/delay_window.h"

#include <algorithm>
#include <cmath>

namespace relaymesh::protocol {
namespace {

/// With no queue at all. It widens more slowly as the delay nears the target.
constexpr Duration kDoublingTime = 600ms;
constexpr Duration kLongestStep = 300ms;
constexpr Duration kLiftAfter = 10s;
/// One pause on the way makes a long delay that says little of the load.
constexpr double kMostNarrowing = 0.3;
constexpr Duration kModerate = 500ms;

}  // namespace

bool DelayWindow::is_borne_out(Delay delay, Instant now) {
  if (has_limit() || delay.queued <= kTarget || delay.queued > kModerate) return true;
  if (!was_late(now)) first_late_ = now;
  return delay.sent >= *first_late_;
}

void DelayWindow::on_delay(Delay delay, uint64_t load_bytes, Instant now) {
  if (delay.sent < narrowed_) return;
  const Duration step = std::min(now - adjusted_, kLongestStep);
  adjusted_ = now;
  if (delay.queued > kTarget) {
    // The share of the load that would have met the target.
    const double share = 1 - to_seconds(delay.queued - kTarget) / to_seconds(now - delay.sent);
    bytes_ = std::min(bytes_, static_cast<double>(load_bytes)) * std::max(share, kMostNarrowing);
    bytes_ = std::max(bytes_, least_bytes_);
    narrowed_ = now;
  } else if (now - narrowed_ > kLiftAfter) {
    bytes_ = kNoLimit;
  } else {
    const double headroom = std::min(1.0, 1 - to_seconds(delay.queued) / to_seconds(kTarget));
    bytes_ *= std::exp2(headroom * to_seconds(step) / to_seconds(kDoublingTime));
  }
}

}  // namespace relaymesh::protocol
