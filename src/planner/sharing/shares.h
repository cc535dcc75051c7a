#pragma once

#include <optional>
#include <span>
#include <stop_token>

#include "planner/priced_graph.h"
#include "planner/sharing/mix_lp.h"

namespace relaymesh::planner {

/// One session's part of the network, in fractions of a symbol.
struct Share {
  double mbps = 0;
  std::optional<Place> slowed_by;
  Load load;
  double cost_per_gb = 0;
  /// The plan that carries the most of it.
  Plan main_plan;
  bool main_plan_carries_all = false;
};

struct Shares {
  std::vector<Share> of_sessions;
  Prices prices;
};

struct Demand {
  network::Session session;
  /// The cheapest stripes for it, whatever their capacity.
  Plan cheapest;
  /// Those that carry it best on an idle network.
  Plan alone = cheapest;
  /// What its dollars count for, beside those of another session of its rate.
  double weight = 1;
};

/// Weighs each by its month's volume for each Mbit/s, so that scarce cheap links go to those that use them longest.
/// The weights are few, since each takes a graph, and all are 1 where volumes follow rates.
void weigh_by_volume(std::span<Demand> demands);

/// On an idle network, and never zero. It sets the scale of congestion prices.
double mean_cost_per_gb(const network::Network& network, std::span<const Demand> demands);

/// The graph in which every place charges its congestion price too.
PricedGraph graph_at(const network::Network& network, Conditions conditions, const Prices& prices);

/// The cheapest way to carry all the sessions on stripes within capacity. If they do not all fit, the shares of
/// their declared rates are max-min fair. Nothing if it is stopped, or so many places are full that the LP gives up.
std::optional<Shares> share_capacity(const network::Network& network, const Conditions& closed,
                                     std::span<const Demand> demands, size_t threads, std::stop_token stop);

/// The highest share of their rates that all the sessions can have at once, and a place that is then full.
std::optional<std::pair<double, std::optional<Place>>> first_level(const network::Network& network,
                                                                   const Conditions& closed,
                                                                   std::span<const Demand> demands, size_t threads,
                                                                   std::stop_token stop);

/// A bound on the sum of rate times cost for these sessions on any stripes within capacity: what each would pay at the
/// least were it charged the prices, less what the prices make of all the capacity. Any prices give a true bound.
double stripes_bound(const network::Network& network, const Conditions& closed,
                     std::span<const network::Session> sessions, const Prices& prices, size_t threads);

}  // namespace relaymesh::planner
