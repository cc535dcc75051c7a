#pragma once

#include "lab/board.h"

// On machines of their own, nodes would not compete. Here a busy gateway's thread would get no more of a crowded
// processor than each of hundreds of other nodes.

namespace relaymesh::lab {

/// For a relay, before it has any other thread.
void give_way_to_gateways(const Board& board);
/// For any node, among so many banks that the small ones are a crowd too.
void give_way_to_hubs(const Board& board, const network::Network& network, NodeId self);

}  // namespace relaymesh::lab
