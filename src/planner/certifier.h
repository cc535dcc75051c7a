#pragma once

#include "base/result.h"
#include "planner/plan.h"

namespace relaymesh::planner {

/// Proves that a plan from anyone is well formed, within the limits, on links that the session may use, and
/// delivers in whole symbols without any z relays or carriers. Shares no code with the optimisers.
Status certify(const network::Network& network, const network::Session& session, const Plan& plan);

}  // namespace relaymesh::planner
