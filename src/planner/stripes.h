#pragma once

#include <optional>
#include <tl/expected.hpp>

#include "planner/conditions.h"
#include "planner/plan.h"
#include "planner/priced_graph.h"
#include "planner/refusal.h"

namespace relaymesh::planner {

struct Brevity {
  uint32_t source_symbols = 1;
  double frame_bytes = 0;
  double link_price_per_gb = 0;  ///< The session's mean.
};

/// The cheapest stripes that carry the session's rate alone, survive its z and obey its policy. If the search finds
/// none, and no proof that there are none, it gives the fastest that it did find, and the session must slow. So
/// kNotFound means no stripes at any rate. They keep to its `max_ms` if any are found that do, and that refuses
/// nothing.
tl::expected<Plan, Refusal> plan_stripes(const network::Network& network, const network::Session& session,
                                         const Conditions& conditions = {});

/// The same, and quicker for many sessions. The graph runs along the links' directions only.
tl::expected<Plan, Refusal> plan_stripes(const PricedGraph& graph, const network::Session& session);

/// The cheapest stripes that carry the whole rate within `room`, which must also hold the standby route of a session
/// that has one. It never slows a session and seeks no proof about capacity, so it refuses with kCut or kNotFound.
tl::expected<Plan, Refusal> plan_stripes(const PricedGraph& graph, const network::Session& session, const Room& room);

/// The same with every count of source symbols, which takes several times as long.
tl::expected<Plan, Refusal> closest_stripes(const PricedGraph& graph, const network::Session& session,
                                            const Room& room);

/// For a session that `plan_stripes` did not fit: searches harder, and then at lower rates. Never slower than `known`.
PacedPlan fastest_stripes(const PricedGraph& graph, const network::Session& session, const Room& room, Plan known);

/// Equal stripes for small generations, with each link priced for its frame too. None if they do not fit, or if z
/// counts carriers.
std::optional<Plan> short_stripes(const PricedGraph& graph, const network::Session& session, const Room& room,
                                  const Brevity& brevity);

/// Whether none of the routes is over the session's `max_ms`.
bool is_in_time(const network::Network& network, const network::Session& session, std::span<const Stripe> stripes);

/// The slowest of the z+1 disjoint routes that are quickest together, whatever they carry. The session has so many.
double quickest_ms(const PricedGraph& graph, const network::Session& session);

/// What no stripes for a feasible session beat, at the graph's prices: their cost with z counted in relays, and no
/// limit on capacity or the plan's size.
double least_stripes_per_gb(const PricedGraph& graph, const network::Session& session);

}  // namespace relaymesh::planner
