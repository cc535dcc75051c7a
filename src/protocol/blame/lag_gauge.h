#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "protocol/blame/health.h"

namespace relaymesh::protocol {

/// How much longer than the map says most links now take to answer. When processors are starved, this gateway's
/// own included, all links lag together and none is to blame. A few slow relays cannot move it.
class LagGauge {
 public:
  void add(LinkEnds link, Duration lag, Instant now) {
    std::erase_if(samples_, [&](const Sample& old) { return old.link == link || now - old.taken > kMemory; });
    if (samples_.size() == kMostSamples) samples_.pop_front();
    samples_.push_back({link, lag, now});
    std::vector<Duration> lags(std::max(samples_.size(), kLeastSamples));
    std::ranges::transform(samples_, lags.begin(), &Sample::lag);
    const auto typical = lags.begin() + static_cast<ptrdiff_t>(lags.size() * 2 / 3);
    std::nth_element(lags.begin(), typical, lags.end());
    typical_ = std::max(*typical, Duration{});
  }

  [[nodiscard]] Duration typical(Instant now) const {
    return samples_.empty() || now - samples_.back().taken > kMemory ? Duration{} : typical_;
  }

 private:
  static constexpr size_t kMostSamples = 48;
  static constexpr size_t kLeastSamples = 18;
  static constexpr Duration kMemory = 10s;

  struct Sample {
    LinkEnds link;
    Duration lag{};
    Instant taken;
  };

  std::deque<Sample> samples_;  ///< The newest of each link.
  Duration typical_{};
};

}  // namespace relaymesh::protocol
