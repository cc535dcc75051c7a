#pragma once

#include "planner/budget.h"
#include "planner/cost_heap.h"
#include "planner/priced_graph.h"

namespace relaymesh::planner {

/// A rate that any link with some capacity carries, and a link with none does not.
inline constexpr double kTrickleMbps = 1e-9;

struct FlowLimits {
  /// The symbols that may cross one relay.
  uint32_t per_relay = 1;
  /// Null ignores capacity.
  const Room* room = nullptr;
  double symbol_mbps = kTrickleMbps;
  /// Added to every arc, which makes for shorter routes.
  Cost hop_cost = 0;
  bool spares_draining = false;
  /// For each node, its carrier's first relay. With it `per_relay` limits each carrier too, greedily: a route never
  /// gives its share back, so the flow may be neither the cheapest nor the largest.
  const std::vector<NodeId>* carrier_of = nullptr;
  /// The flow stops growing once this is spent.
  Budget* budget = nullptr;
};

/// A min-cost flow of whole symbols, grown by successive cheapest routes, so it is the cheapest at every size.
/// Each search runs back from the receiver, as A* under potentials that start from the sender's shared tree.
class RouteFlow {
 public:
  RouteFlow(const PricedGraph& graph, NodeId from, NodeId to, FlowLimits limits);

  /// These come before the first symbol is sent.
  void close(NodeId relay);
  void close(LinkId link);
  void close_direct_link() { on_direct_link_ = 0; }

  /// Grows the flow to `symbols`, at most kMaxSymbols, and stops early where one more would cost `below` or more.
  /// Returns whether it got there.
  bool grow_to(uint32_t symbols, Cost below = kUnreachable);

  [[nodiscard]] uint32_t symbols() const { return symbols_; }
  [[nodiscard]] double cost() const { return cost_; }
  [[nodiscard]] std::vector<Stripe> stripes() const;
  /// After `grow_to` has failed at any cost, with no room or budget to limit it: the relays that are full.
  [[nodiscard]] std::vector<NodeId> cut() const;

 private:
  /// Each node is two vertices, joined by an edge that limits what crosses it.
  using Vertex = uint32_t;
  static constexpr uint32_t kAcrossNode = UINT32_MAX;

  struct Label {
    Cost from_sender = 0;  ///< A consistent lower bound.
    Cost to_receiver = kUnreachable;
    uint32_t next_arc = kAcrossNode;
    bool settled = false;
  };

  bool search(Cost below);
  bool is_hemmed_in();
  void expand(Vertex vertex, CostHeap& frontier);
  void reach(Vertex vertex, Cost to_receiver, uint32_t next_arc, CostHeap& frontier);
  [[nodiscard]] Vertex next_of(Vertex vertex) const;
  [[nodiscard]] uint32_t spare_after(Vertex vertex) const;
  void send(uint32_t most);
  void spend(size_t steps) const;
  [[nodiscard]] std::optional<NodeId> carrier_entered(uint32_t place) const;
  [[nodiscard]] uint32_t symbols_in(double mbps, uint32_t most) const;
  [[nodiscard]] uint32_t spare_on_arc(uint32_t place) const;
  [[nodiscard]] uint32_t spare_across(size_t node) const;

  const PricedGraph& graph_;
  NodeId from_;
  NodeId to_;
  FlowLimits limits_;
  uint32_t on_direct_link_;  ///< The limit of a link straight from the sender to a relay that is the receiver.
  double symbols_per_mbps_;
  std::vector<Label> labels_;
  std::vector<Vertex> reached_;
  /// All that the sender can still reach, if the last search ended on finding that to be little.
  std::vector<Vertex> hemmed_in_;
  std::vector<bool> closed_links_;  ///< Empty if none is.
  std::vector<uint8_t> on_arc_;
  std::vector<uint8_t> across_;
  std::vector<uint8_t> into_carrier_;  ///< Empty unless carriers are limited.
  uint32_t symbols_ = 0;
  double cost_ = 0;
};

}  // namespace relaymesh::planner
