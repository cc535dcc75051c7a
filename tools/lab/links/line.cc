#include "lab/links/line.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace relaymesh::lab {
namespace {

/// A queue holds this much, or the link's latency if that is more.
constexpr double kLeastQueueMs = 25;
constexpr Duration kOvertakenBy = 3ms;
constexpr double kLullMemoryUs = 10e6;
/// One socket's stamps go back by less.
constexpr Duration kStampError = 1ms;

}  // namespace

std::optional<Instant> Line::carry(Instant entered, size_t ip_bytes, Random& random) {
  const auto entered_us = static_cast<double>(entered.time_since_epoch().count());
  const bool is_full = first_free_us(entered_us) - entered_us > 1e3 * std::max(kLeastQueueMs, link_.latency_ms);
  if (is_full || ip_bytes > link_.mtu || link_.capacity_mbps <= 0) return std::nullopt;
  const double left_us = occupy(entered_us, static_cast<double>(ip_bytes) * 8 / link_.capacity_mbps);
  if (is_shared_ && entered + kStampError < std::exchange(last_entered_, entered)) last_arrival_ = {};
  if (link_.loss_percent > 0 && loses(random)) return std::nullopt;

  const double delay_ms = link_.latency_ms + (link_.jitter_ms > 0 ? link_.jitter_ms * random.fraction() : 0);
  last_arrival_ = std::max(last_arrival_, Instant(Duration(static_cast<int64_t>(left_us + 1e3 * delay_ms))));
  const bool overtaken = link_.reorder_percent > 0 && 100 * random.fraction() < link_.reorder_percent;
  return overtaken ? last_arrival_ + kOvertakenBy : last_arrival_;
}

std::deque<Line::Lull>::iterator Line::first_lull_after(double time_us) {
  if (lulls_.empty() || lulls_.back().until_us <= time_us) return lulls_.end();
  return std::ranges::upper_bound(lulls_, time_us, {}, &Lull::until_us);
}

double Line::first_free_us(double entered_us) {
  const auto lull = first_lull_after(entered_us);
  return lull != lulls_.end() ? lull->from_us : free_at_us_;
}

double Line::occupy(double entered_us, double length_us) {
  auto lull = first_lull_after(entered_us);
  if (lull != lulls_.end() && lull->from_us < entered_us)
    lull = std::next(lulls_.insert(lull, {std::exchange(lull->from_us, entered_us), entered_us}));
  for (; lull != lulls_.end(); lull = lulls_.erase(lull)) {
    if (lull->from_us + length_us < lull->until_us) return lull->from_us += length_us;
    length_us -= lull->until_us - lull->from_us;
  }
  if (is_shared_ && entered_us > free_at_us_) lulls_.push_back({free_at_us_, entered_us});
  while (!lulls_.empty() && lulls_.front().until_us < entered_us - kLullMemoryUs) lulls_.pop_front();
  return free_at_us_ = std::max(free_at_us_, entered_us) + length_us;
}

/// Gilbert's model, with bursts that begin just often enough to lose that share.
bool Line::loses(Random& random) {
  const double loss = link_.loss_percent / 100;
  if (loss >= 1) return true;
  if (link_.loss_burst <= 1) {
    // The gaps between independent losses are geometric, so one draw serves a whole gap.
    if (until_loss_ == 0) until_loss_ = 1 + std::floor(std::log1p(-random.fraction()) / std::log1p(-loss));
    return --until_loss_ == 0;
  }
  const double ending = 1 / link_.loss_burst;
  in_burst_ = random.fraction() < (in_burst_ ? 1 - ending : ending * loss / (1 - loss));
  return in_burst_;
}

}  // namespace relaymesh::lab
