#pragma once

#include "simulator/banks.h"

namespace relaymesh::simulator {

/// Ends a run that has recovered. Under a trickle of batches it fails so many relays of one tier that the cut condition
/// breaks, and later restores them. The sessions must doubt, refuse and accept again at the right times, whatever they
/// have been through. Returns how long the slower one took to turn batches away.
Duration try_a_cut(testing::VirtualMesh& mesh, const World& world, Fleet& fleet, std::deque<Banks>& banks, Log& log);

}  // namespace relaymesh::simulator
