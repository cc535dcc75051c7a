#include "planner/claim.h"

#include <algorithm>

namespace relaymesh::planner {
namespace {

/// Advice may outlive its map.
bool is_in(const network::Network& network, Place place) {
  const auto* link = std::get_if<LinkId>(&place);
  return link != nullptr ? index(*link) < network.links().size() : network.has(std::get<NodeId>(place));
}

double capacity_at(const network::Network& network, Place place) {
  const auto* link = std::get_if<LinkId>(&place);
  return link != nullptr ? network.link(*link).capacity_mbps : network.node(std::get<NodeId>(place)).capacity_mbps;
}

}  // namespace

CapacityClaim::CapacityClaim(const network::Network& network, const network::Session& session,
                             std::span<const Plan> plans, std::shared_ptr<const Load> unreserved)
    : unreserved_(std::move(unreserved)) {
  for (const Plan& plan : plans) cover(held_, load_of(network, session, plan));
}

const Load& CapacityClaim::listed() const {
  static const Load none;
  return unreserved_ ? *unreserved_ : none;
}

double CapacityClaim::held_at(Place place) const {
  const auto found = held_.find(place);
  return found == held_.end() ? 0 : found->second;
}

double CapacityClaim::reserved_at(const network::Network& network, Place place) const {
  const double capacity = capacity_at(network, place);
  const auto found = listed().find(place);
  return std::max(held_at(place), found != listed().end() ? capacity - found->second : kListedShare * capacity);
}

void CapacityClaim::displace(const network::Network& network, const Conditions& doubts) {
  std::vector<bool> failed(network.nodes().size());
  const auto add_ends = [&](LinkId link) {
    failed[index(network.link(link).from)] = failed[index(network.link(link).to)] = true;
  };
  for (const NodeId relay : doubts.closed_relays) failed[index(relay)] = true;
  for (const auto& [relay, surcharge] : doubts.relay_surcharges) failed[index(relay)] = true;
  for (const auto& [link, surcharge] : doubts.link_surcharges) add_ends(link);
  for (const LinkId link : doubts.closed_links) add_ends(link);
  double own = 0;
  double all = 0;
  for (auto held = held_.lower_bound(NodeId{0}); held != held_.end(); ++held) {
    const NodeId relay = std::get<NodeId>(held->first);
    if (!network.has(relay) || !failed[index(relay)] || !network.is_relay(relay)) continue;
    own += held->second;
    all += reserved_at(network, relay);
  }
  displaced_share_ = own > 0 ? own / all : 0;
}

double CapacityClaim::with_spare(double held, double reserved, double capacity, double shares) const {
  const double spare = std::max(0.0, (1 - kHeadroom) * capacity - reserved);
  const double share = std::max(displaced_share_, held > 0 ? held / reserved : 0);
  return std::min(capacity, held + spare * std::min(1.0, shares * share));
}

double CapacityClaim::mbps(const network::Network& network, Place place, double shares) const {
  return with_spare(held_at(place), reserved_at(network, place), capacity_at(network, place), shares);
}

// A gateway makes a room for each repair, on its loop. So only the few places that are held are looked up.
Room CapacityClaim::room(const network::Network& network, const Room& capacity, double shares) const {
  Room room = capacity;
  const double of_unlisted = with_spare(0, kListedShare, 1, shares);
  for (double& mbps : room.link_mbps) mbps *= of_unlisted;
  for (double& mbps : room.node_mbps) mbps *= of_unlisted;
  for (const auto& [place, free] : listed()) {
    if (is_in(network, place))
      room[place] = with_spare(0, std::max(0.0, capacity[place] - free), capacity[place], shares);
  }
  for (const auto& [place, held] : held_) {
    if (is_in(network, place)) room[place] = mbps(network, place, shares);
  }
  return room;
}

double CapacityClaim::whole_mbps(const Room& capacity, Place place) const {
  const auto found = listed().find(place);
  return found == listed().end() ? capacity[place] : std::min(capacity[place], found->second + held_at(place));
}

Room CapacityClaim::whole_room(const network::Network& network, const Room& capacity) const {
  Room room = capacity;
  for (const auto& [place, free] : listed()) {
    if (is_in(network, place)) room[place] = std::min(room[place], free);
  }
  for (const auto& [place, held] : held_) {
    if (is_in(network, place)) room[place] = whole_mbps(capacity, place);
  }
  return room;
}

}  // namespace relaymesh::planner
