#include "planner/stripes.h"

#include <algorithm>
#include <cmath>

#include "planner/billing.h"
#include "planner/carrier_lanes.h"
#include "planner/certifier.h"

namespace relaymesh::planner {
namespace {

using network::Session;

/// A plan with more symbols has more stripes and more padding, so it must save this share.
constexpr double kWorthMoreSymbols = 0.001;

/// Keeps the cheapest plan that fits.
class Best {
 public:
  Best(const PricedGraph& graph, const Session& session, const Room& room)
      : network_(graph.network()), session_(session), room_(room) {}

  /// What a plan must cost less than, for each source symbol.
  [[nodiscard]] double to_beat() const { return to_beat_; }
  [[nodiscard]] std::optional<Plan>& plan() { return plan_; }

  void offer(uint32_t source_symbols, std::vector<Stripe> stripes, double cost) {
    size_t relays = 0;
    size_t symbols = 0;
    for (const Stripe& stripe : stripes) {
      relays += stripe.route.size() - 2;
      symbols += stripe.symbols;
    }
    if (source_symbols > kMaxSourceSymbols || symbols > kMaxSymbols || relays > kMaxPlanRelays) return;
    Plan plan = plan_of_stripes(source_symbols, std::move(stripes));
    if (!fits(load_of(network_, session_, plan), room_)) return;
    plan_ = std::move(plan);
    to_beat_ = cost / source_symbols * (1 - kWorthMoreSymbols);
  }

 private:
  const network::Network& network_;
  const Session& session_;
  const Room& room_;
  std::optional<Plan> plan_;
  double to_beat_ = static_cast<double>(kUnreachable);
};

/// The n cheapest disjoint routes, for the n with the least cost / (n - z). Each route costs more than the last,
/// so that is where the next one stops lowering the ratio.
RouteFlow equal_stripes(const PricedGraph& graph, const Session& session, const Room& room) {
  RouteFlow flow(graph, session.from, session.to, {.room = &room});
  const size_t most = std::min(graph.arcs_from(session.from).size(), kMaxSourceSymbols + session.z);
  bool cheaper = flow.grow_to(session.z + 1);
  while (cheaper && flow.symbols() < most) {
    cheaper = flow.grow_to(flow.symbols() + 1, static_cast<Cost>(flow.cost() / (flow.symbols() - session.z)));
  }
  return flow;
}

/// Stripes where capacity binds: k + zL symbols, with at most L through any relay.
class UnequalShares {
 public:
  UnequalShares(const PricedGraph& graph, const Session& session, const Room& room, double share_of_relay)
      : graph_(graph), session_(session), room_(room), share_of_relay_(share_of_relay) {}

  /// The shortfall, and then the cost, are convex in L. So this walks downhill from the last call's L / k.
  void try_source_symbols(uint32_t k, Best& best) {
    const uint32_t z = session_.z;
    const uint32_t most = z == 0 ? k : std::min<uint32_t>(k, (kMaxSymbols - k) / z);
    const uint32_t least = z == 0 ? k : 1;
    if (most < least) return;
    const uint32_t start = std::clamp(static_cast<uint32_t>(std::lround(share_of_relay_ * k)), least, most);
    Attempt lowest = attempt(k, start);
    for (const int step : {-1, 1}) {
      for (uint32_t limit = start + step; limit >= least && limit <= most; limit += step) {
        Attempt next = attempt(k, limit);
        if (std::tie(next.shortfall, next.cost) >= std::tie(lowest.shortfall, lowest.cost)) break;
        lowest = std::move(next);
      }
      if (lowest.per_relay != start) break;
    }
    share_of_relay_ = static_cast<double>(lowest.per_relay) / k;
    cut_ = std::move(lowest.cut);
    if (lowest.shortfall == 0 && lowest.cost / k < best.to_beat()) best.offer(k, lowest.stripes, lowest.cost);
  }

  /// What limited the last attempt.
  [[nodiscard]] const std::vector<NodeId>& cut() const { return cut_; }

 private:
  struct Attempt {
    uint32_t per_relay = 0;
    uint32_t shortfall = 0;
    double cost = 0;
    std::vector<Stripe> stripes;
    std::vector<NodeId> cut;
  };

  [[nodiscard]] Attempt attempt(uint32_t k, uint32_t per_relay) const {
    RouteFlow flow(graph_, session_.from, session_.to, {per_relay, &room_, session_.mbps / k});
    const uint32_t needed = k + session_.z * per_relay;
    if (flow.grow_to(needed)) return {.per_relay = per_relay, .cost = flow.cost(), .stripes = flow.stripes()};
    return {.per_relay = per_relay, .shortfall = needed - flow.symbols(), .cut = flow.cut()};
  }

