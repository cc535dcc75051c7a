#pragma once

#include <optional>
#include <tl/expected.hpp>

#include "planner/conditions.h"
#include "planner/plan.h"
#include "planner/priced_graph.h"

namespace relaymesh::planner {

enum class RefusalReason : uint8_t {
  kCut,       ///< At most z relays or carriers separate the banks.
  kCapacity,  ///< The declared rate does not fit, even alone.
};

struct Refusal {
  RefusalReason reason = RefusalReason::kCut;
  std::vector<NodeId> cut;  ///< The open relays that limit the session.
};

struct Brevity {
  uint32_t source_symbols = 1;
  double frame_bytes = 0;
  double link_price_per_gb = 0;  ///< The session's mean.
};

/// The cheapest stripes that carry the session's rate alone and survive its z.
tl::expected<Plan, Refusal> plan_stripes(const network::Network& network, const network::Session& session,
                                         const Conditions& conditions = {});

/// The same, and quicker for many sessions. The graph runs along the links' directions only.
tl::expected<Plan, Refusal> plan_stripes(const PricedGraph& graph, const network::Session& session);

/// The same within `room`, which must also hold the standby route of a session that has one.
tl::expected<Plan, Refusal> plan_stripes(const PricedGraph& graph, const network::Session& session, const Room& room);

/// Equal stripes for small generations, with each link priced for its frame too. None if they do not fit, or if z
/// counts carriers.
std::optional<Plan> short_stripes(const PricedGraph& graph, const network::Session& session, const Room& room,
                                  const Brevity& brevity);

/// What no stripes for a feasible session beat, at the graph's prices: their cost with z counted in relays, and no
/// limit on capacity or the plan's size.
double least_stripes_per_gb(const PricedGraph& graph, const network::Session& session);

}  // namespace relaymesh::planner
