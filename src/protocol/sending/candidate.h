#pragma once

#include "planner/billing.h"
#include "protocol/plans/live_plan.h"

namespace relaymesh::protocol {

/// A certified plan that a session may send on.
struct Candidate {
  Candidate(const network::Network& network, planner::Plan certified);

  planner::Plan plan;
  planner::Tariff tariff;
  double full_size_dollars = tariff.dollars(kMaxGenerationBytes);
  double link_bytes = planner::link_bytes(plan);
  double bottleneck_mbps;
  size_t most_bytes;  ///< In one generation.
  /// What sending the plan over each of its links costs, near enough.
  double install_dollars = 0;
  /// As Outlook gives it.
  double exposure = 0;
  /// For the reserved rate. Found when it is first used.
  std::optional<bool> has_room;
  /// Its signed form, once it has been used.
  std::shared_ptr<LivePlan> live;
};

}  // namespace relaymesh::protocol
