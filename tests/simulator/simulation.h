#pragma once

#include "simulator/faults.h"

namespace relaymesh::simulator {

/// What runs did, to show that they reach what they are meant to.
struct Totals {
  uint64_t batches = 0;
  uint64_t generations = 0;
  uint64_t recoded_generations = 0;
  uint64_t resent_generations = 0;
};

struct Outcome {
  std::optional<Violation> violation;
  crypto::Digest fingerprint;
  Totals totals;
  /// As the checker counts it. Zero where the faults go beyond z.
  Duration longest_stall{};
  /// From the last cut to its refusal. Zero without one.
  Duration time_to_refuse{};
  /// A resend was excused, as a random code's shortfall by chance.
  bool was_unlucky = false;
  /// The recoded generations among which one could have been.
  uint64_t chances = 0;
  // Under overload:
  Duration longest_wait{};              ///< Of symbols at one node.
  Duration most_behind{};               ///< Of a session, behind its reserved rate.
  std::optional<double> share_carried;  ///< Of what the mesh could.
};

Scenario scenario_of(uint64_t seed);

/// One run: traffic under faults, then a calm in which everything must be delivered. The seed decides all of it.
Outcome simulate(uint64_t seed, bool with_cut, const Reading& reading = {});

}  // namespace relaymesh::simulator
