#pragma once

#include <optional>

#include "planner/budget.h"
#include "planner/priced_graph.h"
#include "planner/refusal.h"

namespace relaymesh::planner {

/// Looks for a proof that no plan, of stripes or recoded, carries the session's rate on an idle network: z failures
/// that leave a cut too narrow, or a sender that cannot send its surplus. Finding none proves nothing.
std::optional<Refusal> prove_too_fast(const PricedGraph& graph, const network::Session& session, Budget budget);

}  // namespace relaymesh::planner
