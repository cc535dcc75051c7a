#include "protocol/blame/lag_gauge.h"

#include <algorithm>
#include <set>

namespace relaymesh::protocol {
namespace {

constexpr Duration kNoticeable = 15ms;
constexpr Duration kMemory = 5s;
constexpr Duration kLongest = 1500ms;
constexpr size_t kMostSamples = 64;

}  // namespace

void LagGauge::add(const network::Network& network, LinkEnds link, Duration lag, Instant now, size_t witnesses) {
  if (lag < kNoticeable) return;
  std::erase_if(worst_,
                [&](const Sample& old) { return now - old.taken > kMemory || (old.link == link && old.lag <= lag); });
  if (std::ranges::count(worst_, link, &Sample::link) > 0) return;
  worst_.insert(std::ranges::upper_bound(worst_, lag, std::greater(), &Sample::lag), {link, lag, now});
  if (worst_.size() > kMostSamples) worst_.pop_back();

  std::set<NodeId> relays;
  for (const Sample& sample : worst_) {
    if (relays.contains(sample.link.from) || relays.contains(sample.link.to)) continue;
    for (NodeId end : {sample.link.from, sample.link.to}) {
      if (network.is_relay(end)) relays.insert(end);
    }
    if (--witnesses > 0) continue;
    general_ = std::min(sample.lag, kLongest);
    valid_until_ = now + kMemory;
    return;
  }
}

}  // namespace relaymesh::protocol
