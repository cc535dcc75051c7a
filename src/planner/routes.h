#pragma once

#include "planner/conditions.h"
#include "planner/plan.h"
#include "planner/priced_graph.h"

namespace relaymesh::planner {

struct RouteQuery {
  NodeId from{};  ///< A site, or a relay if the unit is too.
  NodeId to{};    ///< A site or a relay.
  size_t most = 1;
  network::FailureUnit unit = network::FailureUnit::kRelay;
  /// Lets a route run against a link's direction, as control messages may.
  bool either_direction = false;
  /// Its closures apply too, at no cost in set-up. Only where the unit is the relay.
  const Conditions* avoiding = nullptr;
  /// False if only their number matters.
  bool heeds_price = true;
};

/// As many routes as exist, up to `most`, that share no relay (or carrier) and no link, at the least total
/// price. They cross no other site, ignore capacity, and come cheapest first.
std::vector<Route> disjoint_routes(const network::Network& network, const RouteQuery& query,
                                   const Conditions& conditions = {});

/// The same, and quicker for many queries. The graph was built with the query's `either_direction`.
std::vector<Route> disjoint_routes(const PricedGraph& graph, const RouteQuery& query);

struct Connectivity {
  /// It takes this many relays, or carriers, to separate the banks. Too low only if the search ran out of steps.
  size_t units = 0;
  /// No fewer can break all of these.
  std::vector<Route> routes;
};

/// Counts up to `most`. The graph has the session's policy already.
Connectivity connectivity(const PricedGraph& graph, const network::Session& session, const Conditions& closed,
                          size_t most);

}  // namespace relaymesh::planner
