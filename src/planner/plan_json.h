#pragma once

#include <boost/json/object.hpp>

#include "planner/plan.h"

namespace relaymesh::planner {

/// `kind`, `source_symbols` and `links`, with nodes by name.
boost::json::object plan_json(const network::Network& network, const Plan& plan);

}  // namespace relaymesh::planner
