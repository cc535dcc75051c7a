#include "protocol/sending/rate_controller.h"

#include <cmath>
#include <tuple>

namespace relaymesh::protocol {
namespace {

/// With no queue at all. The window widens more slowly as the delay nears the target.
constexpr Duration kDoublingTime = 600ms;
/// And faster, up to this many times, the further answers are ahead of their expected time.
constexpr double kMostHeadroom = 2;
/// Lateness under this may be one pause on the way, and counts only if more follows soon.
constexpr Duration kLongestPause = 500ms;
/// One pause on the way makes a long delay that says little of the load.
constexpr double kMostNarrowing = 0.3;

/// Of the bottleneck. The rest is for the links' own headers and repairs.
constexpr double kFastestShare = 0.9;
/// What a full link that loses nothing has left for payload. A higher floor would only fill its queue.
constexpr double kPayloadShare = 0.945;
constexpr double kSlowestShare = 1.0 / 256;
/// For each round trip with marks, and without. Marks take about `Window::kTarget` to come, on top of that.
constexpr double kSlowing = 0.65;
constexpr double kQuickening = 1.12;
/// Marks that come less than this apart are from one queue, which stands once they have come for as long.
constexpr Duration kStandingQueue = 500ms;
/// Timers run late, and this much of that is made up.
constexpr Duration kCatchUp = 3ms;

/// Each report of filling marks stops the sender for this long, which is over the gap between acknowledgements.
constexpr Duration kPauseFor = 50ms;
/// A queue that was filling is taken to stand for this long.
constexpr Duration kFillingMemory = 3s;
/// Something leaves this often whatever the marks say, so a liar stalls no batch.
constexpr Duration kLongestGap = 500ms;

Duration step_of(Duration round_trip) { return std::max(round_trip, Window::kTarget / 2); }

Duration time_to_send(size_t bytes, double mbps) {
  return from_seconds(static_cast<double>(bytes) * 8 / std::max(mbps * 1e6, 1e4));
}

}  // namespace

void Window::on_delay(Delay delay, uint64_t load_bytes, Instant now) {
  const bool is_news = delay.sent >= narrowed_;
  if (delay.queued > kTarget) {
    if (is_news) {
      // One pause on the way makes all that was in flight late. A queue also delays what is sent after that is seen.
      if (now - suspected_ > 2 * kLongestPause + delay.queued) suspected_ = now;
      if (!delay.is_borne_out && !has_limit() && delay.sent < suspected_ && delay.queued < kLongestPause) return;
      narrowed_from_bytes_ = std::min(bytes_, static_cast<double>(load_bytes));
      narrowed_ = adjusted_ = now;
      limited_.start(now);
    } else if (!has_limit()) {
      return;
    }
    // The share of that load which would have met the target. Of all that was on its way together, the latest counts.
    const double share = 1 - to_seconds(delay.queued - kTarget) / to_seconds(now - delay.sent);
    bytes_ = std::max(least_bytes_, std::min(bytes_, narrowed_from_bytes_ * std::max(share, kMostNarrowing)));
  } else if (is_news) {
    const double headroom = std::min(kMostHeadroom, 1 - to_seconds(delay.queued) / to_seconds(kTarget));
    const Duration step = std::min(now - adjusted_, kDoublingTime / 2);
    bytes_ =
        limited_.is_on(now) ? bytes_ * std::exp2(headroom * to_seconds(step) / to_seconds(kDoublingTime)) : kNoLimit;
    adjusted_ = now;
    if (delay.sent >= suspected_) suspected_ = {};
  }
}

void Pause::on_sent(Duration slot, Instant now) {
  const Duration running = now - sent_ - paused_;
  saved_ = std::clamp(saved_ + std::chrono::abs(slot_ - running) - paused_, Duration{}, kMostSaved);
  std::tie(sent_, slot_, paused_) = std::tuple(now, slot, Duration{});
}

void Pause::on_filling(Instant now) {
  const Instant from = std::max(now, until_);
  const Instant affordable = std::max(from + saved_ - paused_, sent_ + slot_);
  const Instant until = std::min({now + kPauseFor, sent_ + kLongestGap, affordable});
  if (until <= from) return;
  paused_ += until - from;
  until_ = until;
}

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

Duration RateController::time_for(uint64_t bytes) const { return time_to_send(bytes, pace_mbps()); }

double RateController::bytes_in(Duration time) const {
  return pace_mbps() > 0 ? pace_mbps() * 1e6 / 8 * to_seconds(time) : std::numeric_limits<double>::infinity();
}

void RateController::on_sent(size_t bytes, Duration round_trip, Instant now) {
  const Duration step = step_of(round_trip);
  // A full link that many share passes each one's frames seldom, so the time between its marks shows no room.
  const Duration unmarked =
      std::clamp(now - std::max(adjusted_, slowed_ + step), Duration{}, now < filling_until_ ? step : Duration::max());
  share_ = std::min(1.0, share_ * std::pow(kQuickening, to_seconds(unmarked) / to_seconds(step)));
  adjusted_ = now;
  next_sending_ = std::max(next_sending_, now - kCatchUp) + time_for(bytes);
  floor_used_until_ = std::clamp(floor_used_until_, now - kCatchUp, now) + time_to_send(bytes, rates_.floor_mbps);
  pause_.on_sent(time_to_send(bytes, std::max(rates_.floor_mbps, kSlowestShare * rates_.bottleneck_mbps)), now);
}

RateController::Queue RateController::on_marks(Duration round_trip, Instant now) {
  const Duration step = step_of(round_trip);
  if (now - slowed_ >= step) {
    if (now - slowed_ > step + kStandingQueue) marked_since_ = now;
    slowed_ = now;
    share_ = std::max(share_ * kSlowing, floor_share());
  }
  if (now - marked_since_ <= kStandingQueue) return Queue::kPassing;
  if (pause_.is_running_out()) return Queue::kOverflowing;
  return share_ <= std::pow(kSlowing, 4) ? Queue::kStanding : Queue::kPassing;
}

void RateController::on_filling(Instant now) {
  pause_.on_filling(now);
  filling_until_ = now + kFillingMemory;
}

void RateController::on_landing(Delay delay, uint64_t load_bytes, Instant now) {
  window_.on_delay(delay, load_bytes, now);
  if (delay.queued > 0s) pause_.forgive();
}

void RateController::start_afresh(Instant now) {
  share_ = 1;
  next_sending_ = std::min(next_sending_, now);
  slowed_ = marked_since_ = now;
}

}  // namespace relaymesh::protocol
