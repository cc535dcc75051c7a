#include "protocol/sending/stops.h"

#include <algorithm>

#include "planner/failure_units.h"

namespace relaymesh::protocol {

planner::Conditions Stops::failures(const network::Network& network, const network::Session& session) const {
  planner::Conditions failures;
  for (const auto& [route, link] : stops_) {
    if (const std::optional<LinkId> id = network.find_link(link.from, link.to)) failures.closed_links.insert(*id);
  }
  if (failures.closed_links.size() < kEnough) return failures;
  const std::vector<NodeId> unit_of = planner::failure_unit_of(network, session.unit);
  std::set<LinkId> unexplained = failures.closed_links;
  for (uint32_t culprits = 0; culprits < session.z; ++culprits) {
    std::map<NodeId, std::set<LinkId>> stopped_by;
    for (const LinkId id : unexplained) {
      for (const NodeId end : {network.link(id).from, network.link(id).to}) {
        if (network.is_relay(end)) stopped_by[unit_of[index(end)]].insert(id);
      }
    }
    const auto most = std::ranges::max_element(stopped_by, {}, [](const auto& entry) { return entry.second.size(); });
    if (most == stopped_by.end() || most->second.size() < kEnough) break;
    for (size_t node = 0; node < unit_of.size(); ++node) {
      if (unit_of[node] == most->first) failures.closed_relays.insert(static_cast<NodeId>(node));
    }
    for (const LinkId id : most->second) unexplained.erase(id);
  }
  return failures;
}

std::set<LinkId> Stops::like_them(const network::Network& network, const network::Session& session,
                                  const wire::Route& route) const {
  const std::vector<NodeId> unit_of = planner::failure_unit_of(network, session.unit);
  const auto is_one = [&](NodeId a, NodeId b) { return network.is_relay(a) && unit_of[index(a)] == unit_of[index(b)]; };
  std::set<LinkId> links;
  for (size_t hop = 1; hop < route.size(); ++hop) {
    const auto is_like = [&](const auto& stop) {
      return is_one(stop.second.from, route[hop - 1]) || is_one(stop.second.to, route[hop]);
    };
    if (std::ranges::any_of(stops_, is_like)) links.insert(*network.find_link(route[hop - 1], route[hop]));
  }
  return links;
}

std::vector<wire::Route> Stops::routes_into(const network::Network& network, const std::set<LinkId>& links) const {
  std::vector<wire::Route> routes;
  std::set<LinkId> left = links;
  for (const auto& [route, link] : stops_) {
    const std::optional<LinkId> id = network.find_link(link.from, link.to);
    if (id && left.erase(*id) > 0) routes.push_back(route);
  }
  return routes;
}

}  // namespace relaymesh::protocol
