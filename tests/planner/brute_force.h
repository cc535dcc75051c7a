#pragma once

#include <optional>

#include "base/random.h"
#include "planner/conditions.h"
#include "planner/plan.h"

// Small random networks, and oracles that list every route, failure set and cut.

namespace relaymesh::planner {

inline constexpr NodeId kSender{0};
inline constexpr NodeId kReceiver{1};

struct Shape {
  size_t sites = 3;
  size_t relays = 7;
  size_t carriers = 4;
  double density = 0.35;
  std::vector<double> link_mbps{1e6};
  std::vector<double> node_mbps{1e6};
};

/// The sites come first. Links are one-way, some are free, and some join two sites.
network::Network random_network(Random& random, const Shape& shape);

/// Links are `from>to`, with a price and a capacity. Nodes whose names start with "bank" are sites. A relay's
/// carrier is its name up to the first dash. Ids follow the order of first mention.
struct NamedLink {
  std::string ends;
  double price_per_gb = 1;
  double mbps = 1e6;
};
network::Network network_of(const std::vector<NamedLink>& links);
NodeId id_of(const network::Network& network, std::string_view name);
network::Network with_sessions(const network::Network& network, std::vector<network::Session> sessions);

struct PricedRoute {
  Route nodes;
  double price = 0;
  double mbps = 0;  ///< The least capacity on it.
};

/// Every route through open relays.
std::vector<PricedRoute> all_routes(const network::Network& network, NodeId from, NodeId to,
                                    const Conditions& conditions = {}, bool either_direction = false);

/// The least price of 0, 1, 2... routes that share no relay or carrier, for as many as there are.
std::vector<double> least_prices(const network::Network& network, const std::vector<PricedRoute>& routes,
                                 network::FailureUnit unit);

/// The relays of every set of at most z relays or carriers.
std::vector<std::set<NodeId>> failure_sets(const network::Network& network, const network::Session& session);

bool crosses(const Route& route, const std::set<NodeId>& relays);

/// The stripes that are whole, or the least cut of a recoded plan.
uint32_t symbols_without(const network::Session& session, const Plan& plan, const std::set<NodeId>& failed);
uint32_t fewest_symbols(const network::Network& network, const network::Session& session, const Plan& plan);

}  // namespace relaymesh::planner
