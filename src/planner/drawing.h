#pragma once

#include <string>

#include "planner/plan.h"

namespace relaymesh::planner {

/// A certified plan as one `<svg>` element with no outside assets: its routes, each link's rate at `session.mbps`,
/// the relays that recode, and the thinnest cut. Names are escaped, so it may go into a page as it is.
std::string draw_svg(const network::Network& network, const network::Session& session, const Plan& plan);

}  // namespace relaymesh::planner
