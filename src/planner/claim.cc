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

Claim::Claim(const network::Network& network, const network::Session& session, std::span<const Plan> plans,
             std::shared_ptr<const Load> unreserved)
    : unreserved_(std::move(unreserved)) {
  for (const Plan& plan : plans) cover(held_, load_of(network, session, plan));
}

double Claim::held_at(Place place) const {
  const auto found = held_.find(place);
  return found == held_.end() ? 0 : found->second;
}

double Claim::reserved_at(const network::Network& network, Place place) const {
  const double capacity = capacity_at(network, place);
  const bool is_listed = unreserved_ && unreserved_->contains(place);
  return std::max(held_at(place), is_listed ? capacity - unreserved_->at(place) : kListedShare * capacity);
}

void Claim::displace(const network::Network& network, const Conditions& doubts) {
  std::set<NodeId> failed = doubts.closed_relays;
  const auto add_ends = [&](LinkId link) { failed.insert({network.link(link).from, network.link(link).to}); };
  for (const auto& [relay, surcharge] : doubts.relay_surcharges) failed.insert(relay);
  for (const auto& [link, surcharge] : doubts.link_surcharges) add_ends(link);
  for (const LinkId link : doubts.closed_links) add_ends(link);
  double own = 0;
  double all = 0;
  for (const NodeId relay : failed) {
    if (!network.is_relay(relay) || !held_.contains(relay)) continue;
    own += held_at(relay);
    all += reserved_at(network, relay);
  }
  displaced_share_ = own > 0 ? own / all : 0;
}

double Claim::mbps(const network::Network& network, Place place, double shares) const {
  const double held = held_at(place);
  const double reserved = reserved_at(network, place);
  const double capacity = capacity_at(network, place);
  const double spare = std::max(0.0, (1 - kHeadroom) * capacity - reserved);
  const double share = std::max(displaced_share_, held > 0 ? held / reserved : 0);
  return std::min(capacity, held + spare * std::min(1.0, shares * share));
}

Room Claim::room(const network::Network& network, double shares) const {
  Room room = idle_room(network);
  const double of_unlisted = (1 - kHeadroom - kListedShare) * std::min(1.0, shares * displaced_share_);
  for (double& mbps : room.link_mbps) mbps *= of_unlisted;
  for (double& mbps : room.node_mbps) mbps *= of_unlisted;
  const auto work_out = [&](const Load& places) {
    for (const auto& [place, amount] : places) {
      if (is_in(network, place)) room[place] = mbps(network, place, shares);
    }
  };
  work_out(held_);
  if (unreserved_) work_out(*unreserved_);
  return room;
}

Room Claim::whole_room(const network::Network& network) const {
  Room room = idle_room(network);
  if (!unreserved_) return room;
  for (const auto& [place, mbps] : *unreserved_) {
    if (is_in(network, place)) room[place] = std::min(room[place], mbps + held_at(place));
  }
  return room;
}

}  // namespace relaymesh::planner
