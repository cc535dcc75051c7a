#pragma once

#include <string>

#include "planner/plan.h"

namespace relaymesh::planner {

/// A certified plan as one `<svg>` element with no outside assets: its routes, each link's rate at `session.mbps`,
/// the relays that recode, and the thinnest cut. Names are escaped, so it may go into a page as it is.
/// `per_gb` is the price to show, if not that of these symbols.
std::string draw_svg(const network::Network& network, const network::Session& session, const Plan& plan,
                     std::optional<double> per_gb = {});

}  // namespace relaymesh::planner
