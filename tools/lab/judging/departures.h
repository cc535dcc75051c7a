#pragma once

#include "lab/record.h"

namespace relaymesh::lab {

/// Payload that left its sender for the first time, evenly over a short time.
struct Departure {
  SessionIndex session = 0;
  double from_ms = 0;
  double until_ms = 0;
  double bytes = 0;

  [[nodiscard]] double bytes_during(double start_ms, double end_ms) const;
};

/// Shares out each session's accepted batches over the times at which its generations left. How much there was comes
/// from the trace, so nothing that a gateway adds counts as payload.
std::vector<Departure> departures_in(const Workload& workload, const Record& record);

}  // namespace relaymesh::lab
