#pragma once

#include "admin/ledger.h"
#include "planner/study.h"

namespace relaymesh::admin {

/// What the ledger says that one session carried, beside what was declared for it.
struct MeasuredRate {
  std::string from;
  std::string to;
  /// Nothing if the network that is being planned has no such session.
  std::optional<double> declared_mbps;
  double mean_mbps = 0;
  double busiest_day_gb = 0;
  /// At the mean rate and the planned price. Nothing without a plan.
  std::optional<double> dollars_per_month;

  [[nodiscard]] double gb_per_month() const;
  /// How long the busiest day's payload takes at the declared rate.
  [[nodiscard]] std::optional<double> hours_at_declared() const;
};

/// Sums each session's payload by day. Its mean is taken from the first day on which a page's map had it, until `now`.
/// Banks go by their names, so the network need not be the ledger's map.
class PayloadByDay {
 public:
  void add(const network::Map& newest, const CheckedPage& checked);
  /// A month at the mean rate of each session that carried anything, and zero for an idle one that the ledger's
  /// map has and that declares no volume.
  [[nodiscard]] std::map<std::pair<NodeId, NodeId>, double> gb_per_month(const network::Network& network,
                                                                         const network::Map& newest,
                                                                         WallTime now) const;
  /// For the sessions that the question selects, and those of the ledger that it would if they were declared. The most
  /// hours come first.
  [[nodiscard]] std::vector<MeasuredRate> beside(const network::Network& network, const planner::Question& question,
                                                 const planner::Study& study, WallTime now) const;

 private:
  using Names = std::pair<std::string, std::string>;

  [[nodiscard]] double seconds_measured(const Names& names, WallTime now) const;

  std::map<Names, std::map<node::Day, double>> bytes_;
  std::map<Names, node::Day> first_days_;
  /// By version, so that a map's sessions are gone through once for a day, and not for each page.
  std::set<std::pair<uint64_t, node::Day>> noted_maps_;
};

}  // namespace relaymesh::admin
