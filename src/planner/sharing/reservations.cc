#include "planner/sharing/reservations.h"

#include <algorithm>

namespace relaymesh::planner {
namespace {

double free_beyond(double headroom, double free, double capacity) { return std::max(0.0, free - headroom * capacity); }

}  // namespace

Reservations::Reservations(const network::Network& network, size_t sessions)
    : capacity_(idle_room(network)), free_(capacity_), held_(sessions) {}

Room Reservations::room_for(size_t session, double headroom) const {
  const auto usable = [&](double free, double capacity) { return free_beyond(headroom, free, capacity); };
  Room room = free_;
  std::ranges::transform(room.link_mbps, capacity_.link_mbps, room.link_mbps.begin(), usable);
  std::ranges::transform(room.node_mbps, capacity_.node_mbps, room.node_mbps.begin(), usable);
  for (const auto& [place, mbps] : held_[session]) room[place] += mbps;
  return room;
}

bool Reservations::has_room(size_t session, const Load& load, double headroom) const {
  return std::ranges::all_of(load, [&](const auto& at) {
    const auto own = held_[session].find(at.first);
    return fits(at.second, free_beyond(headroom, free_[at.first], capacity_[at.first]) +
                               (own == held_[session].end() ? 0 : own->second));
  });
}

std::map<Place, double> Reservations::places_over(double least) const {
  std::map<Place, double> places;
  const auto note = [&](Place place) {
    const double held = capacity_[place] - free_[place];
    if (capacity_[place] > 0 && held > least * capacity_[place])
      places.emplace_hint(places.end(), place, held / capacity_[place]);
  };
  for (size_t link = 0; link < capacity_.link_mbps.size(); ++link) note(static_cast<LinkId>(link));
  for (size_t node = 0; node < capacity_.node_mbps.size(); ++node) note(static_cast<NodeId>(node));
  return places;
}

void Reservations::hold(size_t session, Load load) {
  for (const auto& [place, mbps] : held_[session]) free_[place] += mbps;
  for (const auto& [place, mbps] : load) free_[place] -= mbps;
  held_[session] = std::move(load);
}

}  // namespace relaymesh::planner
