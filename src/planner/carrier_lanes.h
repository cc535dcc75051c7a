#pragma once

#include <deque>
#include <map>
#include <optional>
#include <tl/expected.hpp>

#include "planner/refusal.h"
#include "planner/route_flow.h"

namespace relaymesh::planner {

/// Finds lanes that share no carrier. A lane is a flow of some symbols, on one route unless capacity splits it.
/// The problem is NP-hard. This is a branch and bound that gives each contested carrier to one lane, and is exact
/// unless it runs out of its budget of steps, when it answers with the best so far.
class CarrierLanes {
 public:
  struct Lanes {
    std::vector<Stripe> stripes;
    double cost = 0;
  };

  /// Each lane carries `limits.per_relay` symbols. The limits have a budget.
  CarrierLanes(const PricedGraph& graph, NodeId from, NodeId to, FlowLimits limits);

  /// The carriers at the end that has fewer. No more lanes exist.
  [[nodiscard]] size_t most_lanes() const;

  std::optional<Lanes> cheapest(size_t count, double below = static_cast<double>(kUnreachable));

  /// Up to this many, each the cheapest that the earlier ones leave.
  Lanes greedy(size_t most);

  /// Lanes that may share carriers, of which one survives any z carriers. They can exist where z + 1 disjoint
  /// ones do not. If none do, the refusal is kCut and names the carriers' relays.
  tl::expected<Lanes, Refusal> cover(uint32_t z);

 private:
  /// Each is named by its first relay. The sender, a site, stands for its direct link to a relay that is the receiver.
  using Carriers = std::set<NodeId>;

  struct Lane {
    Lanes flow;
    /// Those nearest the banks first, since the fewest choices are there.
    std::vector<NodeId> carriers;
  };
  struct Choice {
    Carriers banned;
    const Lane* lane = nullptr;
  };
  using Choices = std::vector<Choice>;

  /// Null if there is no such lane.
  const Lane* lane_without(const Carriers& banned);
  [[nodiscard]] std::vector<NodeId> carriers_on(const std::vector<Stripe>& stripes) const;
  [[nodiscard]] std::vector<NodeId> relays_of(const Carriers& carriers) const;
  void branch(const Choices& choices);
  std::optional<Choices> give(Choices choices, NodeId carrier, size_t owner);
  const Lane* lane_beside(const std::vector<Stripe>& others, const Carriers& banned);
  [[nodiscard]] std::optional<Lane> cheapest_lane(const Carriers& banned, const std::vector<LinkId>& closed) const;
  bool hit_all(const std::vector<const Lane*>& lanes, uint32_t z, Carriers& failed);

  const PricedGraph& graph_;
  NodeId from_;
  NodeId to_;
  FlowLimits limits_;
  std::vector<NodeId> carrier_of_;
  std::map<Carriers, std::optional<Lane>> known_;
  std::deque<Lane> beside_;
  std::optional<Lanes> best_;
  double below_ = 0;
  Budget& budget_;
  int64_t branches_left_ = 0;
};

}  // namespace relaymesh::planner
