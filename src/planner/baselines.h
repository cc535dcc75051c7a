#pragma once

#include "planner/priced_graph.h"

namespace relaymesh::planner {

/// Dollars for each GB, were a session sent as full copies on the cheapest disjoint routes, with no overhead
/// and no limit of capacity. Where the routes are too few, the cheapest ones carry a second copy. All zero if
/// there is no route.
struct Baselines {
  double one_path_per_gb = 0;
  double z_plus_1_copies_per_gb = 0;
  double three_copies_per_gb = 0;
};

Baselines baselines(const network::Network& network, const network::Session& session,
                    const Conditions& conditions = {});

/// The same, and quicker for many sessions.
Baselines baselines(const PricedGraph& graph, const network::Session& session);

/// The plan that a baseline is the cost of. It may not survive z failures.
std::optional<Plan> full_copies(const PricedGraph& graph, const network::Session& session, size_t copies);

}  // namespace relaymesh::planner
