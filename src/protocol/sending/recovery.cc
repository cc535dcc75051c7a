#include "protocol/sending/recovery.h"

#include <cmath>

#include "protocol/back_off.h"

namespace relaymesh::protocol {
namespace {

/// A receiver holds its acknowledgement for most of this.
constexpr Duration kSlack = 100ms;
constexpr Duration kLongest = 10s;
/// Unless the mesh lags, greater lateness came from an outage, and says little of the next answer.
constexpr Duration kMostUsual = 1s;
/// A lag adds up along a route and back.
constexpr int kHops = 8;
/// Lateness halves in this time and its own length.
constexpr Duration kHalfLife = 500ms;

}  // namespace

void Recovery::on_arrival(Duration round_trip, Duration late_by, Instant now) {
  round_trip_ = round_trip_ == Duration{} ? round_trip : round_trip_ + (round_trip - round_trip_) / 8;
  lateness_ = std::clamp(late_by, lateness(now), kLongest);
  sampled_ = now;
  timeouts_ = 0;
}

Duration Recovery::lateness(Instant when) const {
  const double halvings = to_seconds(std::max(when, sampled_) - sampled_) / to_seconds(kHalfLife + lateness_);
  return std::min(lateness_, from_seconds(to_seconds(lateness_) * std::exp2(-halvings)));
}

Instant Recovery::due(const Flight& flight, Sign sign, Duration lag) const {
  // What has overtaken it is a fresher measure than the mesh's lag.
  const Duration late =
      std::max(2 * std::min(lateness(flight.sent), kMostUsual + kHops * lag), (sign == Sign::kOvertaken ? 1 : 2) * lag);
  const Duration wait = sign >= Sign::kExplained
                            ? doubled(kSlack / 2, flight.sendings - 1, kLongest)
                            : doubled(kSlack, timeouts_, kLongest) + (sign == Sign::kPartial ? 0ms : 2 * kSlack);
  const Instant due = flight.expected + std::min(std::max(late + kSlack / 2, late / 2 + wait), kLongest);
  // While earlier flights keep arriving, it waits in a queue that moves, however long that is.
  return flight.is_passed_over ? due : std::max(due, flight.moved_up + std::min(late, kLongest) / 2);
}

}  // namespace relaymesh::protocol
