#include "io/links/core/rate_control.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace relaymesh::io {
namespace {

constexpr double kLeastRate = 32e3;
/// Above what jitter and the pacer's own bursts add.
constexpr Duration kStandingQueue = 7ms;
constexpr Duration kJitter = 4ms;
constexpr Duration kDelayPeriod = 10s;
/// A delivered rate is measured over at least so much.
constexpr Duration kLeastSpan = 10ms;
constexpr uint64_t kLeastSpanBytes = 30'000;
/// A little under what is delivered, so that the queue drains.
constexpr double kDrain = 0.95;
constexpr double kGrowth = 0.05;
/// So many steps with no strain show that the limit has gone, and later ones are larger.
constexpr int kCarefulGrowths = 4;
constexpr Duration kLeastRound = 20ms;
constexpr Duration kLongestRound = 500ms;

/// Loss is judged as soon as chance cannot explain it, and at the latest over so many datagrams.
constexpr double kFullCount = 400;
/// Fewer in a row may be bursts of loss, or a receiver that paused. Heavy loss is too dear to watch for so long.
constexpr int kHighCountsToCut = 4;
constexpr int kHeavyCountsToCut = 2;
constexpr double kHeavyLoss = 0.5;
constexpr double kToleratedLoss = 0.03;
/// More than this is never taken for the path's own, since repairs could not keep up with it.
constexpr double kMostBackgroundLoss = 0.25;
/// A cut leaves enough for a count in a tenth of a second, or else a tenth of the rate.
constexpr double kProbingRate = 360e3;
constexpr double kDeepestSlowCut = 0.1;
constexpr Duration kLimitMemory = 30s;
constexpr double kQuickGrowth = 4;

double least_probe(double rate_before) { return std::clamp(rate_before * kDeepestSlowCut, kLeastRate, kProbingRate); }

}  // namespace

void RateControl::on_count(const Count& count, Duration round_trip, size_t datagram_bytes, Instant now) {
  if (follow_loss(count, datagram_bytes, now) || queue_began_) {
    limited_bytes_ = 0;
    growths_ = 0;
  } else {
    grow(round_trip, now);
  }
}

void RateControl::on_silence() {
  count_began_.reset();
  high_counts_ = 0;
}

void RateControl::on_loss_explained(Instant now) {
  on_silence();
  limit_met_.reset();
  limit_met_twice_ = false;
  // A path that is out gets its rate back with the first clean count.
  if (!cut_by_loss_ || (cut_ && cut_->cured_nothing)) return;
  cut_.reset();
  set(most_, now);
}

void RateControl::tolerate_no_loss() {
  background_loss_ = 0;
  tolerates_loss_ = false;
}

Duration RateControl::without_queues(Duration round_trip) const {
  // A neighbour can claim to have held its answer for longer than the round trip took.
  return 2 * std::max(std::min({round_trip / 2, least_.round_trip, earlier_least_.round_trip}), Duration::zero());
}

Duration RateControl::queue_of(const Sample& sample) {
  if (sample.sent - period_began_ > kDelayPeriod) {
    const bool was_idle = sample.sent - period_began_ > 2 * kDelayPeriod;
    earlier_least_ = was_idle ? Least{} : least_;
    least_ = {};
    period_began_ = sample.sent;
  }
  const Duration one_way = sample.arrived - sample.sent.time_since_epoch();
  // The wait was timed by another clock. One round trip that seemed too short would make a queue of all that follow.
  const Duration doubt = sample.held / 4;
  least_ = {std::min(least_.one_way, one_way), std::min(least_.round_trip, sample.round_trip + doubt)};
  // The first alone would count the drift of two clocks, and the second a queue on the way back.
  return std::min(one_way - std::min(least_.one_way, earlier_least_.one_way),
                  sample.round_trip - doubt - std::min(least_.round_trip, earlier_least_.round_trip));
}

void RateControl::on_sample(const Sample& sample, Instant now) {
  const Duration queue = queue_of(sample);
  // Only a bottleneck that never ran dry delivers at its own rate.
  const bool ran_dry = sample.sent - std::exchange(last_sent_, sample.sent) > last_queue_ - kJitter;
  last_queue_ = queue;
  if (queue <= kStandingQueue) {
    queue_began_.reset();
    return;
  }
  if (!queue_began_ || ran_dry) queue_began_ = sample;
  const Duration span = sample.arrived - queue_began_->arrived;
  const uint64_t bytes = sample.received_bytes - queue_began_->received_bytes;
  const bool is_slow_link = span > 10 * kLeastSpan && bytes > 0;
  if (span < kLeastSpan || (bytes < kLeastSpanBytes && !is_slow_link)) return;

  // One slow measure may be a pause on the way, so it takes two in a row.
  const double delivered = static_cast<double>(bytes) / to_seconds(span);
  if (now - last_delivered_at_ < 10 * kLeastSpan + span) {
    set(kDrain * std::max(delivered, last_delivered_), now);
    on_silence();
    cut_by_loss_ = false;
    cut_.reset();
  }
  last_delivered_ = delivered;
  last_delivered_at_ = now;
  queue_began_ = sample;
}

