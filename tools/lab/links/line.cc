#include "lab/links/line.h"

#include <algorithm>
#include <cmath>

namespace relaymesh::lab {
namespace {

/// A queue holds this much, or the link's latency if that is more.
constexpr double kLeastQueueMs = 25;
constexpr Duration kOvertakenBy = 3ms;

}  // namespace

std::optional<Instant> Line::carry(Instant entered, size_t ip_bytes, Random& random) {
  const auto entered_us = static_cast<double>(entered.time_since_epoch().count());
  const bool is_full = free_at_us_ - entered_us > 1e3 * std::max(kLeastQueueMs, link_.latency_ms);
  if (is_full || ip_bytes > link_.mtu || link_.capacity_mbps <= 0) return std::nullopt;
  free_at_us_ = std::max(free_at_us_, entered_us) + static_cast<double>(ip_bytes) * 8 / link_.capacity_mbps;
  if (link_.loss_percent > 0 && loses(random)) return std::nullopt;

  const double delay_ms = link_.latency_ms + (link_.jitter_ms > 0 ? link_.jitter_ms * random.fraction() : 0);
  last_arrival_ = std::max(last_arrival_, Instant(Duration(static_cast<int64_t>(free_at_us_ + 1e3 * delay_ms))));
  const bool overtaken = link_.reorder_percent > 0 && 100 * random.fraction() < link_.reorder_percent;
  return overtaken ? last_arrival_ + kOvertakenBy : last_arrival_;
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
