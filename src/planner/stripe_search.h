#pragma once

#include <optional>
#include <tl/expected.hpp>

#include "planner/refusal.h"
#include "planner/route_flow.h"

namespace relaymesh::planner {

/// The n cheapest disjoint routes, for the n with the least cost / (n - z).
RouteFlow equal_stripes(const PricedGraph& graph, const network::Session& session, const FlowLimits& limits);

/// Searches for the cheapest stripes that carry one session at its rate within a room. It refuses with kCut or
/// kNotFound, and knows no proof about capacity. All that it is given outlives it.
class StripeSearch {
 public:
  enum class Counts : uint8_t {
    kUsual,  ///< Some counts of source symbols, which have many divisors.
    kEvery,  ///< A tight fit may need the very count that the capacities divide by.
    kBest,   ///< The cheapest of them all, where the last symbol takes a very dear route.
  };

  /// Of `limits`, only the room and whether to spare draining relays count.
  StripeSearch(const PricedGraph& graph, const network::Session& session, const FlowLimits& limits);

  tl::expected<Plan, Refusal> run(Counts counts) &&;

  /// Takes these if they are within the room and a plan's limits, survive z failures, and beat the best so far.
  void offer(uint32_t source_symbols, std::vector<Stripe> stripes, double cost);
  [[nodiscard]] std::optional<Plan>& best() { return best_; }

 private:
  void by_relay(const RouteFlow& equal, Counts counts, FlowLimits limits);
  tl::expected<void, Refusal> by_carrier(const RouteFlow& equal, Counts counts);
  bool try_lanes(uint32_t symbols, double mbps, Budget& budget);
  void try_source_symbols(uint32_t k, FlowLimits limits, double& share_of_relay);
  [[nodiscard]] bool survives(const Plan& plan) const;

  const PricedGraph& graph_;
  const network::Session& session_;
  FlowLimits limits_;
  std::vector<NodeId> carrier_of_;  ///< Empty unless carriers fail.
  std::optional<Plan> best_;
  double to_beat_ = static_cast<double>(kUnreachable);  ///< For each source symbol.
};

}  // namespace relaymesh::planner
