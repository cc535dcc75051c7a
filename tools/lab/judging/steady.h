#pragma once

#include "lab/judging/bill.h"

namespace relaymesh::lab {

/// What some times cost, all together, beside the optimum of the relays that worked at each moment.
struct Spending {
  double ms = 0;
  double payload_bytes = 0;  ///< That left their senders in those times.
  double optimum_bytes = 0;
  double optimum_dollars = 0;
  /// In IP bytes, without attackers' junk.
  double wire_bytes = 0;
  double wire_dollars = 0;
  /// Whether promise 5 applies: the mesh's own plans, and enough traffic to drown the fixed costs.
  bool is_judged = false;

  [[nodiscard]] double bytes_of_optimum() const { return ratio(wire_bytes, optimum_bytes); }
  [[nodiscard]] double dollars_of_optimum() const { return ratio(wire_dollars, optimum_dollars); }
};

inline constexpr double kLeastSteadyBytes = 50e6;

struct SteadyState {
  /// The times in which the faults had not changed for `kRecoveryMs`.
  Spending between_faults;
  Spending under_lasting_faults;
  /// Only if it takes little work, or the setup asks for it.
  std::optional<Spending> whole_run;
};

SteadyState measure_steady_state(const Workload& workload, const Record& record);

}  // namespace relaymesh::lab
