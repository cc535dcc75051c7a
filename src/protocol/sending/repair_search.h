#pragma once

#include "planner/claim.h"
#include "planner/stripes.h"
#include "protocol/sending/candidate.h"

namespace relaymesh::protocol {

/// What a search for stripes that go round the failures has found.
struct Repair {
  std::shared_ptr<Candidate> stripes;  ///< Certified. Null if the failures leave none.
  std::optional<double> shares;        ///< Of the spare, that they need. None if they need the whole room.
  uint64_t outlook_version = 0;
};

/// Owns all that the search reads, and none of that changes. So it can run on any thread.
struct RepairSearch {
  [[nodiscard]] Repair run() const;

  std::shared_ptr<const planner::PricedGraph> graph;
  uint64_t outlook_version = 0;
  network::Session session;
  double reserved_mbps = 0;
  std::optional<planner::CapacityClaim> claim;  ///< None if the spare is not known.
};

}  // namespace relaymesh::protocol
