#pragma once

#include "planner/conditions.h"
#include "planner/plan.h"
#include "planner/room.h"

namespace relaymesh::planner {

/// Runs the recoding LP for one session alone. Gives its stripes and whichever recoded plans beat them, all
/// certified, or no plans if the session is infeasible. Slow, deterministic and thread-safe.
Advice refine(const network::Network& network, const network::Session& session, const Conditions& conditions = {});

/// The same, from certified stripes that fit the room. So does every plan given, at `session.mbps` and with its spare
/// symbol. Effort follows the session's share of the network's traffic, and never the clock.
Advice refine_within(const network::Network& network, const network::Session& session, const Plan& stripes,
                     const Conditions& conditions, const Room& room);

/// Solves the LP on what the conditions leave of a recoded plan, and on the stripes that stand in for it, with no
/// search for other links. Gives certified recoded plans that beat those stripes, or none.
std::vector<Plan> mend(const network::Network& network, const network::Session& session, const Plan& broken,
                       const Conditions& conditions, const Room& room);

}  // namespace relaymesh::planner