  const PricedGraph& graph_;
  const Session& session_;
  const Room& room_;
  double share_of_relay_;
  std::vector<NodeId> cut_;
};

tl::expected<Plan, Refusal> stripes_by_relay(const PricedGraph& graph, const Session& session, const Room& room) {
  const RouteFlow equal = equal_stripes(graph, session, room);
  if (equal.symbols() <= session.z) {
    RouteFlow any(graph, session.from, session.to, {});
    if (any.grow_to(session.z + 1)) return tl::unexpected(Refusal{RefusalReason::kCapacity, equal.cut()});
    return tl::unexpected(Refusal{RefusalReason::kCut, any.cut()});
  }
  const uint32_t equal_k = equal.symbols() - session.z;
  Best best(graph, session, room);
  best.offer(equal_k, equal.stripes(), equal.cost());

  UnequalShares shares(graph, session, room, 1.0 / equal_k);
  for (const uint32_t k : {1, 2, 3, 4, 6, 12, 24, 60, 120}) {
    if (equal.cost() / equal_k < best.to_beat()) shares.try_source_symbols(k, best);
  }
  const std::vector<NodeId> cut = shares.cut();
  // A tight fit may need the very divisor that the rates were chosen by.
  for (const uint32_t k : {5, 7, 8}) {
    if (!best.plan()) shares.try_source_symbols(k, best);
  }
  if (auto& plan = best.plan()) return std::move(*plan);
  return tl::unexpected(Refusal{RefusalReason::kCapacity, cut});
}

/// Offers the best number of equal lanes, each of `symbols`. A rate of zero ignores how much room a link has.
void try_lanes(const PricedGraph& graph, const Session& session, const Room& room, uint32_t symbols, Best& best) {
  std::optional<CarrierLanes> search(std::in_place, graph, session.from, session.to, FlowLimits{symbols, &room});
  const size_t most = std::min(search->most_lanes(), kMaxSourceSymbols);
  for (size_t count = session.z + 1; count <= most; ++count) {
    const uint32_t k = (count - session.z) * symbols;
    if (session.mbps > 0) search.emplace(graph, session.from, session.to, FlowLimits{symbols, &room, session.mbps / k});
    if (auto lanes = search->cheapest(count, best.to_beat() * k)) {
      best.offer(k, std::move(lanes->stripes), lanes->cost);
    } else if (best.plan()) {
      return;
    }
  }
}

tl::expected<Plan, Refusal> stripes_by_carrier(const PricedGraph& graph, const Session& session, const Room& room) {
  const Session at_any_rate = at_rate(session, 0);
  Best unlimited(graph, at_any_rate, room);
  try_lanes(graph, at_any_rate, room, 1, unlimited);
  if (auto& plan = unlimited.plan(); plan && fits(load_of(graph.network(), session, *plan), room)) return *plan;

  Best best(graph, session, room);
  if (unlimited.plan()) {
    for (const uint32_t symbols : {1, 4, 24}) try_lanes(graph, session, room, symbols, best);
  } else {
    RM_TRY(CarrierLanes(graph, session.from, session.to, {}).cover(session.z));
  }
  if (!best.plan()) {
    auto lanes = CarrierLanes(graph, session.from, session.to, {1, &room, session.mbps}).cover(session.z);
    if (lanes) best.offer(1, std::move(lanes->stripes), lanes->cost);
  }
  // Lanes that share carriers may share relays too, and so form a cycle.
  if (auto& plan = best.plan(); plan && certify(graph.network(), session, *plan)) return std::move(*plan);
  return tl::unexpected(Refusal{RefusalReason::kCapacity, {}});
}

}  // namespace

tl::expected<Plan, Refusal> plan_stripes(const PricedGraph& graph, const Session& session, const Room& room) {
  const bool by_carrier = session.unit == network::FailureUnit::kCarrier && session.z > 0;
  return by_carrier ? stripes_by_carrier(graph, session, room) : stripes_by_relay(graph, session, room);
}

tl::expected<Plan, Refusal> plan_stripes(const PricedGraph& graph, const Session& session) {
  auto plan = plan_stripes(graph, session, graph.capacity());
  if (plan || session.surplus == network::Surplus::kFull) return plan;
  // A standby route that is too narrow slows a session, but the cut condition alone decides if it is feasible.
  Session in_full = session;
  in_full.surplus = network::Surplus::kFull;
  return plan_stripes(graph, in_full, graph.capacity());
}

tl::expected<Plan, Refusal> plan_stripes(const network::Network& network, const Session& session,
                                         const Conditions& conditions) {
  return plan_stripes(PricedGraph(network, conditions), session);
}

std::optional<Plan> short_stripes(const PricedGraph& graph, const Session& session, const Room& room,
                                  const Brevity& brevity) {
  const uint32_t routes = brevity.source_symbols + session.z;
  if (session.unit == network::FailureUnit::kCarrier || routes > kMaxSymbols) return std::nullopt;
  const Cost hop_cost = graph.cost_of(brevity.link_price_per_gb * kFrameWorthBytes / brevity.frame_bytes);
  RouteFlow flow(graph, session.from, session.to, {1, &room, session.mbps / brevity.source_symbols, hop_cost});
  Best best(graph, session, room);
  if (flow.grow_to(routes)) best.offer(brevity.source_symbols, flow.stripes(), flow.cost());
  return std::move(best.plan());
}

double least_stripes_per_gb(const PricedGraph& graph, const Session& session) {
  const RouteFlow flow = equal_stripes(graph, session, graph.capacity());
  if (flow.symbols() <= session.z) return 0;
  double hops = 0;
  for (const Stripe& stripe : flow.stripes()) hops += static_cast<double>(stripe.route.size() - 1);
  // Each arc costs up to one and a half more than its price.
  return graph.dollars(std::max(0.0, flow.cost() - 1.5 * hops)) / (flow.symbols() - session.z);
}

}  // namespace relaymesh::planner
