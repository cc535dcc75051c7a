#include "planner/stripe_search.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/result.h"
#include "planner/carrier_lanes.h"
#include "planner/certifier.h"
#include "planner/failure_units.h"

namespace relaymesh::planner {
namespace {

using network::Session;

/// A plan with more symbols has more stripes and more padding, so it must save this share.
constexpr double kWorthMoreSymbols = 0.001;
constexpr std::array<uint32_t, 15> kUsualCounts{1, 2, 3, 4, 6, 8, 12, 16, 20, 24, 30, 36, 48, 60, 120};
constexpr std::array<uint32_t, 9> kHurriedCounts{1, 2, 3, 4, 6, 12, 24, 60, 120};
constexpr std::array<uint32_t, 3> kNextCounts{5, 7, 8};
constexpr double kNearEnoughInAHurry = 1.03;
constexpr int64_t kStepsForShares = 8'000'000;
constexpr int64_t kSearchStepsForLanes = 4'000'000;

/// What coefficients and tags add to a usual generation at this rate. More symbols fit narrow links better, but each
/// carries k coefficients.
double overhead(uint32_t k, double mbps) {
  constexpr double kTagBytes = 12;
  constexpr double kBytesForEachMbps = 4000;
  return k * (k + kTagBytes) / std::clamp(kBytesForEachMbps * mbps, 50e3, 250e3);
}

}  // namespace

// Each route costs more than the last, so the best n is where the next one stops lowering the ratio.
RouteFlow equal_stripes(const PricedGraph& graph, const Session& session, const FlowLimits& limits) {
  RouteFlow flow(graph, session.from, session.to, limits);
  const size_t most = std::min(graph.arcs_from(session.from).size(), kMaxSourceSymbols + session.z);
  bool cheaper = flow.grow_to(session.z + 1);
  while (cheaper && flow.symbols() < most) {
    cheaper = flow.grow_to(flow.symbols() + 1, static_cast<Cost>(flow.cost() / (flow.symbols() - session.z)));
  }
  return flow;
}

StripeSearch::StripeSearch(const PricedGraph& graph, const Session& session, const FlowLimits& limits)
    : graph_(graph), session_(session), limits_{.room = limits.room, .spares_draining = limits.spares_draining} {
  if (session.unit == network::FailureUnit::kCarrier && session.z > 0) {
    carrier_of_ = failure_unit_of(graph.network(), session.unit);
  }
}

tl::expected<Plan, Refusal> StripeSearch::run(Counts counts) && {
  const RouteFlow equal = equal_stripes(graph_, session_, limits_);
  const bool has_routes = equal.symbols() > session_.z;
  if (has_routes) offer(equal.symbols() - session_.z, equal.stripes(), equal.cost());
  if (best_) return std::move(*best_);
  if (!carrier_of_.empty()) {
    RM_TRY(by_carrier(equal, counts));
  } else if (has_routes) {
    by_relay(equal, counts, limits_);
  } else if (RouteFlow any(graph_, session_.from, session_.to, {}); !any.grow_to(session_.z + 1)) {
    return tl::unexpected(Refusal{RefusalReason::kCut, any.cut()});
  }
  if (best_) return std::move(*best_);
  return tl::unexpected(Refusal{RefusalReason::kNotFound});
}

void StripeSearch::offer(uint32_t source_symbols, std::vector<Stripe> stripes, double cost) {
  size_t relays = 0;
  size_t symbols = 0;
  for (const Stripe& stripe : stripes) {
    relays += stripe.route.size() - 2;
    symbols += stripe.symbols;
  }
  if (source_symbols > kMaxSourceSymbols || symbols > kMaxSymbols || relays > kMaxPlanRelays) return;
  if (cost / source_symbols >= to_beat_) return;
  Plan plan = plan_of_stripes(source_symbols, std::move(stripes));
  if (!fits(load_of(graph_.network(), session_, plan), *limits_.room) || !survives(plan)) return;
  best_ = std::move(plan);
  to_beat_ = cost / source_symbols * (1 - kWorthMoreSymbols);
}

// A flow survives z relays by its limit on each. Stripes that share carriers need a proof, and may form a cycle.
bool StripeSearch::survives(const Plan& plan) const {
  return carrier_of_.empty() || certify(graph_.network(), session_, plan).has_value();
}

void StripeSearch::by_relay(const RouteFlow& equal, Counts counts, FlowLimits limits) {
  Budget budget(kStepsForShares);
  limits.budget = &budget;
  const uint32_t equal_k = equal.symbols() - session_.z;
  double share_of_relay = 1.0 / equal_k;
  const auto try_count = [&](uint32_t k) { try_source_symbols(k, limits, share_of_relay); };
  if (counts != Counts::kUsual) {
    for (uint32_t k = 1; k <= kMaxSourceSymbols && (!best_ || counts == Counts::kBest); ++k) try_count(k);
    return;
  }
  const double least = equal.cost() / equal_k * (graph_.is_hurried() ? kNearEnoughInAHurry : 1);
  for (const uint32_t k : graph_.is_hurried() ? std::span<const uint32_t>(kHurriedCounts) : kUsualCounts) {
    if (least * (1 + overhead(k, session_.mbps)) < to_beat_) try_count(k);
  }
  for (const uint32_t k : kNextCounts) {
    if (!best_) try_count(k);
  }
}

// Stripes where capacity binds: k + zL symbols, with at most L through any relay or carrier. The shortfall, and then
// the cost, are convex in L. So this walks downhill from the last call's L / k.
void StripeSearch::try_source_symbols(uint32_t k, FlowLimits limits, double& share_of_relay) {
  struct Attempt {
    uint32_t shortfall = 0;
    double cost = 0;
    uint32_t per_relay = 0;
    std::vector<Stripe> stripes;
  };
  const uint32_t z = session_.z;
  const uint32_t most = z == 0 ? k : std::min<uint32_t>(k, (kMaxSymbols - k) / z);
  const uint32_t least = z == 0 ? k : 1;
  if (most < least || limits.budget->spent()) return;
  limits.symbol_mbps = session_.mbps / k;
  const auto attempt = [&](uint32_t per_relay) -> Attempt {
    limits.per_relay = per_relay;
    RouteFlow flow(graph_, session_.from, session_.to, limits);
    const uint32_t needed = k + z * per_relay;
    if (flow.grow_to(needed)) return {0, flow.cost(), per_relay, flow.stripes()};
    return {needed - flow.symbols(), 0, per_relay};
  };

  const uint32_t start = std::clamp(static_cast<uint32_t>(std::lround(share_of_relay * k)), least, most);
  Attempt lowest = attempt(start);
  for (const int step : {-1, 1}) {
    for (uint32_t limit = start + step; limit >= least && limit <= most; limit += step) {
      Attempt next = attempt(limit);
      if (std::tie(next.shortfall, next.cost) >= std::tie(lowest.shortfall, lowest.cost)) break;
      lowest = std::move(next);
    }
    if (lowest.per_relay != start) break;
  }
  share_of_relay = static_cast<double>(lowest.per_relay) / k;
  if (lowest.shortfall > 0) return;
  double cost = 0;  // Without `hop_cost`, so that all offers compare.
  for (const Stripe& stripe : lowest.stripes)
    cost += static_cast<double>(graph_.cost_of(stripe.route)) * stripe.symbols;
  offer(k, std::move(lowest.stripes), cost * (1 + overhead(k, session_.mbps)));
}

// Offers the best number of equal lanes, each of `symbols`. A rate of zero ignores how much room a link has. Returns
// whether the cheapest that it found were taken.
bool StripeSearch::try_lanes(uint32_t symbols, double mbps, Budget& budget) {
  FlowLimits limits = limits_;
  limits.per_relay = symbols;
  limits.budget = &budget;
  std::optional<CarrierLanes> search(std::in_place, graph_, session_.from, session_.to, limits);
  const size_t most = std::min(search->most_lanes(), kMaxSourceSymbols);
  double least = to_beat_;
  for (size_t count = session_.z + 1; count <= most && !budget.spent(); ++count) {
    const uint32_t k = (count - session_.z) * symbols;
    limits.symbol_mbps = mbps / k;
    if (mbps > 0) search.emplace(graph_, session_.from, session_.to, limits);
    if (auto lanes = search->cheapest(count, least * k)) {
      least = lanes->cost / k * (1 - kWorthMoreSymbols);
      offer(k, std::move(lanes->stripes), lanes->cost);
    } else if (best_ || mbps == 0) {
      break;
    }
    if (mbps > 0) least = to_beat_;
  }
  return best_ && to_beat_ <= least && !budget.spent();
}

tl::expected<void, Refusal> StripeSearch::by_carrier(const RouteFlow& equal, Counts counts) {
  const bool has_routes = equal.symbols() > session_.z;
  if (has_routes && counts == Counts::kUsual) {
    Budget at_any_rate(kSearchStepsForLanes);
    if (try_lanes(1, 0, at_any_rate) || (best_ && graph_.is_hurried() && at_any_rate.spent())) return {};
    Budget at_this_rate(kSearchStepsForLanes);
    for (const uint32_t symbols : {1, 4, 24}) {
      if (session_.mbps > 0) try_lanes(symbols, session_.mbps, at_this_rate);
    }
  }
  if (has_routes) {
    FlowLimits limits = limits_;
    limits.carrier_of = &carrier_of_;
    const RouteFlow greedy = equal_stripes(graph_, session_, limits);
    if (greedy.symbols() > session_.z) offer(greedy.symbols() - session_.z, greedy.stripes(), greedy.cost());
    if (session_.mbps > 0) by_relay(equal, counts, limits);
    // Short routes use up fewer carriers.
    limits.hop_cost = static_cast<Cost>(equal.cost());
    if (!best_) by_relay(equal, counts, limits);
    // The limit on each relay may happen to spread the symbols well enough.
    if (!best_) by_relay(equal, counts, limits_);
  }
  if (best_ || counts != Counts::kUsual) return {};

  Budget for_cover(kSearchStepsForLanes);
  FlowLimits limits = limits_;
  limits.symbol_mbps = session_.mbps;
  limits.budget = &for_cover;
  if (auto lanes = CarrierLanes(graph_, session_.from, session_.to, limits).cover(session_.z)) {
    offer(1, std::move(lanes->stripes), lanes->cost);
  }
  if (best_) return {};
  Budget for_proof(kSearchStepsForLanes);
  const auto any = CarrierLanes(graph_, session_.from, session_.to, {.budget = &for_proof}).cover(session_.z);
  return any ? tl::expected<void, Refusal>() : tl::unexpected(any.error());
}

}  // namespace relaymesh::planner
