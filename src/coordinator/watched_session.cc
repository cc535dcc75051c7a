#include "coordinator/watched_session.h"

#include <cmath>
#include <utility>

namespace relaymesh::coordinator {
namespace {

constexpr double kRateMemorySeconds = 4;
constexpr double kPaceMemorySeconds = 10;
constexpr double kLeastBusySeconds = 1;
constexpr Duration kLearningOfAHoldTakes = 20s;
/// A receiver tells of a hold about a second after the first bytes, so one that so many reports lack is over.
constexpr int kReportsToLearnOfAHold = 3;
/// Stands for the sum of a session's channels, which is all that 0.4.0 tells.
constexpr const char* kAllChannels = "*";

double share_kept(double seconds) { return std::exp(-seconds / to_seconds(WatchedSession::kCostMemory)); }

Costs scaled(const Costs& costs, double factor) {
  return {costs.gb * factor, costs.billed * factor, costs.optimum * factor, costs.three_copies * factor,
          costs.saved_gb * factor};
}

}  // namespace

Costs& Costs::operator+=(const Costs& other) {
  gb += other.gb;
  billed += other.billed;
  optimum += other.optimum;
  three_copies += other.three_copies;
  saved_gb += other.saved_gb;
  return *this;
}

WatchedSession::WatchedSession(node::SessionStatus status, Instant now, bool from_its_start, const Prices& prices,
                               const ChannelAges& ages)
    : status_(std::move(status)), heard_(now), last_progress_(now), seen_moving_(!has_backlog()) {
  for (const auto& [name, marks] : ages) channels_[name] = {.age = node::BacklogAge(marks), .held_since = now};
  follow_channels(false);
  if (!from_its_start) return;
  packed_in_flight_ = static_cast<double>(status_.backlog.packed_bytes);
  saved_in_flight_ = static_cast<double>(status_.backlog.saved_bytes);
  const auto delivered = static_cast<double>(status_.delivered_bytes);
  spend(delivered / 1e9, (unpack(delivered) - delivered) / 1e9, status_.dollars, 0, prices);
}

void WatchedSession::follow(node::SessionStatus status, const SessionTotals& earlier, Instant now, bool restarted,
                            bool stores_nothing, const Prices& prices, Duration counted_for) {
  // A total may start again with its session's return to the map, or to a member.
  const auto growth = [](auto before, auto after) {
    return static_cast<double>(after < before ? after : after - before);
  };
  const node::Backlog& was = status_.backlog;
  const node::Backlog& is = status.backlog;
  const double seconds = to_seconds(std::max<Duration>({now - heard_, counted_for, 1ms}));
  const double delivered = growth(earlier.delivered_bytes, status.delivered_bytes);
  const double acknowledged = growth(earlier.acknowledged_bytes, is.acknowledged_bytes);

  if (restarted) {
    ahead_of_receipts_ = packed_in_flight_ = saved_in_flight_ = 0;
    reports_to_learn_ = kReportsToLearnOfAHold;
    for (const node::PendingBatches& pending : status_.pending) {
      if (pending.is_held) channels_[pending.channel].presumed_held_until = now + kLearningOfAHoldTakes;
    }
  }
  if (reports_to_learn_ > 0 && delivered > 0 && !stores_nothing) --reports_to_learn_;
  packed_in_flight_ += growth(earlier.packed_bytes, is.packed_bytes);
  saved_in_flight_ += growth(earlier.saved_bytes, is.saved_bytes);
  const double unpacked = unpack(delivered);
  spend(delivered / 1e9, (unpacked - delivered) / 1e9, growth(earlier.dollars, status.dollars),
        to_seconds(now - heard_), prices);
  const double moved = count_progress(stores_nothing ? 0 : unpacked, acknowledged);
  bytes_per_second_ = std::lerp(moved / seconds, bytes_per_second_, std::exp(-seconds / kRateMemorySeconds));
  // Only between two reports of a backlog was the session surely busy throughout.
  const double pace_kept = is.pending_batches > 0 ? std::exp(-seconds / kPaceMemorySeconds) : 0;
  const bool was_busy = was.pending_batches > 0 && is.pending_batches > 0 && !restarted;
  busy_bytes_ = busy_bytes_ * pace_kept + (was_busy ? moved : 0);
  busy_seconds_ = busy_seconds_ * pace_kept + (was_busy ? seconds : 0);
  if (is.pending_batches == 0) ahead_of_receipts_ = packed_in_flight_ = saved_in_flight_ = 0;

  const bool got_receipts = acknowledged > 0 || is.receipted_seq > was.receipted_seq;
  if (got_receipts || (delivered > 0 && !stores_nothing) || was.pending_batches == 0 || is.pending_batches == 0) {
    last_progress_ = now;
    seen_moving_ = true;
  }
  // A report that names no channels loses their dates.
  const Instant dated_until = status.pending.empty() ? oldest_pending_since_ : heard_;
  status_ = std::move(status);
  heard_ = now;
  follow_channels(stores_nothing);
  if (restarted) doubt_ages(dated_until);
}

void WatchedSession::follow_channels(bool stores_nothing) {
  // After an upgrade only the sum has the dates, until that backlog is gone.
  if (has_backlog() && (status_.pending.empty() || channels_.contains(kAllChannels))) {
    // The new owner may run 0.4.0. A channel's numbers are at most the sum's, so its dates make no batch too old.
    if (!channels_.empty()) channels_.try_emplace(kAllChannels, Channel{.age = channels_.begin()->second.age});
    status_.pending.push_back({kAllChannels,
                               status_.backlog.receipted_seq,
                               status_.backlog.pending_batches,
                               {{.length = status_.oldest_pending}}});
  }
  auto before = std::exchange(channels_, {});
  oldest_pending_since_ = held_since_ = heard_;
  may_be_held_ = false;
  for (const node::PendingBatches& pending : status_.pending) {
    channels_.insert(before.extract(pending.channel));
    Channel& channel = channels_.try_emplace(pending.channel, Channel{.held_since = heard_}).first->second;
    oldest_pending_since_ = std::min(oldest_pending_since_, channel.age.look(pending, heard_));
    const bool got_receipts = std::exchange(channel.receipted_seq, pending.receipted_seq) != pending.receipted_seq;
    if (got_receipts || reports_to_learn_ == 0) channel.presumed_held_until = {};
    if (got_receipts || (!pending.is_held && heard_ >= channel.presumed_held_until)) channel.held_since = heard_;
    if (pending.is_held || stores_nothing) {
      held_since_ = std::min(held_since_, channel.held_since);
    } else if (heard_ < channel.presumed_held_until) {
      may_be_held_ = true;
    }
  }
}

void WatchedSession::doubt_ages(Instant earliest) {
  for (const node::PendingBatches& pending : status_.pending) {
    Channel& channel = channels_.at(pending.channel);
    const bool was_in_doubt = channel.receipted_seq < channel.undated_through;
    channel.undated_after = was_in_doubt ? std::min(channel.undated_after, earliest) : earliest;
    channel.undated_through = pending.receipted_seq + pending.count;
  }
}

bool WatchedSession::may_predate(Instant time) const {
  return std::ranges::any_of(channels_, [&](const auto& entry) {
    const Channel& channel = entry.second;
    return channel.receipted_seq < channel.undated_through && channel.undated_after < time;
  });
}

ChannelAges WatchedSession::ages(Instant last_deadline) const {
  ChannelAges ages;
  for (const auto& [name, channel] : channels_) ages[name] = channel.age.marks_for(last_deadline);
  return ages;
}

double WatchedSession::unpack(double delivered) {
  const double share = delivered < packed_in_flight_ ? delivered / packed_in_flight_ : 1;
  const double saved = share * saved_in_flight_;
  packed_in_flight_ -= share * packed_in_flight_;
  saved_in_flight_ -= saved;
  return delivered + saved;
}

double WatchedSession::count_progress(double delivered, double acknowledged) {
  const double before = ahead_of_receipts_;
  // Compressed batches get receipts for more than was delivered, which is no debt against later ones.
  ahead_of_receipts_ = std::max(before + delivered - acknowledged, 0.0);
  return acknowledged + ahead_of_receipts_ - before;
}

void WatchedSession::spend(double gb, double saved_gb, double dollars, double seconds, const Prices& prices) {
  const double kept = share_kept(seconds);
  costs_ = scaled(costs_, kept);
  costs_.gb += gb;
  costs_.saved_gb += saved_gb;
  costs_.billed += dollars;
  if (prices.optimum) spent_ += {gb, dollars, gb * *prices.optimum};
  const auto settle = [&](double& unpriced_gb, double& sum, const std::optional<double>& price) {
    unpriced_gb = unpriced_gb * kept + gb;
    if (price) sum += std::exchange(unpriced_gb, 0) * *price;
  };
  settle(gb_with_no_optimum_, costs_.optimum, prices.optimum);
  settle(gb_with_no_three_copies_, costs_.three_copies, prices.three_copies);
}

bool WatchedSession::has_a_pace() const { return busy_seconds_ >= kLeastBusySeconds && busy_bytes_ > 0; }

std::optional<double> WatchedSession::seconds_to_drain(double guess_bytes_per_second) const {
  // The guess is of the stream, and the backlog is likely to shrink as its start did.
  const double guess = guess_bytes_per_second * (packed_in_flight_ > 0 ? 1 + saved_in_flight_ / packed_in_flight_ : 1);
  const double pace = has_a_pace() ? busy_bytes_ / busy_seconds_ : guess;
  if (pace <= 0) return std::nullopt;
  return std::max(static_cast<double>(status_.backlog.pending_bytes) - ahead_of_receipts_, 0.0) / pace;
}

Costs WatchedSession::costs(Instant now, const Prices& prices) const {
  Costs costs = costs_;
  costs.optimum += gb_with_no_optimum_ * prices.optimum.value_or(0);
  costs.three_copies += gb_with_no_three_copies_ * prices.three_copies.value_or(0);
  // Until all of it has an optimum, its bill would only skew the ratio.
  if (gb_with_no_optimum_ > 0 && !prices.optimum) return {};
  return scaled(costs, share_kept(to_seconds(now - heard_)));
}

}  // namespace relaymesh::coordinator
