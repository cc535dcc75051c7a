#include "protocol/blame/lag_gauge.h"

#include <algorithm>
#include <vector>

namespace relaymesh::protocol {
namespace {

constexpr Duration kMemory = 4s;
constexpr Duration kLongest = 1500ms;
constexpr size_t kMostSamples = 64;
/// With fewer links sampled, the rest count as prompt.
constexpr size_t kLeastSamples = 24;
/// Delays under load have a long tail.
constexpr int kTailFactor = 4;
constexpr Duration kTick = 50ms;
constexpr int kFadeTicks = 30;

}  // namespace

LagGauge::LagGauge(Runtime& runtime) : runtime_(runtime), timer_(runtime, [this] { on_tick(); }) {}

void LagGauge::add(LinkEnds link, Duration lag) {
  const Instant now = runtime_.now();
  std::erase_if(links_, [&](const Sample& old) {
    return old.link.from == link.from || old.link.to == link.to || now - old.taken > kMemory;
  });
  if (links_.size() == kMostSamples) links_.pop_front();
  links_.push_back({link, lag, now});
  std::vector<Duration> lags(std::max(links_.size(), kLeastSamples));
  std::ranges::transform(links_, lags.begin(), &Sample::lag);
  const auto typical = lags.begin() + static_cast<ptrdiff_t>(lags.size() * 2 / 3);
  std::nth_element(lags.begin(), typical, lags.end());
  of_most_links_ = *typical;
}

void LagGauge::add_queueing(Duration queued) {
  if (queued <= queued_) return;
  queued_ = queued;
  wake();
}

void LagGauge::wake() {
  awake_until_ = runtime_.now() + kMemory;
  if (timer_.armed()) return;
  tick_due_ = runtime_.now() + kTick;
  timer_.set(tick_due_);
}

void LagGauge::on_tick() {
  const Instant now = runtime_.now();
  for (Duration& late : own_) late -= late / kFadeTicks;
  queued_ -= queued_ / kFadeTicks;
  own_[1] = std::max(own_[1], std::min<Duration>(now - tick_due_, kLongest));
  if (own_[1] > own_[0]) std::swap(own_[0], own_[1]);
  if (now > awake_until_) {
    own_ = {};
    queued_ = {};
    return;
  }
  tick_due_ = now + kTick;
  timer_.set(tick_due_);
}

Duration LagGauge::lag() const {
  const bool is_fresh = !links_.empty() && runtime_.now() - links_.back().taken <= kMemory;
  return std::min(std::max({is_fresh ? kTailFactor * of_most_links_ : Duration{}, own_[1], queued_}), kLongest);
}

}  // namespace relaymesh::protocol
