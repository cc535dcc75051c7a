#include "network/network.h"

#include <algorithm>

namespace relaymesh::network {
namespace {

uint32_t pair_key(NodeId from, NodeId to) { return static_cast<uint32_t>(index(from) << 16 | index(to)); }

}  // namespace

bool matches(const Node& node, std::string_view policy_item) {
  constexpr std::string_view kCarrier = "carrier:";
  constexpr std::string_view kRegion = "region:";
  if (policy_item.starts_with(kCarrier)) return policy_item.substr(kCarrier.size()) == node.carrier;
  if (policy_item.starts_with(kRegion)) return policy_item.substr(kRegion.size()) == node.region;
  return std::ranges::find(node.tags, policy_item) != node.tags.end();
}

bool Policy::allows(const Node& node) const {
  const auto names_it = [&](const std::string& item) { return matches(node, item); };
  return node.kind == NodeKind::kSite ||
         ((only.empty() || std::ranges::any_of(only, names_it)) && std::ranges::none_of(avoid, names_it));
}

Network::Network(std::vector<Node> nodes, std::vector<Link> links, std::vector<Session> sessions,
                 std::vector<Contract> contracts)
    : nodes_(std::move(nodes)),
      links_(std::move(links)),
      sessions_(std::move(sessions)),
      contracts_(std::move(contracts)),
      links_from_(nodes_.size()),
      links_to_(nodes_.size()) {
  for (size_t i = 0; i < nodes_.size(); ++i) node_by_name_.emplace(nodes_[i].name, static_cast<NodeId>(i));
  for (size_t i = 0; i < links_.size(); ++i) {
    link_ends_.push_back(links_[i].to);
    links_from_[index(links_[i].from)].push_back(static_cast<LinkId>(i));
    links_to_[index(links_[i].to)].push_back(static_cast<LinkId>(i));
  }
  for (size_t i = 0; i < sessions_.size(); ++i)
    session_by_pair_.emplace(pair_key(sessions_[i].from, sessions_[i].to), i);
}

Network Network::repriced(std::span<const double> prices_per_gb) const {
  Network network(nodes_, links_, sessions_);
  for (size_t i = 0; i < links_.size(); ++i) {
    network.map_prices_.push_back(map_price_per_gb(static_cast<LinkId>(i)));
    network.links_[i].price_per_gb = prices_per_gb[i];
  }
  return network;
}

std::vector<std::string> Network::names(std::span<const NodeId> ids) const {
  std::vector<std::string> names(ids.size());
  std::ranges::transform(ids, names.begin(), [&](NodeId id) { return node(id).name; });
  return names;
}

std::optional<NodeId> Network::find_node(std::string_view name) const {
  const auto found = node_by_name_.find(std::string(name));
  return found == node_by_name_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<LinkId> Network::find_link(NodeId from, NodeId to) const {
  if (!has(from)) return std::nullopt;
  for (LinkId id : links_from(from)) {
    if (link_ends_[index(id)] == to) return id;
  }
  return std::nullopt;
}

std::optional<LinkId> Network::link_between(NodeId from, NodeId to) const {
  const auto forward = find_link(from, to);
  return forward ? forward : find_link(to, from);
}

const Session* Network::find_session(NodeId from, NodeId to) const {
  const auto found = session_by_pair_.find(pair_key(from, to));
  return found == session_by_pair_.end() ? nullptr : &sessions_[found->second];
}

std::vector<NodeId> Network::neighbours(NodeId id) const {
  std::vector<NodeId> found;
  for (LinkId out : links_from(id)) found.push_back(link(out).to);
  for (LinkId in : links_to(id)) found.push_back(link(in).from);
  std::sort(found.begin(), found.end());
  found.erase(std::unique(found.begin(), found.end()), found.end());
  return found;
}

}  // namespace relaymesh::network
