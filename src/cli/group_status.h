#pragma once

#include <boost/json/value.hpp>

#include "base/result.h"
#include "group/types.h"

namespace relaymesh::cli {

/// Prints the answer of `GET /v1/group`. Fails if a shard is not served.
Status print_group_status(const boost::json::value& answer, bool as_json);

/// The members that the answer lists. Empty if it is not a group's status with sites.
std::vector<group::Listing> listings_in_status(const boost::json::value& answer);

}  // namespace relaymesh::cli
