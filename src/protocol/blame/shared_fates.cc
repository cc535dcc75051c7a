#include "protocol/blame/shared_fates.h"

#include <algorithm>

namespace relaymesh::protocol {

void SharedFates::on_new_map(const network::Network& network) {
  groups_.clear();
  groups_of_.assign(network.nodes().size(), {});
  for (const auto name : {&network::Node::carrier, &network::Node::region}) {
    std::map<std::string_view, size_t> numbers;
    for (size_t place = 0; place < network.nodes().size(); ++place) {
      const network::Node& node = network.nodes()[place];
      if (node.kind != network::NodeKind::kRelay || (node.*name).empty()) continue;
      const auto [group, is_new] = numbers.try_emplace(node.*name, groups_.size());
      if (is_new) groups_.emplace_back();
      groups_[group->second].push_back(static_cast<NodeId>(place));
      groups_of_[place].push_back(group->second);
    }
  }
}

std::vector<SharedFates::Guess> SharedFates::guesses(const LinkRecords& records,
                                                     const std::map<NodeId, Instant>& crossed, Instant now) const {
  std::vector<std::pair<LinkEnds, Instant>> failures;
  for (const auto& [link, record] : records) {
    // A silence alone may be lateness, which spreads for other reasons.
    if (record.state(now) == LinkState::kClosed &&
        (record.is_proved_wrong() || record.is_reported() || record.is_seen_out()))
      failures.emplace_back(link, record.failing_since());
  }
  if (failures.size() < 2) return {};
  std::vector<Instant> last_crossed(groups_.size(), Instant::min());
  for (const auto& [relay, sent] : crossed) {
    if (index(relay) >= groups_of_.size()) continue;
    for (const size_t group : groups_of_[index(relay)]) last_crossed[group] = std::max(last_crossed[group], sent);
  }
  for (std::vector<Guess> found;;) {
    std::vector<size_t> counts(groups_.size());
    std::vector<bool> counted(groups_of_.size() * groups_.size());
    const auto place_of = [&](NodeId node, size_t group) { return index(node) * groups_.size() + group; };
    for (const auto& [link, since] : failures) {
      for (const NodeId end : {link.from, link.to}) {
        for (const size_t group : groups_of_[index(end)]) {
          if (since <= last_crossed[group] || counted[place_of(link.from, group)] || counted[place_of(link.to, group)])
            continue;
          ++counts[group];
          for (const NodeId each : {link.from, link.to}) {
            if (!groups_of_[index(each)].empty()) counted[place_of(each, group)] = true;
          }
        }
      }
    }
    const auto most = std::ranges::max_element(counts);
    if (most == counts.end() || *most < 2) return found;
    const std::vector<NodeId>& relays = groups_[most - counts.begin()];
    found.push_back({relays, *most});
    std::erase_if(failures, [&](const auto& failure) {
      return std::ranges::binary_search(relays, failure.first.from) ||
             std::ranges::binary_search(relays, failure.first.to);
    });
  }
}

}  // namespace relaymesh::protocol
