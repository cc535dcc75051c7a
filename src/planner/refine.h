#pragma once

#include <stop_token>

#include "base/bytes.h"
#include "planner/conditions.h"
#include "planner/plan.h"
#include "planner/priced_graph.h"

namespace relaymesh::planner {

/// Runs the recoding LP for one session alone. Gives its stripes and whichever recoded plans beat them, all
/// certified, or no plans if the session is infeasible. Slow, deterministic and thread-safe.
Advice refine(const network::Network& network, const network::Session& session, const Conditions& conditions = {});

struct Refinement : Advice {
  Load optimum_load;  ///< What the plan that `optimum_per_gb` is for would take.
  /// With `earlier`: the record of this search, and whether it was one of those.
  Bytes trail;
  bool was_retraced = false;
};

/// A short search takes under a third of the time, and finds about seven eighths of the saving.
enum class Search : uint8_t { kFull, kShort };

/// The same, from certified stripes that fit the room. So does every plan given, at `session.mbps`. Effort follows
/// the session's share of the network's traffic, and never the clock.
/// The trails of `earlier` searches for the session save time, and change no result.
Refinement refine_within(const network::Network& network, const network::Session& session, const Plan& stripes,
                         const Conditions& conditions, const Room& room, std::stop_token stop = {},
                         const std::vector<Bytes>* earlier = nullptr, Search search = Search::kFull);

/// Solves the LP on what the conditions leave of a recoded plan, and on the stripes that stand in for it, with a
/// short search for other links. Gives certified recoded plans that beat those stripes, or none.
std::vector<Plan> mend(const network::Network& network, const network::Session& session, const Plan& broken,
                       const Conditions& conditions, const Room& room);

/// A quick estimate of the optimum for a session alone: a few rounds of the search, from its stripes and these links.
/// Nothing if it is infeasible.
std::optional<double> estimate_per_gb(const PricedGraph& graph, const network::Session& session,
                                      const Conditions& conditions, std::vector<LinkId> hints);

}  // namespace relaymesh::planner