bool RateControl::follow_loss(const Count& count, size_t datagram_bytes, Instant now) {
  const bool sent_before_cut = cut_ && count.sent <= cut_->time;
  if (!count_began_ || (cut_ && !sent_before_cut && count_began_->sent <= cut_->time)) count_began_ = count;
  const double sent = static_cast<double>(count.sent_bytes) - static_cast<double>(count_began_->sent_bytes);
  if (sent >= static_cast<double>(least_count_bytes(datagram_bytes))) {
    const double datagrams = sent / static_cast<double>(datagram_bytes);
    const double received =
        static_cast<double>(count.received_bytes) - static_cast<double>(count_began_->received_bytes);
    const Loss loss{1 - received / sent, datagrams, sent / to_seconds(count.sent - count_began_->sent + 1us)};
    if (cut_ ? judge_cut(loss, sent_before_cut, now) : judge_loss(loss, now)) count_began_ = count;
  }
  // At such a rate the count that would clear it takes many seconds.
  return (high_counts_ > 0 && !crawls()) || cut_;
}

bool RateControl::crawls() const { return !cut_by_loss_ && rate_ < std::min(kProbingRate, most_ * kDeepestSlowCut); }

bool RateControl::is_high(const Loss& loss) const {
  const double usual = background_loss_ + kToleratedLoss;
  return loss.share > usual + 3 * std::sqrt(usual / loss.datagrams);
}

bool RateControl::judge_loss(const Loss& loss, Instant now) {
  if (!is_high(loss)) {
    // A short count cannot rule out light loss, but it does heavy.
    if (last_high_loss_ > kHeavyLoss || loss.datagrams >= kFullCount) high_counts_ = 0;
    if (loss.datagrams < kFullCount) return false;
    background_loss_ += (std::clamp(loss.share, 0.0, background_loss_) - background_loss_) / 16;
    return true;
  }
  const double lesser = std::min(loss.share, std::exchange(last_high_loss_, loss.share));
  if (++high_counts_ >= (lesser > kHeavyLoss ? kHeavyCountsToCut : kHighCountsToCut)) cut(lesser, rate_, now);
  return true;
}

void RateControl::cut(double loss, double rate_before, Instant now) {
  cut_ = Cut{now, loss, rate_before};
  set(std::max(rate_ * kDrain * (1 - loss), least_probe(rate_before)), now);
  cut_by_loss_ = tolerates_loss_ = true;
  high_counts_ = 0;
}

bool RateControl::judge_cut(const Loss& loss, bool sent_before_it, Instant now) {
  const Cut cut = cut_.value_or(Cut{});
  if (sent_before_it) {
    if (loss.datagrams < kFullCount) return false;
    // It ended by itself, before the cut could have had any effect.
    if (loss.share < kToleratedLoss && loss.sent_per_second > cut.rate_before / 2) undo_cut(now);
    return true;
  }
  const bool is_heavy = loss.share > kMostBackgroundLoss && is_high(loss);
  const bool was_heavy = cut.loss > kHeavyLoss;
  if (cut.cured_nothing) {
    if (!is_heavy) undo_cut(now);
  } else if (is_heavy && rate_ <= least_probe(cut.rate_before)) {
    cut_ = Cut{cut.time, cut.loss, cut.rate_before, true};
  } else if (is_heavy) {
    this->cut(loss.share, cut.rate_before, now);
  } else if (!was_heavy && loss.datagrams < kFullCount) {
    return false;
  } else if (!was_heavy && tolerates_loss_ && loss.share > kToleratedLoss + cut.loss / 4) {
    background_loss_ = loss.share;
    undo_cut(now);
  } else {
    limit_met_twice_ = limit_met_ && now - *limit_met_ < kLimitMemory;
    limit_met_ = now;
    cut_.reset();
  }
  return true;
}

void RateControl::undo_cut(Instant now) { set(std::exchange(cut_, std::nullopt).value_or(Cut{}).rate_before, now); }

void RateControl::grow(Duration round_trip, Instant now) {
  const Duration round = std::max(round_trip, kLeastRound);
  if (rate_ >= most_ || now - changed_ < round || limited_bytes_ < rate_ * to_seconds(round)) return;
  if (cut_by_loss_ && !limit_met_twice_) {
    // The second round is for the loss to show.
    if (now - changed_ >= round + round_trip) set(rate_ * kQuickGrowth, now);
    return;
  }
  // Past a policer's rate, only a full count shows the loss.
  const double counted_bytes = std::min(2 * kFullCount * 1500, rate_ * to_seconds(kLongestRound));
  if (cut_by_loss_ && growths_ < kCarefulGrowths && limited_bytes_ < counted_bytes) return;
  const int steps = std::clamp(++growths_ - kCarefulGrowths + 1, 1, 5);
  set(rate_ * (steps > 1 && crawls() ? 2 : 1 + kGrowth * steps), now);
}

void RateControl::set(double rate, Instant now) {
  rate_ = std::min(std::max(rate, kLeastRate), most_);
  changed_ = now;
  limited_bytes_ = 0;
}

}  // namespace relaymesh::io
