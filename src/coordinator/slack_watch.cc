#include "coordinator/slack_watch.h"

namespace relaymesh::coordinator {
namespace {

constexpr int kRestsForEachTurn = 4;

}  // namespace

planner::Trouble trouble_in(const network::Map& map, const MeshHealth& health) {
  const network::Network& network = map.network;
  planner::Trouble trouble;
  const auto is_out = [&](NodeId id) { return health.has_failed(id) || health.state(id) == NodeState::kUnknown; };
  for (size_t place = 0; place < network.nodes().size(); ++place) {
    const auto id = static_cast<NodeId>(place);
    if (network.is_relay(id) && is_out(id)) trouble.shared.closed_relays.insert(id);
    if (health.suspects.contains(id) && health.state(id) < NodeState::kStarting) trouble.suspects.insert(id);
  }
  for (const auto& [relay, accused] : health.unconfirmed) {
    if (!is_out(relay)) trouble.by_sender[*accused.banks.begin()].closed_relays.insert(relay);
  }
  for (const auto& [ends, link] : health.failing_links) {
    if (is_out(ends.first) || is_out(ends.second)) continue;
    std::set<LinkId> ways{*network.find_link(ends.first, ends.second)};
    const auto back = network.find_link(ends.second, ends.first);
    if (back && link.faults.contains(protocol::LinkFault::kDown)) ways.insert(*back);
    const bool is_shared = link.reporters.contains(ends.first) || link.reporters.contains(ends.second);
    for (const NodeId reporter : link.reporters)
      (is_shared ? trouble.shared : trouble.by_sender[reporter]).closed_links.insert(ways.begin(), ways.end());
  }
  return trouble;
}

void SlackWatch::follow(const network::MapPtr& map, const MeshHealth& health) {
  if (runtime_.now() < busy_until_) return;
  if (!count_ || count_->map != map) {
    count_ = std::make_shared<Count>();
    count_->map = map;
    slack_.reset();
  }
  planner::Trouble trouble = trouble_in(*map, health);
  if (slack_ && trouble == count_->trouble) return;
  count_->trouble = std::move(trouble);
  busy_until_ = Instant::max();
  runtime_.offload(
      Work::kBackground,
      [count = count_, stop = stop_.get_token()] {
        if (!count->finder) count->finder.emplace(count->map->network, planner::conditions_of(*count->map));
        count->found = count->finder->find(count->trouble, stop);
      },
      lifetime_.guard([this, began = runtime_.now()] {
        slack_ = std::move(count_->found);
        busy_until_ = runtime_.now() + kRestsForEachTurn * (runtime_.now() - began);
      }));
}

}  // namespace relaymesh::coordinator
