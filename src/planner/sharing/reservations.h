#pragma once

#include "planner/room.h"

namespace relaymesh::planner {

/// What each session holds of the network's capacity. Its const calls are thread-safe.
class Reservations {
 public:
  Reservations(const network::Network& network, size_t sessions);

  /// What the session holds, and what is free beyond the share `headroom` of each capacity.
  [[nodiscard]] Room room_for(size_t session, double headroom) const;
  /// Whether the load fits that room.
  [[nodiscard]] bool has_room(size_t session, const Load& load, double headroom) const;

  /// The share of its capacity that is held, for each place where that is over `least`.
  [[nodiscard]] std::map<Place, double> places_over(double least) const;

  /// Replaces what the session holds.
  void hold(size_t session, Load load);

 private:
  Room capacity_;
  Room free_;
  std::vector<Load> held_;
};

}  // namespace relaymesh::planner
