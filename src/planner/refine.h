#pragma once

#include "planner/conditions.h"
#include "planner/plan.h"

namespace relaymesh::planner {

/// Runs the recoding LP for one session alone. Gives its stripes and whichever recoded plans beat them, all
/// certified, or no plans if the session is infeasible. Slow, deterministic and thread-safe.
Advice refine(const network::Network& network, const network::Session& session, const Conditions& conditions = {});

}  // namespace relaymesh::planner
