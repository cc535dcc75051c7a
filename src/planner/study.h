#pragma once

#include "base/result.h"
#include "planner/allocation.h"
#include "planner/baselines.h"

namespace relaymesh::planner {

/// What a person asks of the allocator.
struct Question {
  /// Bank names that select sessions. Empty selects all. A pair that is not declared is planned with no reserved rate.
  std::string from;
  std::string to;
  /// What if the selected sessions had these instead?
  std::optional<uint32_t> z;
  std::optional<network::FailureUnit> unit;
  /// What if these were lost? Each is a node, a link `a>b` or `carrier:NAME`.
  std::vector<std::string> without;
  bool alone = false;
  bool recoding = true;
  size_t threads = 0;
};

/// The answer for one selected session.
struct Finding {
  network::Session session;
  Verdict verdict;
  Baselines baselines;
  /// Its stripes alone, with z counted each way. Worked out if it counts carriers, or few sessions are selected.
  std::optional<double> by_relay_per_gb;
  std::optional<double> by_carrier_per_gb;
  /// In a what-if, the cost as things stand, unless the session is refused even so.
  std::optional<double> before_per_gb;
};

/// Costs are for the plans of full-size generations, and weighted by reserved rate.
struct Totals {
  size_t feasible = 0;
  size_t recoded = 0;
  size_t slowed = 0;
  double mbps = 0;
  double planned_per_gb = 0;
  double optimum_per_gb = 0;
  Baselines baselines;
};

/// Over the selected sessions that are feasible both ways.
struct Change {
  double before_per_gb = 0;
  double after_per_gb = 0;
};

struct Study {
  /// Up to this many sessions are described in full.
  static constexpr size_t kFewSessions = 20;

  std::vector<Finding> findings;
  Totals totals;
  /// For every session that was planned, selected or not. See Allocation.
  size_t sessions_planned = 0;
  double stripes_per_gb = 0;
  double stripes_bound_per_gb = 0;
  /// Only in a what-if.
  std::optional<Change> change;
};

Result<Study> study(const network::Network& network, const Question& question);

}  // namespace relaymesh::planner
