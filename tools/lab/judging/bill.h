#pragma once

#include "lab/record.h"

namespace relaymesh::lab {

/// Zero if there is nothing to divide by.
constexpr double ratio(double part, double whole) { return whole == 0 ? 0 : part / whole; }

/// What a run cost, beside what it might have.
struct Bill {
  uint64_t payload_bytes = 0;  ///< Of the acknowledged batches.
  LinkTotals metered;
  uint64_t kernel_bytes = 0;
  /// The gateways' own account, from the start of the trace.
  GatewayTotals claimed;

  double optimum_bytes = 0;
  double optimum_dollars = 0;
  double one_path_dollars = 0;
  double z_plus_1_copies_dollars = 0;
  double three_copies_dollars = 0;

  [[nodiscard]] double meters_over_kernel() const {
    return ratio(metered.bytes + metered.rejected_bytes, kernel_bytes);
  }
  [[nodiscard]] double payload_over_stream() const { return ratio(payload_bytes, claimed.stream_bytes); }
  /// The bill in IP bytes, over what a baseline for the payload would cost for the compressed streams.
  [[nodiscard]] double after_compression(double baseline_dollars) const {
    return ratio(metered.wire_dollars, baseline_dollars) * payload_over_stream();
  }
};

/// A standby session's optimum is its single path.
Optimum optimum_of(const network::Network& network, const Record& record, SessionIndex session);

Bill draw_up_bill(const Workload& workload, const Record& record);

}  // namespace relaymesh::lab
