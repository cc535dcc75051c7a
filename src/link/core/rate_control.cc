#include "link/core/rate_control.h"

#include <cmath>
#include <utility>

namespace relaymesh::io {
namespace {

// RFC 9438's constants, for segments of this size.
constexpr double kSegmentBytes = 1500;
constexpr double kBeta = 0.7;
constexpr double kCubic = 0.4 * kSegmentBytes;
constexpr double kRenoGrowth = 3 * (1 - kBeta) / (1 + kBeta) * kSegmentBytes;

constexpr double kLeastRate = 4e3;
/// In an outage a link sends enough to see the end of it in a tenth of a second, for as long as it can repair that.
constexpr double kOutageRate = 400e3;
/// Added to each round trip, or on a short path the pacer's own bursts would swing the rate.
constexpr Duration kLeastSlack = 5ms;
/// A window of a few segments would outgrow the path within one count. So a slow link adds more, up to this in all.
constexpr Duration kLongestSlackRoundTrip = 200ms;
/// A change of rate takes a round trip and this long to show in a count.
constexpr Duration kCountLag = 15ms;

/// A step in the delay stretches one count, and a queue that fills stretches each by this share.
constexpr double kSwelling = 0.2;
constexpr int kCountsToCut = 3;
/// Loss is high when it has passed this share, over the path's own, by so many datagrams.
constexpr double kToleratedLoss = 0.03;
constexpr double kExcessDatagrams = 8;
/// Repairs could not keep up with more.
constexpr double kMostOwnLoss = 0.25;
/// Windows this many times apart would not meet the same loss or delay, if they caused it.
constexpr double kFarApart = 2.5;

/// With no queue, growth doubles in each round, until after so many the window itself does.
constexpr double kRoundsToSlowStart = 14;
/// A limit under this share of the rented rate, which only delay has shown, may have been a host's pause. Such a host
/// delays some datagram of nearly every count. So growth then heeds only a queue that lasts, and doubles sooner.
constexpr double kDoubtfulShare = 1.0 / 8;
constexpr Duration kLastingQueue = 30ms;
constexpr double kDoubtfulRoundsToSlowStart = 6;
/// After so long with no cut it is back at the rented rate, busy or not.
constexpr Duration kOutageMemory = 5s;
constexpr Duration kLimitMemory = 10min;

/// A path that is far narrower than the rate drops the pings that would count its loss.
constexpr Duration kLongestCountGap = 1s;
/// So it finds any such path before the neighbour seems to take nothing.
constexpr double kBlindCut = 8;

/// With its savings spent, a link must earn more repairs than it sends.
double most_own_loss(bool can_repair) { return can_repair ? kMostOwnLoss : kMostOwnLoss / 2; }

}  // namespace

void RateControl::Run::add(const Count& count) {
  sent_bytes += count.sent_bytes;
  lost_bytes += count.lost_bytes;
  sent_over += count.sent_over;
  arrived_over += count.arrived_over;
}

double RateControl::rate() const { return phase_ == Phase::kRented ? most_ : std::min(most_, window_ / window_at(1)); }

void RateControl::on_count(const Count& count, bool can_repair, Instant now) {
  counted_ = now;
  round_trip_ = std::clamp<Duration>(count.round_trip, 0s, 2s);
  if (now - cut_at_ > (phase_ == Phase::kCubic ? kLimitMemory : kOutageMemory)) phase_ = Phase::kRented;
  own_loss_ = std::min(own_loss_, most_own_loss(can_repair));
  if (count.began <= cut_at_) return;

  learn_own_delay(count);
  const bool queued = count.most_delay > own_delay_ + kQueue;
  full_delay_ = std::max(full_delay_, count.least_delay);
  if (count.least_delay <= own_delay_ + kQueue) queue_emptied_ = now;
  // A full queue delays every datagram of a count, and jitter only some.
  const bool queue_stands = queued && count.least_delay > count.most_delay * 3 / 4;
  // Where the path's own loss is high, most counts have a hole at any rate.
  const bool overflows = queue_stands && count.has_new_hole && own_loss_ <= kToleratedLoss &&
                         count.most_delay > full_delay_ - (full_delay_ - own_delay_) / 4;
  // The path has carried this rate, so what it lost before was lost in a burst.
  if (count.is_full() && !queued && count.lost_bytes <= 0) excess_loss_bytes_ = 0;
  if (queue_swells(count)) {
    cut_for_swelling(now);
  } else if (loss_is_high(count) && (queued || lossy_.sent_over > round_trip_ / 4)) {
    full_delay_ = count.most_delay;
    // A queue that was empty within the count is a pause of the path, or a burst, and may be no limit.
    cut_for_high_loss(count.least_delay > own_delay_ + kQueue, can_repair, now);
  } else if (phase_ != Phase::kRented && overflows) {
    // Fast convergence: a window that has not regained its top makes room for a newcomer.
    const double limit = rate() < limit_ ? rate() * (1 + kBeta) / 2 : rate();
    // The run of lossy counts goes on, or these cuts would hide that the loss stays the same.
    set_limit(limit, kBeta * rate(), true, now);
  } else if (phase_ != Phase::kRented && excess_loss(count) <= 0) {
    grow(count, queued && (!doubts_limit_ || now - queue_emptied_ > kLastingQueue));
  }
}

void RateControl::on_dear_repairs(Instant now) {
  if (now > std::max(counted_, cut_at_) + kLongestCountGap + 4 * round_trip_)
    cut(rate() / kBlindCut, rate() / kBlindCut, true, now);
}

bool RateControl::queue_swells(const Count& count) {
  // A burst leaves faster than the rate, and the path need not keep up with that.
  const double paced_seconds = std::max(to_seconds(count.sent_over), count.sent_bytes / most_);
  if (!count.is_full() || paced_seconds > (1 - kSwelling) * to_seconds(count.arrived_over)) {
    swelling_ = {};
    return false;
  }
  // A window follows a queue that stands already, and other flows' bursts swell that too.
  const Duration delay_before = count.most_delay - (count.arrived_over - count.sent_over);
  if (phase_ == Phase::kCubic && swelling_.counts == 0 && delay_before > own_delay_ + kQueue) return false;
  swelling_.add(count);
  return ++swelling_.counts >= kCountsToCut;
}

double RateControl::excess_loss(const Count& count) const {
  return count.lost_bytes - (1.5 * own_loss_ + kToleratedLoss) * count.sent_bytes;
}

// Page's cumulative sum. One burst of loss does not last for several counts.
bool RateControl::loss_is_high(const Count& count) {
  const double excess = excess_loss(count);
  // The path's own loss is forgotten over some thousands of datagrams that show less.
  const double memory_bytes = 2000 * static_cast<double>(count.datagram_bytes) + count.sent_bytes;
  if (own_loss_ > 0 && excess < 0)
    own_loss_ = std::max(0.0, own_loss_ + (count.lost_bytes - own_loss_ * count.sent_bytes) / memory_bytes);
  const double enough = kExcessDatagrams * static_cast<double>(count.datagram_bytes);
  excess_loss_bytes_ = std::clamp(excess_loss_bytes_ + excess, 0.0, enough);
  if (excess_loss_bytes_ == 0) {
    lossy_ = {};
    return false;
  }
  lossy_.add(count);
  return excess > 0 && ++lossy_.counts >= kCountsToCut && excess_loss_bytes_ == enough;
}

void RateControl::learn_own_delay(const Count& count) {
  own_delay_ = std::min(own_delay_, count.most_delay);
  if (phase_ == Phase::kRented || std::chrono::abs(count.most_delay - delay_seen_.measure) > kQueue) {
    delay_seen_ = {rate(), count.most_delay};
  } else if (rate() > kFarApart * delay_seen_.rate || delay_seen_.rate > kFarApart * rate()) {
    own_delay_ = std::max(delay_seen_.measure, count.most_delay);
    if (delay_seen_.rate > rate()) start_curve(delay_seen_.rate, delay_seen_.rate);
    delay_seen_.rate = rate();
  }
}

double RateControl::carried_rate(const Run& run) const {
  const double sent = run.sent_bytes / to_seconds(run.sent_over + 1us);
  const double delivered = run.sent_bytes * (1 - run.loss()) / to_seconds(run.arrived_over);
  // A link that sends in bursts has a mean rate far under the one that the path refused.
  const double offered = std::clamp(2 * sent, rate() / 4, rate());
  return std::min(rate(), delivered * std::max(1.0, offered / sent));
}

void RateControl::cut_for_swelling(Instant now) {
  // The window leaves out what the queue has gained, so that drains.
  const double gained = to_seconds(std::min(swelling_.arrived_over - swelling_.sent_over, round_trip_));
  const double carried = carried_rate(swelling_);
  const double limit = carried * (1 - gained / to_seconds(round_trip_ + std::max(slack_, kLeastSlack)));
  cut(limit, limit, true, now);
  doubts_limit_ = carried < kDoubtfulShare * most_;
  delay_seen_.rate = rate();
}

void RateControl::cut_for_high_loss(bool queued, bool can_repair, Instant now) {
  const double loss = lossy_.loss();
  const double carried = carried_rate(lossy_);
  const double outage_rate = std::min({kOutageRate, most_ / 10, rate()});
  if (rate() > loss_seen_.rate || loss < loss_seen_.measure / 2) loss_seen_ = {rate(), loss};
  if (loss < most_own_loss(can_repair) && loss_seen_.rate > kFarApart * rate()) {
    own_loss_ = std::min(loss, loss_seen_.measure);
    cut(loss_seen_.rate, loss_seen_.rate, queued, now);
    loss_seen_ = {};
  } else if (can_repair && loss >= kMostOwnLoss && !queued && kBeta * carried < outage_rate) {
    cut(outage_rate, outage_rate, false, now);
    if (carried < kBeta * outage_rate) phase_ = Phase::kSlowStart;
  } else {
    cut(carried, kBeta * carried, queued, now);
  }
  delay_seen_.rate = rate();
}

void RateControl::cut(double limit, double to, bool queued, Instant now) {
  set_limit(limit, to, queued, now);
  excess_loss_bytes_ = 0;
  lossy_ = {};
}

void RateControl::set_limit(double limit, double to, bool queued, Instant now) {
  const bool is_new_limit =
      phase_ == Phase::kRented || limit < limit_ / 2 || (phase_ == Phase::kSlowStart && rate() <= limit_);
  phase_ = is_new_limit && (!queued || limit < kLeastRate) ? Phase::kSlowStart : Phase::kCubic;
  start_curve(std::max(limit, kLeastRate), std::max(to, kLeastRate));
  limit_ = limit;
  doubts_limit_ = false;
  cut_at_ = now;
  cut_for_queue_ = queued;
  rounds_without_queue_ = 0;
  swelling_ = {};
}

void RateControl::start_curve(double limit, double rate) {
  const Duration count_takes = from_seconds(Count::kFullDatagrams * kSegmentBytes / rate);
  slack_ = std::max(kLeastSlack, std::min(count_takes, kLongestSlackRoundTrip) - round_trip_);
  top_ = window_at(limit);
  reno_window_ = window_ = window_at(rate);
  seconds_to_top_ = std::cbrt((top_ - window_) / kCubic);
}

void RateControl::grow(const Count& count, bool queued) {
  const double busy_seconds = std::min(count.paced_bytes / rate(), to_seconds(count.arrived_over));
  const double rounds =
      std::min(busy_seconds / to_seconds(round_trip_ + kCountLag), phase_ == Phase::kSlowStart ? 2.0 : 1.0);
  // Up to the rate of the cut, the room that it finds may be what a neighbouring flow has just given up.
  rounds_without_queue_ = queued || (rate() < limit_ && !doubts_limit_) ? 0 : rounds_without_queue_ + rounds;
  if (!queued) {
    const double rounds_to_wait = doubts_limit_ ? kDoubtfulRoundsToSlowStart : kRoundsToSlowStart;
    const double rounds_left = phase_ == Phase::kSlowStart ? 0 : rounds_to_wait - rounds_without_queue_;
    const double more = window_ * (std::pow(1 + std::exp2(-std::max(rounds_left, 0.0)), rounds) - 1);
    top_ += more;
    reno_window_ += more;
  }
  seconds_to_top_ -= busy_seconds;
  // With no queue only high loss shows the limit, which is too dear to meet as often as Reno does.
  if (cut_for_queue_) reno_window_ += kRenoGrowth * busy_seconds / window_at(1);
  window_ = std::min(std::max(top_ - kCubic * std::pow(seconds_to_top_, 3), reno_window_), window_at(most_));
  if (!queued && window_ >= window_at(most_)) phase_ = Phase::kRented;
}

}  // namespace relaymesh::io
