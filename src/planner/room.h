#pragma once

#include <vector>

#include "planner/plan.h"

namespace relaymesh::planner {

/// The capacity that one session may use.
struct Room {
  std::vector<double> link_mbps;  ///< By link.
  std::vector<double> node_mbps;  ///< By node: all that it sends.
};

/// The whole capacity of every link and node.
Room idle_room(const network::Network& network);

}  // namespace relaymesh::planner
