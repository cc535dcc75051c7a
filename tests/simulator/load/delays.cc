#include "simulator/load/delays.h"

namespace relaymesh::simulator {
namespace {

/// There and back. A `503` is due within 3 s of a failure, and finding it takes half of that. So no gateway can tell
/// such a link from one that drops.
constexpr Duration kFarBehind = 1500ms;
/// The time that a session has to accept again.
constexpr Duration kRemembered = 2s;

}  // namespace

void Delays::on_arrival(NodeId from, NodeId to) {
  std::deque<Instant>& sent = on_their_way_[{from, to}];
  if (sent.empty()) return;
  Worst& worst = worst_[{from, to}];
  if (const Duration took = log_.now() - sent.front(); took >= worst.delay || log_.now() > worst.ended + kRemembered)
    worst = {took, log_.now()};
  sent.pop_front();
}

void Delays::on_link_down(NodeId one, NodeId other) {
  on_their_way_.erase({one, other});
  on_their_way_.erase({other, one});
}

Duration Delays::delay(Ends link) const {
  const auto sent = on_their_way_.find(link);
  const auto worst = worst_.find(link);
  return std::max<Duration>(
      sent == on_their_way_.end() || sent->second.empty() ? 0s : log_.now() - sent->second.front(),
      worst == worst_.end() || log_.now() > worst->second.ended + kRemembered ? 0s : worst->second.delay);
}

bool Delays::are_explained_by(const std::set<NodeId>& faulty, size_t more) const {
  for (const auto& [link, sent] : on_their_way_) {
    const auto [from, to] = link;
    if (faulty.contains(from) || faulty.contains(to) || delay({from, to}) + delay({to, from}) < kFarBehind) continue;
    return more > 0 && std::ranges::any_of(std::array{from, to}, [&](NodeId end) {
             std::set<NodeId> with_it = faulty;
             with_it.insert(end);
             return network_.is_relay(end) && are_explained_by(with_it, more - 1);
           });
  }
  return true;
}

}  // namespace relaymesh::simulator
