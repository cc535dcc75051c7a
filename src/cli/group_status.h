#pragma once

#include <boost/json/value.hpp>

#include "base/result.h"

namespace relaymesh::cli {

/// Prints the answer of `GET /v1/group`. Fails if a shard is not served.
Status print_group_status(const boost::json::value& answer, bool as_json);

}  // namespace relaymesh::cli
