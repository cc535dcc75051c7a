#pragma once

#include "lab/record.h"

namespace relaymesh::lab {

/// The times between faults, all together. A fault of the coordinator is none, since that is off the data path.
struct SteadyState {
  double ms = 0;
  /// What left its sender in those times.
  uint64_t payload_bytes = 0;
  double optimum_bytes = 0;
  double optimum_dollars = 0;
  /// In IP bytes.
  double wire_bytes = 0;
  double wire_dollars = 0;
};

SteadyState measure_steady_state(const Workload& workload, const Record& record);

}  // namespace relaymesh::lab
