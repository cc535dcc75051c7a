#pragma once

#include "lab/judging/truth.h"

// Promises 1 to 4, judged from a record and nothing else.

namespace relaymesh::lab {

struct BatchCounts {
  uint64_t submitted = 0;
  uint64_t acknowledged = 0;
  uint64_t refused = 0;
  uint64_t unacknowledged = 0;
  uint64_t retried = 0;
  /// Not in `retried`. A gateway rightly stops its session to a bank that forges history.
  uint64_t retried_with_bad_banks = 0;
  /// With a receipt, at a gateway that neither served nor denied them.
  uint64_t unread = 0;
  /// The part of `refused` whose session was surely feasible when the banks gave up.
  uint64_t never_served = 0;
};

struct Violations {
  uint64_t wrong_bytes = 0;
  uint64_t lost = 0;
  uint64_t out_of_order = 0;
  uint64_t duplicates = 0;
  uint64_t wrongly_refused = 0;
  uint64_t sent_while_infeasible = 0;
  uint64_t thin_surplus = 0;
  uint64_t unsound_receipts = 0;
  uint64_t wrongly_named = 0;
  uint64_t against_policy = 0;

  bool operator==(const Violations&) const = default;
};

struct Verdict {
  BatchCounts batches;
  Violations violations;
  /// The sampled generations to which `thin_surplus` applies.
  uint64_t generations_checked = 0;
  uint64_t honest_relays_named = 0;
  /// The part of `wrongly_refused` that was answered `422`. Overload explains only the rest.
  uint64_t wrongly_infeasible = 0;
  /// The first few violations of each kind, in words.
  std::vector<std::string> examples;
  /// What could not be judged, and why.
  std::vector<std::string> skipped;
};

/// The record is of this workload, and of all its hosts.
Verdict judge(const Workload& workload, const Record& record);

}  // namespace relaymesh::lab
