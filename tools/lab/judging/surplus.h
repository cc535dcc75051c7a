#pragma once

#include "lab/judging/truth.h"

namespace relaymesh::lab {

struct SurplusFindings {
  uint64_t checked = 0;
  /// Sampled generations that were not judged, by the cause.
  uint64_t beyond_z = 0;
  uint64_t too_late = 0;
  uint64_t too_many_cases = 0;
  /// Each that was thin, in words.
  std::vector<std::pair<SessionIndex, std::string>> thin;
};

/// Judges whether the sampled generations, as each next node accepted them, would have survived any z relays. Faults
/// that a generation really met count among those z. Also finds batches that went on a probe's plan.
SurplusFindings check_surplus(const Workload& workload, const Record& record, const Truth& truth);

}  // namespace relaymesh::lab
