#pragma once

#include "admin/coverage.h"
#include "network/network.h"

namespace relaymesh::admin {

/// The time for which the ledger may lack bytes, and the most that these could be.
///
/// A bank's bytes may cross any link between relays, and its own and its peers' links. Each link carries them at its
/// capacity or at that of all the bank's own links, whichever is less, for the whole of the gap.
class UnknownTime {
 public:
  struct Entry {
    NodeId bank{};
    Gap gap;
    double most_dollars = 0;
  };

  struct Bound {
    double bytes = 0;
    double dollars = 0;
  };

  /// For each map that was in force, before any gap. A link has the highest of its capacities and prices.
  void add_map(const network::Network& network);
  /// A map was lost, so any two banks may have had a session.
  void add_lost_map() { has_lost_map_ = true; }
  /// Returns the bound of the gap in dollars.
  double add(NodeId bank, const Gap& gap);

  [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }
  [[nodiscard]] double most_dollars() const;
  /// On one link in that time, for gaps of every kind.
  [[nodiscard]] Bound on_link(NodeId from, NodeId to, Period period) const;
  /// A sentence.
  [[nodiscard]] std::string summary() const;
  /// In the form of a file of stops.
  [[nodiscard]] std::string csv(const network::Network& newest) const;

 private:
  [[nodiscard]] Bound each_second(NodeId bank, const network::Link& link) const;

  std::map<std::pair<NodeId, NodeId>, network::Link> links_;
  /// These three are by bank.
  std::map<NodeId, double> own_mbps_;
  std::map<NodeId, std::set<NodeId>> peers_;
  std::map<NodeId, double> dollars_a_second_;
  bool has_lost_map_ = false;
  std::vector<Entry> entries_;
  /// The length of all gaps, by day and bank.
  std::map<std::pair<node::Day, NodeId>, double> seconds_;
};

}  // namespace relaymesh::admin
