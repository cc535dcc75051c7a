#pragma once

#include "lab/banks/payload.h"
#include "lab/options.h"
#include "lab/record.h"

namespace relaymesh::lab {

struct RunOptions {
  /// Gives a large mesh under churn its `whole_run` too. It is off since that takes an allocation for every change in
  /// the faults. Turn it on for a figure to publish. See journal/bill-under-faults.md.
  bool exact_optimum = false;
  PayloadKind payload = PayloadKind::kRandom;
  /// How long after the trace ends the banks keep trying.
  double patience_seconds = 60;
  /// If not zero, the idle mesh is metered for this long after the run.
  double idle_seconds = 0;
  /// Seconds since 1970 at which every host starts the trace. With zero, it starts when the mesh is ready.
  double start_at = 0;
};

/// Starts this host's nodes, plays its share of the trace and faults, and stops them.
Result<Record> play(const Workload& workload, MeshOptions mesh_options, const RunOptions& options);

}  // namespace relaymesh::lab
