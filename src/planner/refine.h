#pragma once

#include <span>

#include "planner/conditions.h"
#include "planner/plan.h"

namespace relaymesh::planner {

/// The capacity that one session may take, by link id and by node id. An empty span means the map's own capacities.
struct Headroom {
  std::span<const double> link_mbps;
  std::span<const double> node_mbps;
};

/// Runs the recoding LP for one session alone. Gives its stripes and whichever recoded plans beat them, all
/// certified, or no plans if the session is infeasible. Slow, deterministic and thread-safe.
Advice refine(const network::Network& network, const network::Session& session, const Conditions& conditions = {});

/// The same, from certified stripes that the caller has found. The first plan fits the headroom at `session.mbps` if
/// the stripes do. Effort follows the session's share of the network's traffic, and never the clock.
Advice refine(const network::Network& network, const network::Session& session, const Conditions& conditions,
              const Plan& stripes, const Headroom& headroom);

}  // namespace relaymesh::planner
