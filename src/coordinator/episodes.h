#pragma once

#include "coordinator/history_reading.h"

namespace relaymesh::coordinator {

/// The answer to `GET /v1/history`: failures that began together, by carrier and region, each with the banks that
/// waited and what was spent meanwhile. Gaps and new maps stand among them, in the order of time.
std::string episodes_json(const Past& past, TimeSpan period);

}  // namespace relaymesh::coordinator
