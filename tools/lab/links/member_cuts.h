#pragma once

#include "group/ports.h"
#include "lab/board.h"

// Cuts a member off from the rest of its group. Its bank's clients still reach it, which is the harder case.

namespace relaymesh::lab {

/// `first` is the slot of the bank's member 1, which the others follow.
std::unique_ptr<group::Network> with_cuts(std::unique_ptr<group::Network> network, const Board& board, NodeId first,
                                          const NodeSlot& self);
std::unique_ptr<group::Register> with_cuts(std::unique_ptr<group::Register> shared, Runtime& runtime,
                                           const NodeSlot& self);

}  // namespace relaymesh::lab
