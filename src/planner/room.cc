#include "planner/room.h"

#include <algorithm>

namespace relaymesh::planner {
namespace {

auto& entry(auto& room, Place place) {
  const auto* link = std::get_if<LinkId>(&place);
  return link != nullptr ? room.link_mbps[index(*link)] : room.node_mbps[index(std::get<NodeId>(place))];
}

Load load_at(const network::Network& network, const Plan& plan, double payload_mbps) {
  Load load;
  for (const PlanLink& link : plan.links) {
    const double mbps = payload_mbps * link.symbols / plan.source_symbols;
    load[link_id(network, link)] += mbps;
    load[link.from] += mbps;
  }
  return load;
}

}  // namespace

double& Room::operator[](Place place) { return entry(*this, place); }
double Room::operator[](Place place) const { return entry(*this, place); }

std::string name_of(const network::Network& network, Place place) {
  if (const auto* node = std::get_if<NodeId>(&place)) return network.node(*node).name;
  const network::Link& link = network.link(std::get<LinkId>(place));
  return network.node(link.from).name + ">" + network.node(link.to).name;
}

Room idle_room(const network::Network& network) {
  Room room{std::vector<double>(network.links().size()), std::vector<double>(network.nodes().size())};
  std::ranges::transform(network.links(), room.link_mbps.begin(), &network::Link::capacity_mbps);
  std::ranges::transform(network.nodes(), room.node_mbps.begin(), &network::Node::capacity_mbps);
  return room;
}

Load load_of(const network::Network& network, const network::Session& session, const Plan& plan) {
  Load load = load_at(network, plan, session.mbps);
  if (session.surplus == network::Surplus::kStandby && plan.kind == PlanKind::kStripes) {
    cover(load, load_at(network, plan_of_stripes(1, {{standby_route(network, plan), 1}}), session.mbps));
  }
  return load;
}

void cover(Load& load, const Load& other) {
  for (const auto& [place, mbps] : other) load[place] = std::max(load[place], mbps);
}

// A second tolerance, since a load is planned with the first and then summed.
bool fits(double mbps, double room_mbps) { return mbps <= room_mbps * kFitTolerance * kFitTolerance; }

bool fits(const Load& load, const Room& room) {
  return std::ranges::all_of(load, [&](const auto& at) { return fits(at.second, room[at.first]); });
}

PacedPlan fastest_within(const network::Network& network, const Room& room, const network::Session& session,
                         Plan plan) {
  PacedPlan paced{std::move(plan), session.mbps};
  for (const auto& [place, per_mbps] : load_of(network, at_rate(session, 1), paced.plan)) {
    if (fits(per_mbps * paced.mbps, room[place])) continue;
    paced.mbps = room[place] / per_mbps;
    paced.slowed_by = place;
  }
  return paced;
}

}  // namespace relaymesh::planner
