#pragma once

#include "group/ports.h"
#include "lab/board.h"
#include "lab/sites.h"

// Cuts a member off from the rest of its group. Its bank's clients still reach it, which is the harder case.

namespace relaymesh::lab {

/// Those of one site that are cut off still hear each other. It also delays what goes to another site.
std::unique_ptr<group::Network> with_cuts(std::unique_ptr<group::Network> network, Runtime& runtime, const Board& board,
                                          NodeId slot, uint32_t member, const Sites& sites);
std::unique_ptr<group::Register> with_cuts(std::unique_ptr<group::Register> shared, Runtime& runtime,
                                           const NodeSlot& self);

}  // namespace relaymesh::lab
