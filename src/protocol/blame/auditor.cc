#include "protocol/blame/auditor.h"

#include "protocol/detours.h"

namespace relaymesh::protocol {
namespace {

/// What each hop of a trace is allowed beyond its link's round trip and the lag.
constexpr Duration kHopSlack = 40ms;
/// A busy relay may borrow the slack of the hops after it, and keeps that when the trace stops there.
constexpr Duration kSlackOfUntracedHops = 3 * kHopSlack;

/// A trace passes a link's queues, but not the bytes that its connection has already taken.
constexpr double kBytesAhead = 256 << 10;

constexpr int kLagReserve = 4;

constexpr size_t kRouteTraceCost = 4;
constexpr size_t kMostCost = 100;

wire::Route route_of(const wire::Plan& plan, std::span<const uint16_t> path) {
  wire::Route route{plan.vertices.front()};
  for (uint16_t number : path) route.push_back(plan.vertices[plan.edges[number].to]);
  return route;
}

}  // namespace

Duration slack_across(const network::Network& network, NodeId from, NodeId to) {
  const auto link = network.link_between(from, to);
  const double seconds = link ? kBytesAhead * 8 / 1e6 / network.link(*link).capacity_mbps : 0;
  return std::max(kHopSlack, from_seconds(std::min(seconds, to_seconds(wire::kMaxWait))));
}

Auditor::Auditor(Exchange& exchange, Health& health, Meter& meter, Alarm alarm)
    : exchange_(exchange), health_(health), meter_(meter), alarm_(std::move(alarm)) {}

std::vector<std::vector<uint16_t>> Auditor::covering_paths(const wire::Plan& plan) const {
  std::vector<bool> covered(plan.edges.size());
  // The next edge at a vertex: one that works before one that fails, then one that no path has yet.
  const auto next = [&](uint8_t vertex, uint8_t wire::Edge::*end) {
    std::optional<std::tuple<bool, bool, uint16_t>> best;
    for (size_t number = 0; number < plan.edges.size(); ++number) {
      const wire::Edge& edge = plan.edges[number];
      if (edge.*end != vertex) continue;
      const std::tuple<bool, bool, uint16_t> rank(
          health_.is_failing({plan.vertices[edge.from], plan.vertices[edge.to]}), covered[number], number);
      best = std::min(best.value_or(rank), rank);
    }
    return std::get<2>(best.value());
  };
  std::vector<std::vector<uint16_t>> paths;
  for (size_t number = 0; number < plan.edges.size(); ++number) {
    if (covered[number]) continue;
    std::vector<uint16_t> path{static_cast<uint16_t>(number)};
    while (plan.edges[path.front()].from != 0)
      path.insert(path.begin(), next(plan.edges[path.front()].from, &wire::Edge::to));
    while (plan.edges[path.back()].to + 1U != plan.vertices.size())
      path.push_back(next(plan.edges[path.back()].to, &wire::Edge::from));
    for (uint16_t edge : path) covered[edge] = true;
    paths.push_back(std::move(path));
  }
  return paths;
}

bool Auditor::affords(size_t traces) {
  return budget_.take(exchange_.context.now(), static_cast<double>(std::min(traces * health_.dearness(), kMostCost)));
}

bool Auditor::audit(NodeId peer, const LivePlan& plan, uint64_t generation, const Listener& listener) {
  const auto sent = plan.sent_at(generation, exchange_.context.now());
  if (!sent) return false;
  auto paths = covering_paths(plan.layout.plan);
  if (paths.size() > 1 && !affords(paths.size())) return false;
  for (std::vector<uint16_t>& path : paths) {
    if (admits(route_of(plan.layout.plan, path)))
      trace_path({.peer = peer, .sent = *sent, .listener = listener}, plan, generation, std::move(path));
  }
  return true;
}

void Auditor::audit_probe(NodeId peer, const LivePlan& probe, size_t links, const Listener& listener) {
  const auto sent = probe.sent_at(0, exchange_.context.now());
  if (!sent) return;
  std::vector<uint16_t> path = covering_paths(probe.layout.plan).front();
  path.resize(std::min(links, path.size()));
  trace_path({.peer = peer, .sent = *sent, .listener = listener}, probe, 0, std::move(path));
}

void Auditor::trace_path(Inquiry inquiry, const LivePlan& plan, uint64_t generation, std::vector<uint16_t> path) {
  const wire::Plan& laid = plan.layout.plan;
  inquiry.route = route_of(laid, path);
  for (uint16_t number : path) inquiry.links.push_back({{}, std::min(laid.edges[number].symbols, laid.source_symbols)});
  launch(std::move(inquiry), {{}, std::move(path), plan.id(), generation});
}

void Auditor::trace_route(NodeId peer, const wire::Route& route) {
  if (affords(kRouteTraceCost) && admits(route)) knock(peer, route, {});
}

void Auditor::knock(NodeId peer, const wire::Route& route, const Listener& listener) {
  launch({peer, route, std::vector<TracedLink>(route.size() - 1), exchange_.context.now(), {}, listener}, {});
}

void Auditor::launch(Inquiry inquiry, wire::TraceQuery query) {
  if (inquiry.route.size() > wire::kMaxRouteNodes) return;
  inquiry.traced = exchange_.context.now();
  query.timeouts_ms.resize(inquiry.links.size());
  inquiry.lag = health_.lag();
  // Lag gathers at a few busy nodes, and any one hop may take all of this.
  Duration timeout = kLagReserve * inquiry.lag;
  if (exchange_.context.network().is_relay(inquiry.route.back())) timeout += kSlackOfUntracedHops;
  for (size_t hop = inquiry.links.size(); hop-- > 0;) {
    inquiry.links[hop].latency = latency_of(exchange_.context.network(), std::span(inquiry.route).subspan(hop, 2));
    timeout += 2 * inquiry.links[hop].latency + health_.lag() +
               slack_across(exchange_.context.network(), inquiry.route[hop], inquiry.route[hop + 1]);
    query.timeouts_ms[hop] = std::min(timeout, wire::kMaxWait) / 1ms;
  }
  const wire::Envelope envelope = exchange_.tracer.start(
      inquiry.route, query, [this, inquiry](const TraceResult& result) { weigh(inquiry, result); });
  meter_.count_envelope(inquiry.peer, envelope);
}

void Auditor::weigh(const Inquiry& inquiry, const TraceResult& result) {
  meter_.count_trace_reply(inquiry.peer, inquiry.route, result);
  if (result.hops.size() == inquiry.route.size() && exchange_.context.keyring.is_site(inquiry.route.back())) {
    health_.heard_from(inquiry.route.back());
  }
  for (size_t hop = 1; hop < result.hops.size(); ++hop) {
    health_.lagged({inquiry.route[hop - 1], inquiry.route[hop]},
                   lag_across(inquiry.links[hop - 1], result.hops[hop - 1], result.hops[hop]));
  }
  if (result.late) {
    for (size_t hop = 1; hop < result.hops.size(); ++hop)
      health_.answered_late({inquiry.route[hop - 1], inquiry.route[hop]});
  }
  const std::vector<Verdict> verdicts = judge(inquiry.links, result.hops, health_.lag());
  for (size_t hop = 0; hop < verdicts.size(); ++hop) {
    const LinkEnds link{inquiry.route[hop], inquiry.route[hop + 1]};
    const Verdict& verdict = verdicts[hop];
    const bool unanswered = hop + 1 == result.hops.size();
    // A hop that held the trace long enough can make a later one refuse it as stale.
    if (unanswered && result.late) break;
    // The mesh has slowed since the timeouts were set.
    if (verdict.fault == LinkFault::kSilent && health_.is_lagging() && health_.lag() > 2 * inquiry.lag) break;
    if (verdict.carried) health_.pass(link, inquiry.sent);
    if (verdict.fault == LinkFault::kSlow) {
      health_.slow(link);
    } else if (verdict.fault && health_.fail(link, *verdict.fault, unanswered ? inquiry.traced : inquiry.sent)) {
      alarm_(link, *verdict.fault, inquiry.peer);
    }
    if (inquiry.listener && !result.late) inquiry.listener(link, verdict);
  }
}

}  // namespace relaymesh::protocol
