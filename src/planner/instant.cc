#include "planner/instant.h"

#include "planner/billing.h"
#include "planner/routes.h"
#include "planner/stripes.h"
#include "planner/usage.h"

namespace relaymesh::planner {
namespace {

/// The stripes carry this, or the session's rate if that is less, so that no narrow link holds up a small batch.
constexpr double kInstantMbps = 25;
/// The batch that they are chosen for.
constexpr double kTypicalBytes = 16'000;
/// With more, a batch waits for ever longer routes, and saves little.
constexpr uint32_t kMostSourceSymbols = 4;

// In IP bytes on each link, as tests/protocol/instant_test.cc measures them.
constexpr double kFrameBytes = 130;
constexpr double kAcknowledgementBytes = 290;
constexpr double kTraceBytes = 105;
/// A batch's record, its signature and its seal, which are coded with it.
constexpr double kRecordBytes = 160;
constexpr double kSecondsBetweenRounds = 2;

/// Of one byte on each link of the routes, in the direction in which they run or the other.
LinkCost one_byte_along(const network::Network& network, std::span<const Route> routes, bool back) {
  LinkCost cost;
  for (const Route& route : routes) {
    for (size_t hop = 1; hop < route.size(); ++hop) {
      const auto link = network.link_between(route[back ? hop : hop - 1], route[back ? hop - 1 : hop]);
      cost.add({network.link(*link).price_per_gb / 1e9, 1});
    }
  }
  return cost;
}

}  // namespace

std::optional<Plan> instant_stripes(const PricedGraph& graph, const network::Session& session) {
  network::Session wider = at_rate(session, std::min(session.mbps, kInstantMbps));
  wider.surplus = network::Surplus::kFull;
  ++wider.z;
  const auto weight = [&](const Plan& plan) {
    const double frames_bytes = (kFrameBytes + kLeastFrameWorthBytes) * static_cast<double>(plan.links.size());
    return cost_per_gb(graph.network(), plan) * kTypicalBytes + mean_link_price(graph.network(), plan) * frames_bytes;
  };
  std::optional<Plan> best;
  for (uint32_t symbols = 1; symbols <= kMostSourceSymbols; ++symbols) {
    std::optional<Plan> plan = short_stripes(graph, wider, graph.capacity(), {symbols, kTypicalBytes});
    if (best && (!plan || weight(*plan) >= weight(*best))) break;
    best = std::move(plan);
  }
  return best;
}

double InstantPrice::lease_dollars_per_month() const { return each_second.dollars * 3600 * kHoursInMonth; }

std::optional<InstantPrice> instant_price(const PricedGraph& graph, const network::Session& session) {
  if (session.instant.empty()) return std::nullopt;
  const auto usual = plan_stripes(graph, session);
  if (!usual) return std::nullopt;
  const network::Network& network = graph.network();
  const std::optional<Plan> wider = instant_stripes(graph, session);
  InstantPrice price{wider.value_or(*usual), wider.has_value()};
  price.each_byte = {cost_per_gb(network, price.stripes) / 1e9, link_bytes(price.stripes)};

  std::vector<Route> stripes;
  for (const Stripe& stripe : price.stripes.stripes) stripes.push_back(stripe.route);
  const std::vector<Route> control =
      disjoint_routes(*SessionGraph(graph, session.policy), {session.from, session.to, session.z + 1, session.unit});
  const LinkCost back = one_byte_along(network, control, true);
  price.each_batch.add(price.each_byte, kRecordBytes);
  price.each_batch.add(one_byte_along(network, stripes, false), kFrameBytes);
  price.each_batch.add(back, kAcknowledgementBytes);
  price.each_second.add(one_byte_along(network, control, false), kTraceBytes / kSecondsBetweenRounds);
  price.each_second.add(back, kTraceBytes / kSecondsBetweenRounds);
  return price;
}

}  // namespace relaymesh::planner
