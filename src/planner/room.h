#pragma once

#include <optional>
#include <vector>

#include "planner/plan.h"

namespace relaymesh::planner {

/// The capacity that one session may use.
struct Room {
  std::vector<double> link_mbps;  ///< By link.
  std::vector<double> node_mbps;  ///< By node: all that it sends.

  double& operator[](Place place);
  double operator[](Place place) const;
};

/// A load may pass its room by this factor, so that rounding in a sum does not turn away an exact fit.
inline constexpr double kFitTolerance = 1 + 1e-9;

/// The share of each capacity that is left for overhead, where that costs next to nothing.
inline constexpr double kHeadroom = 0.05;

/// `a>b` for a link, or the node's name.
std::string name_of(const network::Network& network, Place place);

/// The whole capacity of every link and node.
Room idle_room(const network::Network& network);

/// What a plan takes at the session's rate. On standby that includes the whole rate along the standby route.
Load load_of(const network::Network& network, const network::Session& session, const Plan& plan);

/// Raises `load` to cover `other` too, for a session that may use either.
void cover(Load& load, const Load& other);

bool fits(double mbps, double room_mbps);
bool fits(const Load& load, const Room& room);

struct PacedPlan {
  Plan plan;
  double mbps = 0;
  std::optional<Place> slowed_by;  ///< The full place that holds it under the session's rate.
};

/// The plan at the session's rate, or as near to it as the room allows.
PacedPlan fastest_within(const network::Network& network, const Room& room, const network::Session& session, Plan plan);

}  // namespace relaymesh::planner
