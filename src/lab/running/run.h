#pragma once

#include "lab/banks/payload.h"
#include "lab/options.h"
#include "lab/record.h"

namespace relaymesh::lab {

struct RunOptions {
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
