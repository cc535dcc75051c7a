#include "io/links/core/rate_control.h"

#include <cmath>

namespace relaymesh::io {
namespace {

constexpr std::array<double, 8> kGains = {1, 1, 1, 1, 1, 1, 1.25, 0.75};
constexpr double kLeastRate = 32e3;
constexpr double kToleratedLoss = 0.02;

}  // namespace

double RateControl::rate() const {
  const double flight_gain = 2 * to_seconds(std::ranges::min(least_round_trips_)) / to_seconds(round_trip_);
  const double wanted = std::ranges::max(delivered_) * std::min(kGains[rounds_ % kGains.size()], flight_gain);
  return std::min(std::max(std::min(wanted, bound_), kLeastRate), most_);
}

void RateControl::on_count(const Count& count, bool /*can_repair*/, Instant now) {
  round_trip_ = std::clamp<Duration>(count.round_trip, 0s, 2s) + 5ms;
  if (now - period_began_ > 5s) {
    least_round_trips_ = {round_trip_, least_round_trips_[0]};
    period_began_ = now;
  }
  least_round_trips_[0] = std::min(least_round_trips_[0], round_trip_);
  if (count.began <= bounded_at_) return;
  round_.sent_bytes += count.sent_bytes;
  round_.lost_bytes += count.lost_bytes;
  round_.paced_bytes += count.paced_bytes;
  round_.arrived_over += count.arrived_over;
  if (round_.arrived_over >= round_trip_ || round_.lost_bytes > 1e6) end_round(now);
}

void RateControl::end_round(Instant now) {
  const double seconds = to_seconds(round_.arrived_over);
  const double delivered = (round_.sent_bytes - round_.lost_bytes) / seconds;
  const bool is_lossy = round_.lost_bytes > kToleratedLoss * round_.sent_bytes + 8 * 1500;
  if (is_lossy) {
    bound_ = std::max(delivered, rate() * (1 - round_.lost_bytes / round_.sent_bytes)) * 0.85;
    bounded_at_ = now;
    clean_rounds_ = 0;
  } else {
    bound_ = std::min(most_, bound_ * (1 + std::exp2(std::min(++clean_rounds_ - 10, 0))));
  }
  if (is_lossy || round_.paced_bytes > 0.7 * rate() * seconds) delivered_[++rounds_ % delivered_.size()] = delivered;
  round_ = {};
}

}  // namespace relaymesh::io
