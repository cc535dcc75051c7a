#include "protocol/sending/pacer.h"

#include <algorithm>
#include <cmath>

namespace relaymesh::protocol {
namespace {

constexpr double kBackOff = 0.65;
constexpr double kRecovery = 1.12;
constexpr double kLeastShare = 1.0 / 64;
constexpr Duration kLeastStep = 50ms;
/// Covers delayed acknowledgements and the receiver's disk.
constexpr Duration kWindowSlack = 200ms;
/// Timers run late, and this much of that is made up.
constexpr Duration kCatchUp = 3ms;
constexpr Duration kCalm = 1s;
constexpr Duration kHeldDownAfter = 1500ms;

}  // namespace

double Pacer::bytes_per_second(double bottleneck_mbps) const {
  return std::max({std::min(reserved_mbps_, bottleneck_mbps), share_ * bottleneck_mbps, 0.01}) * 1e6 / 8;
}

Duration Pacer::step() const { return std::max(round_trip_, kLeastStep); }

void Pacer::on_sent(size_t bytes, double bottleneck_mbps, Instant now) {
  const double steps = std::min(to_seconds(now - adjusted_) / to_seconds(step()), 100.0);
  share_ = std::min(1.0, share_ * std::pow(kRecovery, steps));
  adjusted_ = now;
  next_sending_ = std::max(next_sending_, now - kCatchUp) +
                  from_seconds(static_cast<double>(bytes) / bytes_per_second(bottleneck_mbps));
}

uint64_t Pacer::window_bytes(double bottleneck_mbps, Duration idle_round_trip) const {
  return static_cast<uint64_t>(
      std::min(bytes_per_second(bottleneck_mbps) * to_seconds(idle_round_trip + kWindowSlack), 1e12));
}

void Pacer::on_round_trip(Duration sample) {
  if (round_trip_ == Duration{}) {
    round_trip_ = sample;
    deviation_ = sample / 8;
  }
  deviation_ += (std::chrono::abs(sample - round_trip_) - deviation_) / 4;
  round_trip_ += (sample - round_trip_) / 8;
}

void Pacer::on_congestion(Instant now) {
  if (now - backed_off_ < step()) return;
  if (now - backed_off_ > kCalm) congested_since_ = now;
  share_ = std::max(kLeastShare, share_ * kBackOff);
  adjusted_ = backed_off_ = now;
}

bool Pacer::is_held_down(Instant now) const {
  return share_ < 0.25 && now - backed_off_ <= kCalm && now - congested_since_ > kHeldDownAfter;
}

}  // namespace relaymesh::protocol
