#include "protocol/sending/pacer.h"

#include <algorithm>
#include <cmath>

namespace relaymesh::protocol {
namespace {

constexpr double kBackOff = 0.65;
constexpr double kBackOffBelowReserve = 0.85;
constexpr double kRecovery = 1.12;
constexpr double kLeastShare = 1.0 / 256;
constexpr double kLeastMbps = 0.01;
constexpr Duration kLeastStep = 50ms;
/// Covers delayed acknowledgements and the receiver's disk.
constexpr Duration kWindowSlack = 200ms;
/// On fast links more than this only stands in queues, until they shed it.
constexpr double kMostSlackBytes = 24e6;
/// Timers run late, and this much of that is made up.
constexpr Duration kCatchUp = 3ms;
constexpr Duration kLongestFirstSample = 600ms;
constexpr Duration kLongestSample = 4s;
constexpr Duration kCalm = 1s;
constexpr Duration kBelowReserveFor = 400ms;
constexpr Duration kCrawlingFor = 1500ms;
constexpr double kCrawlingShare = 0.25;
constexpr Duration kInsistFor = 10s;

}  // namespace

double Pacer::reserved_share() const {
  return std::min(1.0, rates_.reserved_mbps / std::max(rates_.bottleneck_mbps, kLeastMbps));
}

double Pacer::bytes_per_second() const { return std::max(share_ * rates_.bottleneck_mbps, kLeastMbps) * 1e6 / 8; }

Duration Pacer::step() const { return std::max(round_trip_, kLeastStep); }

void Pacer::on_sent(size_t bytes, Instant now) {
  // It recovers only after a whole step without a complaint.
  const Instant from = std::max({adjusted_, backed_off_ + step(), jammed_until_});
  if (now > from)
    share_ = std::min(1.0, share_ * std::pow(kRecovery, std::min(to_seconds(now - from) / to_seconds(step()), 100.0)));
  adjusted_ = now;
  reserve_used_until_ = std::clamp(reserve_used_until_, now - kCatchUp, now) +
                        from_seconds(static_cast<double>(bytes) * 8 / 1e6 / std::max(rates_.reserved_mbps, kLeastMbps));
  next_sending_ =
      std::max(next_sending_, now - kCatchUp) + from_seconds(static_cast<double>(bytes) / bytes_per_second());
}

uint64_t Pacer::window_bytes(Duration idle_round_trip, Duration held) const {
  const double slack_bytes = std::min(bytes_per_second() * to_seconds(kWindowSlack + held), kMostSlackBytes);
  return static_cast<uint64_t>(std::min(bytes_per_second() * to_seconds(idle_round_trip) + slack_bytes, 1e12));
}

void Pacer::on_round_trip(Duration sample) {
  // A sample may span a loss or an outage. Ignoring those would hide a mesh that has become slow, so they count, up
  // to a bound.
  sample = std::min({sample, 2 * std::max(longest_round_trip(), kLongestFirstSample / 2), kLongestSample});
  if (round_trip_ == Duration{}) {
    round_trip_ = sample;
    deviation_ = sample / 8;
  }
  deviation_ += (std::chrono::abs(sample - round_trip_) - deviation_) / 4;
  round_trip_ += (sample - round_trip_) / 8;
}

void Pacer::on_congestion(Instant now) {
  if (now - backed_off_ < step() || now < deaf_until_) return;
  if (now - backed_off_ > kCalm) congested_since_ = now;
  backed_off_ = now;
  const double floor = insists(now) ? reserved_share() : std::min(share_, reserved_share()) * kBackOffBelowReserve;
  share_ = std::max({share_ * kBackOff, floor, kLeastShare});
}

void Pacer::on_jam(Instant now) {
  on_congestion(now);
  jammed_until_ = now + kCalm;
}

void Pacer::start_afresh() {
  share_ = 1;
  jammed_until_ = {};
}

bool Pacer::is_held_down(Instant now) const {
  if (now - backed_off_ > kCalm) return false;
  const Duration congested = now - congested_since_;
  return (share_ <= reserved_share() && congested > kBelowReserveFor) ||
         (share_ < kCrawlingShare && congested > kCrawlingFor);
}

void Pacer::insist(Instant now, bool complaints_are_false) {
  insists_until_ = now + kInsistFor;
  if (complaints_are_false) deaf_until_ = insists_until_;
  if (complaints_are_false || insists(now)) share_ = complaints_are_false ? 1 : std::max(share_, reserved_share());
}

}  // namespace relaymesh::protocol
