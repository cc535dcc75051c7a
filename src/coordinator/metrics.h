#pragma once

#include "coordinator/overview.h"
#include "io/metrics.h"

namespace relaymesh::coordinator {

void write_metrics(io::Metrics& metrics, const Overview& overview);

}  // namespace relaymesh::coordinator
