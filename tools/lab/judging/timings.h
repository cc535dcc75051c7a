#pragma once

#include "lab/judging/episodes.h"
#include "lab/judging/truth.h"

namespace relaymesh::lab {

/// Milliseconds. All zero if there are none.
struct Spread {
  uint64_t count = 0;
  double p50 = 0;
  double p99 = 0;
  double max = 0;

  static Spread of(std::vector<double> values);
};

/// From each batch's due time to its receipt. One with none counts until the run ended, unless it was rightly refused.
struct Waits {
  Spread all;
  Spread under_64kb;
  Spread under_1mb;  ///< From 64 kB.
  Spread larger;
  double longest_stall_ms = 0;
};

/// How the mesh answered one kind of fault on relays.
struct Response {
  /// For each session with the relay in its plan, from the first moment that it had both the fault and a batch
  /// pending, until it had a plan without the relay. One that never did counts until the fault ended.
  Spread rerouted;
  uint64_t never_rerouted = 0;  ///< Of those that had the grace time for it.
  uint64_t ended_first = 0;     ///< The others that never did.
  uint64_t rerouted_unprotected = 0;
  /// For each fault, until the first gateway named the relay.
  Spread named;
  uint64_t faults = 0;
};

struct Timings {
  Waits waits;
  /// Only the batches whose session had at most z faults on its plans while they were pending.
  Waits waits_within_z;
  /// Batches count by the second in which they were due.
  std::set<size_t> rush_seconds;
  Waits waits_in_rush;
  Waits waits_outside_rush;
  Spread replans;
  std::map<std::string, Response> responses;  ///< By action or misbehaviour.
  /// `rerouted` again, for relays that were killed or wiped, and for those that were paused, cut off or dropped all.
  Spread leaving_dead;
  Spread leaving_silent;
  /// By the fault on a member. For each session of its bank, the longest wait during the fault of a batch that was
  /// pending in its first second.
  std::map<std::string, Spread> resuming;
  double last_receipt_ms = 0;
  /// From a sampled generation's launch until the last of its symbols that reached the receiver.
  Spread last_stripe;
  Spread last_stripe_without_faults;  ///< On its plan, in that time or the grace before.
  std::vector<Episode> worst_stalls;
  std::vector<Episode> slowest_batches;
  std::vector<Episode> latest_stripes;
};

Timings measure_timings(const Workload& workload, const Record& record);

}  // namespace relaymesh::lab
