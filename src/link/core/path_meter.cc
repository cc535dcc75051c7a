#include "link/core/path_meter.h"

#include <utility>

namespace relaymesh::io {
namespace {

constexpr Duration kShortestCount = 10ms;
/// A count that has taken so long need not be full.
constexpr Duration kLongCount = 100ms;

}  // namespace

void PathMeter::on_holes(uint64_t asked_bytes, bool any_is_new) {
  asked_bytes_ = std::max(asked_bytes_, asked_bytes);
  count_.has_new_hole = count_.has_new_hole || any_is_new;
}

void PathMeter::follow_delay(const Sample& sample) {
  // The wait was timed by another clock. One round trip that seemed too short would make a queue of all that follow.
  const Duration at_most = sample.round_trip + sample.held / 4;
  least_round_trip_ = std::min(least_round_trip_, at_most);
  const Duration both_ways = std::max(sample.round_trip - least_round_trip_, Duration::zero());
  if (!sample.arrived) {
    delay_ = both_ways - std::min(delay_back_, both_ways);
    return;
  }
  // The round trip bounds the delay one way, so the drift of the two clocks cannot add up.
  const Duration one_way = *sample.arrived - sample.sent.time_since_epoch();
  least_one_way_ =
      std::clamp(least_one_way_.value_or(one_way - both_ways), one_way - (at_most - least_round_trip_), one_way);
  delay_ = std::min(one_way - *least_one_way_, both_ways);
  delay_back_ = both_ways - delay_;
}

std::optional<Count> PathMeter::add(const Sample& sample, size_t datagram_bytes) {
  if (first_ && sample.sent_bytes <= first_->sent_bytes) return std::nullopt;
  follow_delay(sample);
  count_.round_trip = std::min(count_.round_trip, std::max(sample.round_trip, least_round_trip_));
  count_.least_delay = std::min(count_.least_delay, delay_);
  count_.most_delay = std::max(count_.most_delay, delay_);
  std::optional<Count> done;
  if (first_) {
    count_.began = first_->sent;
    count_.sent_over = sample.sent - first_->sent;
    count_.arrived_over = count_.sent_over + delay_ - first_delay_;
    count_.datagram_bytes = datagram_bytes;
    count_.sent_bytes = static_cast<double>(sample.sent_bytes - first_->sent_bytes);
    if (count_.arrived_over < (count_.is_full() ? kShortestCount : kLongCount)) return std::nullopt;
    // What is missing, and has not been asked for, may have been overtaken.
    const auto asked = std::min(static_cast<double>(asked_bytes_), count_.sent_bytes);
    const double received = static_cast<double>(sample.received_bytes) - static_cast<double>(first_->received_bytes);
    count_.lost_bytes = std::clamp(count_.sent_bytes - received, -asked, asked);
    done = count_;
  }
  first_ = sample;
  first_delay_ = delay_;
  asked_bytes_ = 0;
  count_ = {};
  return done;
}

}  // namespace relaymesh::io
