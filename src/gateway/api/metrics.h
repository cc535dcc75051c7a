#pragma once

#include "gateway/api/call.h"
#include "io/metrics.h"

namespace relaymesh::gateway {

void write_metrics(io::Metrics& metrics, const ApiState& api);

}  // namespace relaymesh::gateway
