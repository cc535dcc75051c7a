#pragma once

#include "simulator/simulation.h"

namespace relaymesh::simulator {

/// One run in which several banks offer more than their shared links carry. The seed decides all of it.
Outcome simulate_overload(uint64_t seed, const Reading& reading);

}  // namespace relaymesh::simulator
