#pragma once

#include "gateway/call.h"
#include "io/metrics.h"

namespace relaymesh::gateway {

void write_metrics(io::Metrics& metrics, const Gateway& gateway, const RefusalCounts& refusals);

}  // namespace relaymesh::gateway
