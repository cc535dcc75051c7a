#pragma once

#include "gateway/api/call.h"
#include "io/metrics.h"

namespace relaymesh::gateway {

/// Of all workers, while the API exists.
void gather_metrics(Control& control, std::function<void(io::Metrics)> reply);

}  // namespace relaymesh::gateway
