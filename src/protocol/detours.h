#pragma once

#include "base/runtime.h"
#include "planner/routes.h"
#include "protocol/hop/context.h"

namespace relaymesh::protocol {

/// Routes for control messages when the usual ones bring no answer. They may run against a link's direction.
class Detours {
 public:
  Detours(Runtime& runtime, const Keyring& keyring) : runtime_(runtime), keyring_(keyring) {}

  /// Every disjoint route to the bank, up to a limit. They are drawn afresh a few times a second, so no fixed set
  /// of failures blocks every try while a working route remains.
  std::vector<planner::Route> to(NodeId peer, const network::Policy& policy);

  /// One route that crosses none of them, if there is any.
  std::optional<planner::Route> around(NodeId peer, const network::Policy& policy, const planner::Conditions& failures);

 private:
  const planner::PricedGraph& graph();

  Runtime& runtime_;
  const Keyring& keyring_;
  network::MapPtr map_;  ///< The one that the graph refers to.
  std::optional<planner::PricedGraph> graph_;
  Instant drawn_;
};

/// Up to this many disjoint routes that obey the policy and are short enough for an envelope.
std::vector<planner::Route> control_routes(const planner::PricedGraph& graph, const network::Policy& policy,
                                           const planner::RouteQuery& query);

/// The same, and the cheapest single route too. A largest set of disjoint routes may have a failure on each, though
/// one that crosses from route to route is whole.
std::vector<planner::Route> every_way(const planner::PricedGraph& graph, const network::Policy& policy,
                                      planner::RouteQuery query);

/// The same conditions, with each closure turned into a surcharge that only a lack of other routes outweighs.
planner::Conditions soften(const network::Network& network, planner::Conditions conditions);

/// The one-way delay of a route, by the map.
Duration latency_of(const network::Network& network, std::span<const NodeId> route);

}  // namespace relaymesh::protocol
