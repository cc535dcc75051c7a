#include "protocol/sending/control_routes.h"

#include <utility>

namespace relaymesh::protocol {
namespace {

/// A route that stays this far behind the others is losing acknowledgements.
constexpr Duration kLagging = 150ms;
constexpr Duration kLeastGap = 150ms;
constexpr Duration kWidenFor = 10s;
constexpr Duration kReturnAfter = 30s;
/// The least that a generation is cut to. A message may wait behind such a frame on every link.
constexpr double kBytesAhead = 4 << 10;

Duration time_behind_frames(const network::Network& network, const wire::Route& route) {
  double seconds = 0;
  for (size_t hop = 1; hop < route.size(); ++hop) {
    if (const auto link = network.link_between(route[hop - 1], route[hop]))
      seconds += kBytesAhead * 8 / 1e6 / network.link(*link).capacity_mbps;
  }
  return from_seconds(std::min(seconds, to_seconds(wire::kMaxWait)));
}

}  // namespace

ControlRoutes::ControlRoutes(Services& services, NodeId peer) : services_(services), peer_(peer) {}

void ControlRoutes::on_new_map() {
  reviewed_version_.reset();
  routes_.clear();
  behind_since_.clear();
}

void ControlRoutes::on_new_epoch() {
  newest_nonce_ = 0;
  behind_since_.assign(routes_.size(), {});
}

bool ControlRoutes::review(const network::Session& session, double usual_cost) {
  Outlook& outlook = services_.outlook;
  const NodeContext& context = services_.exchange.context;
  const auto is_closed = [&](const wire::Route& route) {
    return !outlook.exposure(planner::plan_of_stripes(1, {{route, 1}}));
  };
  const bool widen = context.now() < widened_until_;
  const bool may_return = detoured_ && context.now() > chosen_ + kReturnAfter;
  if (widen == widened_ && !may_return && reviewed_version_) {
    // Each change is told to the receiver by every route.
    if (context.now() < chosen_ + kLeastGap) return false;
    if (std::exchange(*reviewed_version_, outlook.version()) == outlook.version()) return false;
    if (std::ranges::none_of(routes_, is_closed)) return false;
  }
  const size_t wanted = std::min<size_t>(session.z + (widen ? 2 : 1), wire::kMaxAckRoutes);
  usual_cost_ = usual_cost;
  policy_ = session.policy;
  auto routes = choose({session.from, session.to, wanted, session.unit});
  reviewed_version_ = outlook.version();
  widened_ = widen;
  chosen_ = context.now();
  detoured_ = outlook.has_doubts();
  if (routes == routes_) return false;
  routes_ = std::move(routes);
  behind_since_.assign(routes_.size(), {});
  round_trip_ = {};
  least_latency_ = wire::kMaxWait;
  for (const wire::Route& route : routes_) {
    const Duration latency = latency_of(context.network(), route);
    round_trip_ = std::max(round_trip_, 2 * latency + time_behind_frames(context.network(), route));
    least_latency_ = std::min(least_latency_, latency);
  }
  return true;
}

std::vector<wire::Route> ControlRoutes::choose(const planner::RouteQuery& query) const {
  Outlook& outlook = services_.outlook;
  const planner::Conditions& doubts = outlook.doubts();
  if (!outlook.has_doubts()) return control_routes(outlook.brief(), policy_, query);
  if (query.unit == network::FailureUnit::kRelay) {
    planner::Conditions doubted{doubts.closed_relays};
    for (const auto& [relay, surcharge] : doubts.relay_surcharges) doubted.closed_relays.insert(relay);
    for (const auto& [link, surcharge] : doubts.link_surcharges) doubted.closed_links.insert(link);
    for (const planner::Conditions* avoiding : {&std::as_const(doubted), &doubts}) {
      planner::RouteQuery narrowed = query;
      narrowed.avoiding = avoiding;
      auto routes = control_routes(outlook.brief(), policy_, narrowed);
      if (routes.size() == query.most) return routes;
    }
  }
  return control_routes(outlook.hopeful(usual_cost_), policy_, query);
}

std::vector<wire::Route> ControlRoutes::for_try(uint32_t tries) const {
  if (tries == 0 && !routes_.empty()) return routes_;
  const NodeId self = services_.exchange.context.self();
  std::vector<wire::Route> routes =
      tries % 2 == 0 || routes_.empty()
          ? services_.detours.to(peer_, policy_)
          : every_way(services_.outlook.hopeful(usual_cost_), policy_, {self, peer_, wire::kMaxAckRoutes});
  // A peer that answered only now and then would seem to go down and return, which excuses the links into it.
  const planner::Conditions failing = services_.health.failing_both_ways();
  if (failing.closed_links.empty()) return routes;
  const auto whole = services_.detours.around(peer_, policy_, failing);
  if (whole && std::ranges::count(routes, *whole) == 0) routes.push_back(*whole);
  return routes;
}

bool ControlRoutes::distrust_one() {
  const Instant now = services_.exchange.context.now();
  const bool was_trusted = !distrust_.is_on(now);
  if (was_trusted) distrusted_ = now;
  distrust_.renew(now);
  return was_trusted;
}

bool ControlRoutes::may_be_alone(Instant sent) const {
  return sent <= distrusted_ || !distrust_.is_on(services_.exchange.context.now());
}

bool ControlRoutes::on_copy(const wire::Route& route, uint64_t nonce, bool alone) {
  const size_t place = std::ranges::find(routes_, route) - routes_.begin();
  if (place == routes_.size()) return false;
  const Instant now = services_.exchange.context.now();
  behind_since_[place].reset();
  if (alone || nonce <= newest_nonce_) return true;
  for (size_t other = 0; other < routes_.size(); ++other) {
    if (other == place) continue;
    std::optional<Instant>& behind_since = behind_since_[other];
    if (!behind_since) behind_since = now;
    if (now - *behind_since < kLagging + round_trip_) continue;
    behind_since = now;
    widened_until_ = now + kWidenFor;
    services_.auditor.trace_routes(peer_, {&routes_[other], 1});
  }
  newest_nonce_ = nonce;
  return true;
}

}  // namespace relaymesh::protocol
