#pragma once

#include "planner/recoding/cut_lp.h"

namespace relaymesh::planner::recoding {

/// An acyclic plan among the same nodes that costs less once each link in use costs `link_fee` too, in the terrain's
/// prices. It is the same plan if none was found.
Shares on_fewer_links(const Terrain& terrain, const Shares& shares, double link_fee, Accuracy accuracy = {});

}  // namespace relaymesh::planner::recoding
