#pragma once

#include "lab/judging/timings.h"

namespace relaymesh::lab {

/// When the banks were done with one part of their work.
struct Finishes {
  double half_ms = 0;
  double nine_tenths_ms = 0;
  double last_ms = 0;
  std::string last;
};

/// What some batches waited for, from their due times to their receipts.
struct Breakdown {
  double mean_ms = 0;
  double least_mean_ms = 0;
  /// Shares of that time, by what held their sessions.
  std::map<std::string, double> held_by;
  /// Shares of the batches whose plans had no fault meanwhile, at most z, and more.
  std::array<double, 3> by_faults{};
  std::string busiest_sender;
  double from_that_sender = 0;
};

/// The load of all relays, or of all gateways.
struct RoleLoad {
  NodeLoad sum;  ///< But for its busiest thread, which is the one that ran most in any of them.
  std::string busiest;
};

/// Where a run's time went, beside the least that its map allows.
struct TimeSpent {
  /// A batch's least wait is the round trip of the quickest route, and its session's bytes in order at the rate of the
  /// narrower bank's links. It has no surplus, fault, disk or other session.
  Spread least;
  double least_last_receipt_ms = 0;
  Finishes sent;  ///< The last of a bank's symbols left it.
  Finishes receipted;
  Breakdown all;
  Breakdown slowest;  ///< The hundredth that waited longest.
  RoleLoad relays;
  RoleLoad gateways;
};

/// Of the batches that have receipts.
TimeSpent account_for_time(const Workload& workload, const Record& record);

}  // namespace relaymesh::lab
