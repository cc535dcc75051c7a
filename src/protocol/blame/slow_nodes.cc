#include "protocol/blame/slow_nodes.h"

#include <algorithm>

namespace relaymesh::protocol {
namespace {

constexpr Duration kSlow = 150ms;
constexpr Duration kLongestGap = 3s;
/// What a session allows for at most. A relay that comes back from a pause answers later still, just once.
constexpr Duration kLongestLag = 1500ms;
/// Longer than a late answer is waited for, since a node that falls further behind is not heard at all.
constexpr Duration kMemory = 10s;
constexpr Duration kRationedFor = 60s;

}  // namespace

void SlowNodes::on_answer(const network::Network& network, LinkEnds link, Duration lag, Instant now) {
  // Never a bank, or one of its relays could hold up the tests of all the others.
  const NodeId relay = network.is_relay(link.to) ? link.to : link.from;
  if (lag < kSlow && !nodes_.contains(relay)) return;
  Slowness& slowness = nodes_[relay];
  // A starved node reads its links in turn, so a quiet one can be prompt while a busy one is seconds behind.
  slowness.lag = std::min(std::max(was_slow_since(relay, now) ? slowness.lag / 4 : Duration{}, lag), kLongestGap);
  slowness.heard = now;
  std::erase_if(late_, [&](const LateAnswer& old) {
    return old.link == link || old.until < now || (old.link.to == relay && slowness.lag < kSlow);
  });
  if (lag < kSlow) return;
  slowness.slow = now;
  const LateAnswer answer{link, std::min(lag, kLongestLag), now + 3 * std::min(lag, kLongestLag)};
  late_.insert(std::ranges::lower_bound(late_, answer.lag, std::greater(), &LateAnswer::lag), answer);
}

bool SlowNodes::was_slow_since(NodeId node, Instant since) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && found->second.slow + kMemory > since;
}

bool SlowNodes::admit_test(std::span<const NodeId> route, Instant now) {
  const auto must_wait = [&](NodeId node) {
    const auto found = nodes_.find(node);
    if (found == nodes_.end()) return false;
    const auto& [lag, slow, heard, tested] = found->second;
    // One that has not answered since may be further behind still.
    return lag >= kSlow && now < slow + kRationedFor && now - tested < std::clamp(tested - heard, lag, kLongestGap);
  };
  if (std::ranges::any_of(route, must_wait)) return false;
  for (NodeId node : route) {
    if (const auto found = nodes_.find(node); found != nodes_.end()) found->second.tested = now;
  }
  return true;
}

Duration SlowNodes::lag_at(const network::Network& network, std::span<const NodeId> nodes, uint32_t z,
                           Instant now) const {
  // Either end of a link can make it late, so only links that share no relay need a culprit each.
  std::vector<NodeId> blamed;
  for (const auto& [link, lag, until] : late_) {
    const std::array ends{link.from, link.to};
    const auto has_an_end = [&](std::span<const NodeId> some) {
      return std::ranges::find_first_of(some, ends) != some.end();
    };
    if (until < now || !has_an_end(nodes) || has_an_end(blamed)) continue;
    if (z-- == 0) return lag;
    std::ranges::copy_if(ends, std::back_inserter(blamed), [&](NodeId end) { return network.is_relay(end); });
  }
  return {};
}

}  // namespace relaymesh::protocol
