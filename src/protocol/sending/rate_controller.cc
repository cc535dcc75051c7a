#include "protocol/sending/rate_controller.h"

#include <cmath>

namespace relaymesh::protocol {
namespace {

/// Of the bottleneck. The rest is for the links' own headers and repairs.
constexpr double kFastestShare = 0.9;
/// What a full link that loses nothing has left for payload. A higher floor would only fill its queue.
constexpr double kPayloadShare = 0.945;
constexpr double kSlowestShare = 1.0 / 256;
/// For each round trip with marks, and for the first without. After n without, the pace has quickened n² times.
constexpr double kSlowing = 0.65;
constexpr double kQuickening = 1.12;
/// Marks that come less than this apart are from one queue, which stands once they have come for as long.
constexpr Duration kStandingQueue = 500ms;
/// Timers run late, and this much of that is made up.
constexpr Duration kCatchUp = 3ms;
constexpr Duration kLeastStep = 50ms;

Duration step_of(Duration round_trip) { return std::max(round_trip, kLeastStep); }

Duration time_to_send(size_t bytes, double mbps) {
  return from_seconds(static_cast<double>(bytes) * 8 / std::max(mbps * 1e6, 1e4));
}

}  // namespace

void RateController::set_rates(Rates rates) {
  rates_ = {std::min(rates.floor_mbps, kPayloadShare * rates.bottleneck_mbps), rates.bottleneck_mbps};
}

double RateController::floor_share() const {
  const double fastest_mbps = kFastestShare * rates_.bottleneck_mbps;
  return rates_.floor_mbps >= fastest_mbps ? 1 : std::max(rates_.floor_mbps / fastest_mbps, kSlowestShare);
}

double RateController::pace_mbps() const {
  return std::max(share_ * kFastestShare * rates_.bottleneck_mbps, rates_.floor_mbps);
}

double RateController::least_mbps() const {
  return std::max(rates_.floor_mbps, kSlowestShare * kFastestShare * rates_.bottleneck_mbps);
}

bool RateController::is_queueing(Instant now) const { return now < marked_ + 2 * kStandingQueue; }

Duration RateController::time_for(uint64_t bytes) const { return time_to_send(bytes, pace_mbps()); }

double RateController::bytes_in(Duration time) const {
  return pace_mbps() > 0 ? pace_mbps() * 1e6 / 8 * to_seconds(time) : std::numeric_limits<double>::infinity();
}

void RateController::on_sent(size_t bytes, Duration round_trip, Instant now) {
  const Duration step = step_of(round_trip);
  const auto quickenings = [&](Instant by) {
    return std::pow(std::max(0.0, to_seconds(by - slowed_) / to_seconds(step) - 1), 2);
  };
  share_ = std::min(1.0, share_ * std::pow(kQuickening, quickenings(now) - quickenings(adjusted_)));
  adjusted_ = now;
  next_sending_ = std::max(next_sending_, now - kCatchUp) + time_for(bytes);
}

bool RateController::on_marks(Duration round_trip, Instant now) {
  marked_ = now;
  const Duration step = step_of(round_trip);
  if (now - slowed_ >= step) {
    if (now - slowed_ > step + kStandingQueue) marked_since_ = now;
    slowed_ = now;
    share_ = std::max(share_ * kSlowing, floor_share());
  }
  return now - marked_since_ > kStandingQueue && share_ <= std::pow(kSlowing, 4);
}

void RateController::start_afresh(Instant now) {
  share_ = 1;
  next_sending_ = std::min(next_sending_, now);
  slowed_ = marked_since_ = now;
}

}  // namespace relaymesh::protocol
