#pragma once

#include <optional>
#include <span>

#include "planner/conditions.h"
#include "planner/room.h"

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
  /// No stripes for this session cost less when full places charge their congestion prices.
  double least_priced_per_gb = 0;
};

struct Shares {
  std::vector<Share> of_sessions;
  /// Each congestion price times its capacity. The sum of `mbps * least_priced_per_gb`, less this, bounds the cost
  /// of any stripes within capacity, at any rates.
  double rent = 0;
};

struct Demand {
  network::Session session;
  /// The cheapest stripes for it, whatever their capacity.
  Plan cheapest;
};

/// The cheapest way to carry all the sessions on stripes within capacity. If they do not all fit, the shares of
/// their declared rates are max-min fair.
Shares share_capacity(const network::Network& network, const Conditions& closed, std::span<const Demand> demands,
                      size_t threads);

}  // namespace relaymesh::planner
