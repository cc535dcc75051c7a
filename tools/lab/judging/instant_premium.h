#pragma once

#include "lab/record.h"
#include "planner/instant.h"

namespace relaymesh::lab {

/// What instant channels add to the optimum, at the prices that `plan` gives while nothing fails.
class InstantPremium {
 public:
  InstantPremium(const Workload& workload, const Record& record);

  /// For the leases of that time, and the batches that fell due in it.
  [[nodiscard]] planner::LinkCost during(double from_ms, double until_ms) const;

 private:
  double closed_ms_;
  planner::LinkCost each_second_;
  std::multimap<double, planner::LinkCost> batches_;  ///< By when they fell due.
};

}  // namespace relaymesh::lab
