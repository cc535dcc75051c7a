#pragma once

#include <limits>
#include <mutex>
#include <span>

#include "planner/conditions.h"
#include "planner/room.h"

namespace relaymesh::planner {

/// A price as a whole number, so that flow algorithms compare exactly. Every arc costs at least 1, which keeps
/// cheapest flows acyclic and their routes short where links are free.
using Cost = int64_t;
inline constexpr Cost kUnreachable = std::numeric_limits<Cost>::max() / 4;

struct Arc {
  NodeId from{};
  NodeId to{};
  LinkId link{};
  Cost cost = 0;
};

/// The open links of a network with their surcharged prices, laid out for searching. Searches from one sender
/// share their first and dearest step, so keep one graph for as long as the conditions hold. Thread-safe. The
/// network outlives it.
class PricedGraph {
 public:
  /// `either_direction` adds an arc against each link that has no opposite.
  explicit PricedGraph(const network::Network& network, const Conditions& conditions = {},
                       bool either_direction = false);
  /// The same as a graph built under these conditions too, in a fraction of the time. It shares its draining relays
  /// and the first step of each search with `base`, which outlives it.
  PricedGraph(const PricedGraph& base, const Conditions& more);

  /// For a gateway, whose batches wait meanwhile: searches try as hard as ever for an answer, but not for a better
  /// price.
  void hurry() { is_hurried_ = true; }
  [[nodiscard]] bool is_hurried() const { return base_ != nullptr ? base_->is_hurried() : is_hurried_; }

  [[nodiscard]] const network::Network& network() const { return network_; }
  [[nodiscard]] const Room& capacity() const { return base_ != nullptr ? base_->capacity() : capacity_; }
  /// They are open, at a price that keeps all other routes ahead of them.
  [[nodiscard]] const std::vector<NodeId>& draining() const { return base_ != nullptr ? base_->draining() : draining_; }
  [[nodiscard]] const std::vector<Arc>& arcs() const { return arcs_; }
  [[nodiscard]] std::span<const Arc> arcs_into(NodeId node) const {
    return std::span(arcs_).subspan(into_[index(node)], into_[index(node) + 1] - into_[index(node)]);
  }
  /// Places in `arcs()`.
  [[nodiscard]] std::span<const uint32_t> arcs_from(NodeId node) const {
    return std::span(by_tail_).subspan(from_[index(node)], from_[index(node) + 1] - from_[index(node)]);
  }

  [[nodiscard]] double dollars(double cost) const { return cost / costs_per_dollar_; }
  [[nodiscard]] Cost cost_of(double dollars) const { return static_cast<Cost>(dollars * costs_per_dollar_); }
  /// For a route along this graph's arcs.
  [[nodiscard]] Cost cost_of(const Route& route) const;

  /// The cost of the cheapest route to each relay, or a lower bound if there is a base. Other sites count as
  /// unreachable.
  [[nodiscard]] const std::vector<Cost>& costs_from(NodeId sender) const;

 private:
  struct Tree {
    std::once_flag grown;
    std::vector<Cost> costs;
  };

  void add_arcs(const std::vector<Cost>& link_costs, const std::vector<Cost>& node_costs, bool either_direction);
  void index_by_tail();
  [[nodiscard]] std::vector<Cost> grow_tree(NodeId sender) const;

  const network::Network& network_;
  const PricedGraph* base_ = nullptr;
  bool is_hurried_ = false;
  double costs_per_dollar_;
  Room capacity_;
  std::vector<NodeId> draining_;
  std::vector<Arc> arcs_;  ///< In order of the node that they enter.
  std::vector<uint32_t> into_;
  std::vector<uint32_t> by_tail_;
  std::vector<uint32_t> from_;
  mutable std::vector<Tree> trees_;
};

/// A graph as one session sees it, without the relays that its policy bars. It costs nothing if there is no policy.
class SessionGraph {
 public:
  SessionGraph(const PricedGraph& graph, const network::Policy& policy);

  const PricedGraph& operator*() const { return narrowed_ ? *narrowed_ : graph_; }

 private:
  const PricedGraph& graph_;
  std::optional<PricedGraph> narrowed_;
};

}  // namespace relaymesh::planner
