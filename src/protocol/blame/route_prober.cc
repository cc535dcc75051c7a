#include "protocol/blame/route_prober.h"

#include "protocol/blame/test_routes.h"

namespace relaymesh::protocol {
namespace {

/// A relay may drop only some of what it gets, so a few routes get several probes each.
constexpr size_t kProbesToSpread = 32;
constexpr size_t kMostProbesForARoute = 8;
/// A busy machine can make one probe, or its trace, late.
constexpr int kTriesOfAProbe = 3;
constexpr size_t kMostProbesOut = 256;
constexpr size_t kProbesInATurn = 8;
constexpr Duration kBetweenProbingTurns = 5ms;
/// All that a coordinator can make the gateway spend.
constexpr double kOrderedProbesPerSecond = 50;
constexpr double kOrderedProbesAtOnce = 20'000;
constexpr Duration kOrderLasts = 10s;
/// The rate at which a large probe, with its plan, takes about a second.
constexpr double kMbpsForAProbe = 0.016;

/// How many probes each route gets. More than a second's worth would make a narrow link look failed.
std::vector<size_t> probes_for(const network::Network& network, const std::vector<wire::Route>& routes) {
  const auto links_of = [&](const wire::Route& route) {
    std::vector<LinkId> links;
    for (size_t hop = 1; hop < route.size(); ++hop)
      links.push_back(network.find_link(route[hop - 1], route[hop]).value());
    return links;
  };
  std::map<LinkId, double> crossings;
  for (const wire::Route& route : routes) {
    for (const LinkId link : links_of(route)) ++crossings[link];
  }
  std::vector<size_t> counts;
  for (const wire::Route& route : routes) {
    double most = static_cast<double>(std::min(kProbesToSpread / routes.size(), kMostProbesForARoute));
    for (const LinkId link : links_of(route))
      most = std::min(most, network.link(link).capacity_mbps / kMbpsForAProbe / crossings[link]);
    counts.push_back(route.empty() ? 0 : static_cast<size_t>(std::max(most, 1.0)));
  }
  return counts;
}

}  // namespace

RouteProber::RouteProber(NodeContext& context, Auditor& auditor)
    : context_(context),
      auditor_(auditor),
      budget_(kOrderedProbesPerSecond, kOrderedProbesAtOnce),
      timer_(context.runtime, [this] { send_some(); }) {}

void RouteProber::probe(std::vector<wire::Route> routes, const std::function<bool(NodeId)>& is_served, Done done) {
  const auto order = std::make_shared<Order>(Order{std::move(routes), std::move(done)});
  const size_t count = order->routes.size();
  order->found.links_crossed.resize(count);
  order->expires = context_.now() + kOrderLasts;
  for (wire::Route& route : order->routes) {
    if (!is_allowed(route) || !is_served(route.back())) route.clear();
  }
  const std::vector<size_t> probes = probes_for(context_.network(), order->routes);
  for (size_t at = 0; at < kMostProbesForARoute * count; ++at) {
    if (at / count >= probes[at % count]) continue;
    waiting_.push_back({order, at % count});
    ++order->open;
  }
  if (order->open == 0) context_.runtime.schedule(context_.now(), [order] { order->done(order->found); });
  timer_.set_within(0s);
}

bool RouteProber::is_allowed(const wire::Route& route) const {
  const network::Network& network = context_.network();
  if (route.size() < 2 || route.size() > wire::kMaxRouteNodes || route.front() != context_.self() ||
      std::set(route.begin(), route.end()).size() < route.size())
    return false;
  for (size_t hop = 1; hop < route.size(); ++hop) {
    if (!network.has(route[hop]) || !network.find_link(route[hop - 1], route[hop]) ||
        network.is_relay(route[hop]) == (hop + 1 == route.size()))
      return false;
  }
  return network.find_session(route.front(), route.back()) != nullptr &&
         may_cross(network, route.front(), route.back(), route);
}

void RouteProber::send_some() {
  for (size_t sent = 0; sent < kProbesInATurn && !waiting_.empty() && outstanding_ < kMostProbesOut;) {
    const Trial trial = waiting_.front();
    const wire::Route& route = trial.order->routes[trial.route];
    // The map may have changed.
    const bool is_void = context_.now() >= trial.order->expires || !is_allowed(route);
    if (!is_void && !budget_.take(context_.now())) break;
    waiting_.pop_front();
    if (is_void) {
      close(trial, std::nullopt);
      continue;
    }
    ++sent;
    ++outstanding_;
    auditor_.probe(route.back(), route, route.size(),
                   lifetime_.guard([this, trial](const wire::Route&, std::span<const Verdict> verdicts) {
                     on_result(trial, verdicts);
                   }));
  }
  if (!waiting_.empty()) timer_.set_after(kBetweenProbingTurns);
}

void RouteProber::on_result(Trial trial, std::span<const Verdict> verdicts) {
  --outstanding_;
  const size_t links = trial.order->routes[trial.route].size() - 1;
  const auto stop = std::ranges::find(verdicts, false, &Verdict::carried);
  const size_t crossed = stop - verdicts.begin();
  const std::optional<LinkFault> fault = stop != verdicts.end() ? stop->fault : std::nullopt;
  if (crossed == links || fault == LinkFault::kLost || fault == LinkFault::kCorrupt) return close(trial, crossed);
  if (++trial.tries < kTriesOfAProbe) {
    waiting_.push_back(std::move(trial));
    return timer_.set_within(kBetweenProbingTurns);
  }
  if (stop == verdicts.end()) return close(trial, std::nullopt);
  // On a full link a trace overtakes its probe. A session's round takes such a route for sound if the trace arrives.
  const bool is_queued = fault.value_or(LinkFault::kSlow) == LinkFault::kSlow && stop->congested;
  const bool has_answered = verdicts.back().fault.value_or(LinkFault::kSlow) == LinkFault::kSlow;
  close(trial, is_queued ? verdicts.size() - (has_answered ? 0 : 1) : crossed);
}

void RouteProber::close(const Trial& trial, std::optional<size_t> links_crossed) {
  Order& order = *trial.order;
  if (links_crossed) order.found.note(trial.route, *links_crossed);
  if (--order.open == 0) order.done(order.found);
}

}  // namespace relaymesh::protocol
