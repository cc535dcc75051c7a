#pragma once

#include <set>

#include "lab/workload.h"

namespace relaymesh::lab {

/// Those in which the trace offers over twice as much as in its median second, three or more in a row.
std::set<size_t> rush_seconds(const Workload& workload);

inline size_t second_of(const Batch& batch) { return static_cast<size_t>(batch.due_ms / 1e3); }

}  // namespace relaymesh::lab
