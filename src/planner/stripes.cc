#include "planner/stripes.h"

#include <algorithm>

#include "base/result.h"
#include "planner/billing.h"
#include "planner/ceiling.h"
#include "planner/stripe_search.h"

namespace relaymesh::planner {
namespace {

using network::Session;
using Counts = StripeSearch::Counts;

constexpr int64_t kStepsForProof = 8'000'000;
constexpr int kSlowingSteps = 10;
constexpr double kStripesNearEnough = 0.995;

tl::expected<Plan, Refusal> search(const PricedGraph& graph, const Session& session, const Room& room, Counts counts) {
  if (!graph.draining().empty()) {
    if (auto plan = StripeSearch(graph, session, {.room = &room, .spares_draining = true}).run(counts)) return plan;
  }
  return StripeSearch(graph, session, {.room = &room}).run(counts);
}

PacedPlan fastest(const PricedGraph& graph, const Session& session, const Room& room, Plan known) {
  PacedPlan best = fastest_within(graph.network(), room, session, std::move(known));
  if (!best.slowed_by) return best;
  if (auto plan = search(graph, session, room, Counts::kEvery)) return {std::move(*plan), session.mbps};
  double too_fast = session.mbps;
  for (int step = 0; step < kSlowingSteps && best.mbps < too_fast * kStripesNearEnough; ++step) {
    const double mbps = std::max((best.mbps + too_fast) / 2, too_fast * (1 - 0.02 * (1 << step)));
    if (auto plan = search(graph, at_rate(session, mbps), room, Counts::kUsual)) {
      best = fastest_within(graph.network(), room, session, std::move(*plan));
    } else {
      too_fast = mbps;
    }
  }
  return best;
}

tl::expected<Plan, Refusal> alone(const PricedGraph& graph, const Session& session) {
  const Room& room = graph.capacity();
  auto plan = search(graph, session, room, Counts::kUsual);
  if (plan || plan.error().reason == RefusalReason::kCut) return plan;
  if (session.surplus == network::Surplus::kStandby) {
    // A standby route that is too narrow slows a session, but the cut condition alone decides if it is feasible.
    Session in_full = session;
    in_full.surplus = network::Surplus::kFull;
    return alone(graph, in_full);
  }
  if (auto proof = prove_too_fast(graph, session, Budget(kStepsForProof))) return tl::unexpected(std::move(*proof));
  if (session.mbps == 0) return plan;
  RM_ASSIGN(Plan at_any_rate, search(graph, at_rate(session, 0), room, Counts::kUsual));
  return fastest(graph, session, room, std::move(at_any_rate)).plan;
}

}  // namespace

tl::expected<Plan, Refusal> plan_stripes(const PricedGraph& graph, const Session& session, const Room& room) {
  return search(*SessionGraph(graph, session.policy), session, room, Counts::kUsual);
}

tl::expected<Plan, Refusal> closest_stripes(const PricedGraph& graph, const Session& session, const Room& room) {
  return search(*SessionGraph(graph, session.policy), session, room, Counts::kBest);
}

PacedPlan fastest_stripes(const PricedGraph& graph, const Session& session, const Room& room, Plan known) {
  return fastest(*SessionGraph(graph, session.policy), session, room, std::move(known));
}

tl::expected<Plan, Refusal> plan_stripes(const PricedGraph& graph, const Session& session) {
  auto plan = alone(*SessionGraph(graph, session.policy), session);
  if (plan || session.policy.empty() || plan.error().reason == RefusalReason::kNotFound) return plan;
  Session anywhere = session;
  anywhere.policy = {};
  if (alone(graph, anywhere)) plan.error().reason = RefusalReason::kPolicy;
  return plan;
}

tl::expected<Plan, Refusal> plan_stripes(const network::Network& network, const Session& session,
                                         const Conditions& conditions) {
  return plan_stripes(PricedGraph(network, conditions), session);
}

std::optional<Plan> short_stripes(const PricedGraph& graph, const Session& session, const Room& room,
                                  const Brevity& brevity) {
  const uint32_t routes = brevity.source_symbols + session.z;
  if (session.unit == network::FailureUnit::kCarrier || routes > kMaxSymbols) return std::nullopt;
  const FlowLimits limits{.room = &room,
                          .symbol_mbps = session.mbps / brevity.source_symbols,
                          .hop_cost = graph.cost_of(brevity.link_price_per_gb * kFrameWorthBytes / brevity.frame_bytes),
                          .spares_draining = true};
  const SessionGraph allowed(graph, session.policy);
  RouteFlow flow(*allowed, session.from, session.to, limits);
  StripeSearch checked(graph, session, limits);
  if (flow.grow_to(routes)) checked.offer(brevity.source_symbols, flow.stripes(), flow.cost());
  return std::move(checked.best());
}

double least_stripes_per_gb(const PricedGraph& graph, const Session& session) {
  const SessionGraph allowed(graph, session.policy);
  const RouteFlow flow = equal_stripes(*allowed, session, {.room = &graph.capacity()});
  if (flow.symbols() <= session.z) return 0;
  double hops = 0;
  for (const Stripe& stripe : flow.stripes()) hops += static_cast<double>(stripe.route.size() - 1);
  // Each arc costs up to one and a half more than its price.
  return graph.dollars(std::max(0.0, flow.cost() - 1.5 * hops)) / (flow.symbols() - session.z);
}

}  // namespace relaymesh::planner
