#pragma once

#include "planner/priced_graph.h"
#include "protocol/blame/health.h"

namespace relaymesh::protocol {

/// The network as the planner should see it now: the map, less what is revoked or failing. Sessions of like cost
/// share one graph, which is what makes re-planning many of them quick.
class Outlook {
 public:
  using GraphPtr = std::shared_ptr<const planner::PricedGraph>;

  /// Without `replanning` it shows the map alone, whatever fails.
  Outlook(const Keyring& keyring, const Health& health, bool replanning);

  /// These two take in what has been learned since. In between the outlook stands still, so no session re-plans.
  void on_new_map();
  void refresh();

  [[nodiscard]] const Health& health() const { return health_; }
  [[nodiscard]] const network::MapPtr& map() const { return keyring_.map(); }
  [[nodiscard]] const network::Network& network() const { return keyring_.network(); }
  /// Changes whenever the graphs may have.
  [[nodiscard]] uint64_t version() const { return version_; }
  /// In the units that Health gives.
  [[nodiscard]] const planner::Conditions& doubts() const { return doubts_; }
  [[nodiscard]] bool has_doubts() const { return !doubts_.link_surcharges.empty() || !doubts_.closed_relays.empty(); }
  /// Health's, as of the last refresh.
  [[nodiscard]] uint64_t evidence_version() const { return evidence_version_; }

  /// All that to plan around, for a session whose usual cost is this many dollars a GB.
  [[nodiscard]] planner::Conditions conditions(double usual_cost) const;

  const planner::PricedGraph& whole();
  /// The whole map with the mean price added to each link, for messages whose frames cost more than their bytes.
  const planner::PricedGraph& brief();
  const planner::PricedGraph& working(double usual_cost);
  /// The same, for a job that may outlast this outlook and its map.
  GraphPtr snapshot(double usual_cost) { return graph(usual_cost, false); }
  /// What fails is dear rather than closed.
  const planner::PricedGraph& hopeful(double usual_cost);

  /// The link, which the map has, or the relay that it leads to.
  [[nodiscard]] bool is_closed(NodeId from, NodeId to) const;
  /// Whether none of its relays is revoked.
  [[nodiscard]] bool map_allows(const planner::Plan& plan) const;
  [[nodiscard]] bool drains(const planner::Plan& plan) const;
  /// What the plan's doubtful links and relays add, as a share of the usual cost.
  [[nodiscard]] double surcharge(const planner::Plan& plan) const;
  /// The same, but nothing if it uses a closed one.
  [[nodiscard]] std::optional<double> exposure(const planner::Plan& plan) const;
  /// Whether the stripes that are open decode by themselves, and the others may only be late.
  [[nodiscard]] bool is_only_late(const planner::Plan& stripes) const;
  /// The relay at which each broken stripe first fails. None if those are over the session's z relays, or carriers.
  [[nodiscard]] std::set<NodeId> failures_within_surplus(const planner::Plan& stripes,
                                                         const network::Session& session) const;

 private:
  GraphPtr graph(double usual_cost, bool hopeful);

  const Keyring& keyring_;
  const Health& health_;
  bool replanning_;
  planner::Conditions by_map_;
  GraphPtr whole_;
  std::optional<planner::PricedGraph> brief_;
  planner::Conditions doubts_;
  std::vector<bool> in_doubt_;  ///< By node: whether it is an end of a doubtful link.
  uint64_t version_ = 0;
  uint64_t evidence_version_ = 0;
  std::map<std::pair<int, bool>, GraphPtr> graphs_;
};

}  // namespace relaymesh::protocol
