#include "planner/stripes.h"

#include <algorithm>

#include "base/result.h"
#include "planner/billing.h"
#include "planner/ceiling.h"
#include "planner/routes.h"
#include "planner/stripe_search.h"

namespace relaymesh::planner {
namespace {

using network::Session;
using Counts = StripeSearch::Counts;

constexpr int64_t kStepsForProof = 8'000'000;
constexpr int kSlowingSteps = 10;
constexpr double kStripesNearEnough = 0.995;
/// What time is priced at, beside the cheapest stripes' money, in the search for quicker ones.
constexpr double kLeastWorthOfTime = 1.0 / 16;
constexpr double kMostWorthOfTime = 256;
constexpr uint32_t kMostFewRoutes = 8;

tl::expected<Plan, Refusal> cheapest(const PricedGraph& graph, const Session& session, const Room& room,
                                     Counts counts) {
  if (!graph.draining().empty()) {
    if (auto plan = StripeSearch(graph, session, {.room = &room, .spares_draining = true}).run(counts)) return plan;
  }
  return StripeSearch(graph, session, {.room = &room}).run(counts);
}

PricedGraph with_price_of_time(const PricedGraph& graph, double dollars_per_ms) {
  Conditions delays;
  for (size_t link = 0; link < graph.network().links().size(); ++link) {
    delays.link_surcharges.emplace_hint(delays.link_surcharges.end(), static_cast<LinkId>(link),
                                        dollars_per_ms * graph.network().links()[link].latency_ms);
  }
  return {graph, delays};
}

/// Dollars a GB for each millisecond, at which a route of the session's `max_ms` costs as much again as the dearest
/// link.
double price_of_time(const PricedGraph& graph, const Session& session) {
  const double dearest = std::ranges::max(graph.network().links(), {}, &network::Link::price_per_gb).price_per_gb;
  return std::max(dearest, 1e-6) / std::max(session.max_ms.value_or(0), 1.0);
}

/// Disjoint routes of bounded length are NP-hard to find, so this raises the price of time until the cheapest stripes
/// are quick enough. At each price, fewer routes may be so already.
std::optional<Plan> cheapest_in_time(const PricedGraph& graph, const Session& session, const Room& room) {
  const FlowLimits limits{.room = &room, .spares_draining = true};
  StripeSearch found(graph, session, limits);
  const auto offer = [&](uint32_t source_symbols, std::vector<Stripe> stripes) {
    if (!is_in_time(graph.network(), session, stripes)) return false;
    double cost = 0;
    for (const Stripe& stripe : stripes) cost += static_cast<double>(graph.cost_of(stripe.route)) * stripe.symbols;
    found.offer(source_symbols, std::move(stripes), cost);
    return true;
  };
  const double price = price_of_time(graph, session);
  for (double worth = kLeastWorthOfTime; worth <= kMostWorthOfTime; worth *= graph.is_hurried() ? 8 : 2) {
    const PricedGraph timed = with_price_of_time(graph, worth * price);
    RouteFlow flow(timed, session.from, session.to, limits);
    for (uint32_t k = 1; k <= kMostFewRoutes && flow.grow_to(k + session.z); ++k) offer(k, flow.stripes());
    auto plan = StripeSearch(timed, session, limits).run(Counts::kUsual);
    if (!plan || offer(plan->source_symbols, std::move(plan->stripes))) break;
  }
  return std::move(found.best());
}

tl::expected<Plan, Refusal> search(const PricedGraph& graph, const Session& session, const Room& room, Counts counts) {
  auto plan = cheapest(graph, session, room, counts);
  if (!plan || is_in_time(graph.network(), session, plan->stripes)) return plan;
  return cheapest_in_time(graph, session, room).value_or(*plan);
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
  const auto cheapest_in = [&](const PricedGraph& priced) {
    RouteFlow flow(priced, session.from, session.to, limits);
    return flow.grow_to(routes) ? flow.stripes() : std::vector<Stripe>();
  };
  std::vector<Stripe> stripes = cheapest_in(*allowed);
  for (double worth = kLeastWorthOfTime; !is_in_time(graph.network(), session, stripes); worth *= 4) {
    if (worth > kMostWorthOfTime) return std::nullopt;
    stripes = cheapest_in(with_price_of_time(*allowed, worth * price_of_time(graph, session)));
  }
  StripeSearch checked(graph, session, limits);
  if (!stripes.empty()) checked.offer(brevity.source_symbols, std::move(stripes), 0);
  return std::move(checked.best());
}

bool is_in_time(const network::Network& network, const Session& session, std::span<const Stripe> stripes) {
  return !session.max_ms || std::ranges::all_of(stripes, [&](const Stripe& stripe) {
    return latency_ms(network, stripe.route) <= *session.max_ms * kFitTolerance;
  });
}

double quickest_ms(const PricedGraph& graph, const Session& session) {
  const SessionGraph allowed(graph, session.policy);
  const PricedGraph timed = with_price_of_time(*allowed, kMostWorthOfTime * price_of_time(graph, session));
  double ms = 0;
  for (const Route& route : disjoint_routes(timed, {session.from, session.to, session.z + 1, session.unit}))
    ms = std::max(ms, latency_ms(graph.network(), route));
  return ms;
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
