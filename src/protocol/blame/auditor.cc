#include "protocol/blame/auditor.h"

#include <utility>

#include "protocol/detours.h"

namespace relaymesh::protocol {
namespace {

/// What each hop of a trace is allowed beyond its link's round trips.
constexpr Duration kHopSlack = 40ms;
/// A trace passes a link's queues, but not the bytes that the link has already taken.
constexpr double kBytesAhead = 256 << 10;
/// The most that a link gains by answering late, and that every trace gains when the whole mesh does.
constexpr Duration kMostPatience = 300ms;
constexpr Duration kCongestedPatience = 3s;
constexpr size_t kMostOpenTraces = 64;
constexpr size_t kMostForEachSession = 2;
/// A silent relay holds every trace that meets it until its timeout, and must not keep losses from being audited.
constexpr size_t kMostIfUrgent = 4 * kMostOpenTraces;
/// Lets a probe through the queues before its trace, which does not wait in them.
constexpr Duration kHeadStart = 15ms;
constexpr size_t kLeastProbeBytes = 300;

wire::Route route_of(const wire::Plan& plan, std::span<const uint16_t> path) {
  wire::Route route{plan.vertices.front()};
  for (uint16_t number : path) route.push_back(plan.vertices[plan.edges[number].to]);
  return route;
}

/// The edges that lead to a sound input of the last vertex. A mixer marks all that it sends if it lacked anything.
std::vector<bool> sound_edges(const wire::Plan& plan, uint64_t sound_inputs) {
  std::vector<bool> sound(plan.edges.size());
  std::vector<bool> leads_there(plan.vertices.size());
  for (size_t vertex = plan.vertices.size(); vertex-- > 0;) {
    const bool is_last = vertex + 1 == plan.vertices.size();
    for (size_t number = 0; number < plan.edges.size(); ++number) {
      if (plan.edges[number].to != vertex) continue;
      sound[number] = is_last ? std::exchange(sound_inputs, sound_inputs / 2) % 2 == 1 : leads_there[vertex];
      if (sound[number]) leads_there[plan.edges[number].from] = true;
    }
  }
  return sound;
}

Duration round_trips_across(const Exchange& exchange, LinkEnds link) {
  return 2 * (1 + wire::kRepairRoundTrips) * exchange.news.latency(link.from, link.to);
}

}  // namespace

Duration time_across(const Exchange& exchange, LinkEnds link) {
  const network::Network& network = exchange.context.network();
  const auto id = network.link_between(link.from, link.to);
  const double draining_seconds = id ? kBytesAhead * 8 / 1e6 / network.link(*id).capacity_mbps : 0;
  return round_trips_across(exchange, link) +
         std::max(kHopSlack, from_seconds(std::min(draining_seconds, to_seconds(wire::kMaxWait))));
}

Auditor::Auditor(Exchange& exchange, Health& health, Meter& meter, Alarm alarm)
    : exchange_(exchange),
      health_(health),
      meter_(meter),
      alarm_(std::move(alarm)),
      probe_timer_(exchange.context.runtime, [this] {
        for (Probe& probe : std::exchange(probes_, {})) audit_probe(std::move(probe));
      }) {}

std::vector<std::vector<uint16_t>> Auditor::covering_paths(const wire::Plan& plan, uint64_t sound_inputs) const {
  std::vector<bool> covered = sound_edges(plan, sound_inputs);
  if (std::ranges::count(covered, false) == 0) covered.flip();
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
    while (covered[path.back()]) path.pop_back();
    for (uint16_t edge : path) covered[edge] = true;
    paths.push_back(std::move(path));
  }
  return paths;
}

Auditor::Listener Auditor::counted(Listener listener) {
  ++outstanding_;
  return [this, listener = std::move(listener)](const wire::Route& route, std::span<const Verdict> verdicts) {
    --outstanding_;
    if (listener) listener(route, verdicts);
  };
}

bool Auditor::audit(NodeId peer, const LivePlan& plan, uint64_t generation, bool is_urgent, const Listener& listener,
                    uint64_t sound_inputs) {
  const auto sent = plan.sent_at(generation, exchange_.context.now());
  if (!sent || outstanding_ >= (health_.is_swamped() ? (is_urgent ? kMostOpenTraces : 1)
                                : is_urgent          ? kMostIfUrgent
                                                     : kMostOpenTraces))
    return false;
  for (std::vector<uint16_t>& path : covering_paths(plan.layout.plan, sound_inputs))
    trace_path({.peer = peer, .listener = counted(listener), .sent = *sent}, plan, generation, std::move(path));
  return true;
}

bool Auditor::has_room(bool is_urgent) const {
  // Batches wait for these, and at a hub they may wait in every session at once.
  return outstanding_ < kMostOpenTraces + (is_urgent ? kMostForEachSession * sessions_ : 0);
}

bool Auditor::trace_routes(NodeId peer, std::span<const wire::Route> routes, bool is_urgent, const Listener& listener,
                           const Listener& late_listener, bool probes) {
  if (!has_room(is_urgent) || (health_.is_congested() && !is_urgent)) return false;
  for (const wire::Route& route : routes) {
    launch_for_session({.peer = peer, .route = route, .listener = listener, .late_listener = late_listener}, probes);
  }
  return true;
}

bool Auditor::trace_briskly(NodeId peer, const wire::Route& route, Duration lateness, bool probes,
                            const Listener& listener, const Listener& late_listener) {
  if (!has_room(true)) return false;
  launch_for_session({.peer = peer,
                      .route = route,
                      .listener = listener,
                      .late_listener = late_listener,
                      .brisk_slack = kHopSlack + 2 * lateness / static_cast<int>(route.size() - 1)},
                     probes);
  return true;
}

void Auditor::launch_for_session(Inquiry inquiry, bool probes) {
  inquiry.listener = counted(std::move(inquiry.listener));
  if (!probes || inquiry.route.back() != inquiry.peer) return launch_knock(std::move(inquiry));
  inquiry.is_of_a_round = true;
  std::unique_ptr<LivePlan> plan = send_probe(inquiry.peer, inquiry.route, 1);
  const size_t links = inquiry.route.size();
  audit_probe({std::move(inquiry), std::move(plan), links});
}

void Auditor::probe(NodeId peer, const wire::Route& route, size_t links, const Listener& listener) {
  const size_t bytes = kLeastProbeBytes + exchange_.context.runtime.random().below(4 * kLeastProbeBytes);
  probes_.push_back({{.peer = peer, .listener = listener}, send_probe(peer, route, bytes), links});
  probe_timer_.set_within(kHeadStart);
}

std::unique_ptr<LivePlan> Auditor::send_probe(NodeId peer, const wire::Route& route, size_t bytes) {
  NodeContext& context = exchange_.context;
  // The session that found the failure may have left the map, and others still need the link.
  const network::Session* session = context.network().find_session(context.self(), route.back());
  auto plan = std::make_unique<LivePlan>(exchange_, session != nullptr ? *session : network::Session{},
                                         planner::plan_of_stripes(1, {{route, 1}}), nullptr);
  Random& random = context.runtime.random();
  const Bytes nothing(bytes);
  const wire::GenerationHeader header{plan->take_number(context.now()), plan->coder->geometry_for(nothing.size())};
  plan->station().emit(header, plan->coder->code(header, {nothing}, random));
  meter_.count_plan(peer, *plan);
  meter_.count_generation(peer, *plan, header, 0, Meter::Use::kControl);
  return plan;
}

void Auditor::audit_probe(Probe probe) {
  const auto sent = probe.plan->sent_at(0, exchange_.context.now());
  if (!sent) return probe.inquiry.listener({}, {});
  probe.inquiry.sent = *sent;
  std::vector<uint16_t> path = covering_paths(probe.plan->layout.plan).front();
  path.resize(std::min(probe.links, path.size()));
  trace_path(std::move(probe.inquiry), *probe.plan, 0, std::move(path));
}

void Auditor::trace_path(Inquiry inquiry, const LivePlan& plan, uint64_t generation, std::vector<uint16_t> path) {
  const wire::Plan& laid = plan.layout.plan;
  inquiry.route = route_of(laid, path);
  for (uint16_t number : path) inquiry.links.push_back({{}, std::min(laid.edges[number].symbols, laid.source_symbols)});
  launch(std::move(inquiry), {{}, std::move(path), plan.id(), generation});
}

void Auditor::knock(NodeId peer, const wire::Route& route, const Listener& listener, const Listener& late_listener) {
  launch_knock({.peer = peer, .route = route, .listener = listener, .late_listener = late_listener});
}

void Auditor::launch_knock(Inquiry inquiry) {
  inquiry.sent = exchange_.context.now();
  inquiry.links.resize(inquiry.route.size() - 1);
  launch(std::move(inquiry), {});
}

void Auditor::launch(Inquiry inquiry, wire::TraceQuery query) {
  if (inquiry.route.size() > wire::kMaxRouteNodes) return inquiry.listener({}, {});
  inquiry.traced = exchange_.context.now();
  query.timeouts_ms.resize(inquiry.links.size());
  // A busy relay may borrow the slack of the hops after it, and keeps that when the trace stops there.
  if (exchange_.context.network().is_relay(inquiry.route.back())) inquiry.timeout = 3 * kHopSlack;
  // The lags of a congested mesh have a long tail, and each false silence costs a round of new plans.
  if (!inquiry.brisk_slack)
    inquiry.timeout += std::min((health_.is_congested() ? 5 : 2) * health_.heard_lag(), kCongestedPatience);
  for (size_t hop = inquiry.links.size(); hop-- > 0;) {
    const LinkEnds link{inquiry.route[hop], inquiry.route[hop + 1]};
    inquiry.links[hop].allowed = time_across(exchange_, link);
    // The next hop answers at its own timeout at the latest, by its own clock.
    inquiry.timeout += std::min(inquiry.timeout / 5, kMostPatience);
    inquiry.timeout +=
        inquiry.brisk_slack
            ? 2 * latency_of(exchange_.context.network(), std::array{link.from, link.to}) + *inquiry.brisk_slack
            : inquiry.links[hop].allowed + std::min(2 * health_.lag(link), kMostPatience);
    query.timeouts_ms[hop] = std::min(inquiry.timeout, wire::kMaxWait) / 1ms;
  }
  const wire::Envelope envelope = exchange_.tracer.start(
      inquiry.route, query, [this, inquiry](const TraceResult& result) { weigh(inquiry, result); });
  meter_.count_envelope(inquiry.peer, envelope);
}

void Auditor::weigh(const Inquiry& inquiry, const TraceResult& result) {
  meter_.count_trace_reply(inquiry.peer, inquiry.route, result);
  if (result.hops.size() == inquiry.route.size() && exchange_.context.keyring.is_site(inquiry.route.back()))
    health_.heard_from(inquiry.route.back(), inquiry.traced);
  std::vector<Verdict> verdicts = judge(inquiry.links, result.hops);
  if (result.is_spoilt) verdicts.back() = {LinkFault::kCorrupt};
  // A hop that held the trace long enough can make a later one refuse it as stale. And if this gateway's own timer ran
  // late, it was paused, and has not read the answer yet. So it is if its switch has stalled.
  const bool was_paused =
      result.hops.size() == 1 && (exchange_.context.now() > inquiry.traced + inquiry.timeout + kHopSlack ||
                                  exchange_.context.stalled_at() > inquiry.traced);
  if (verdicts.size() == result.hops.size() && (result.late || was_paused)) verdicts.pop_back();
  for (size_t hop = 0; hop < verdicts.size(); ++hop) {
    const LinkEnds link{inquiry.route[hop], inquiry.route[hop + 1]};
    const Verdict& verdict = verdicts[hop];
    if (inquiry.brisk_slack && verdict.fault == LinkFault::kSilent) break;
    // Only where the delay arose, or one relay could excuse every link behind it.
    if (verdict.lag > 0s) health_.answered_late(link, verdict.lag);
    if (verdict.fault == LinkFault::kSilent && verdict.congested) health_.backed_up(link);
    if (verdict.fault == LinkFault::kSilent && verdict.is_catching_up) health_.catching_up(link);
    const bool lagged_beyond =
        result.late && std::ranges::any_of(std::span(verdicts).subspan(hop + 1), [](auto& on) { return on.lag > 0s; });
    // It may have crossed before the link failed, and then waited in a nearer link's backlog on its way home.
    const bool is_old_news = result.late && verdict.lag <= 0s && !lagged_beyond && health_.is_failing(link) &&
                             inquiry.traced < health_.find(link)->failing_since();
    if (hop + 1 < result.hops.size() && !is_old_news) health_.answered(link, inquiry.traced, lagged_beyond);
    const bool is_cleared = verdict.carried && !inquiry.is_of_a_round;
    if (is_cleared) health_.pass(link, inquiry.sent);
    if (is_cleared && hop > 0 && verdicts[hop - 1].carried) health_.crossed(link.from, inquiry.sent);
    if (verdict.fault == LinkFault::kSlow) {
      if (!inquiry.is_of_a_round || !verdict.congested) health_.slow(link);
    } else if (verdict.fault &&
               health_.fail(link, *verdict.fault, hop + 1 == result.hops.size() ? inquiry.traced : inquiry.sent,
                            verdict.seen)) {
      alarm_(link, inquiry.peer);
    }
  }
  if (const Listener& listener = result.late ? inquiry.late_listener : inquiry.listener)
    listener(inquiry.route, verdicts);
}

}  // namespace relaymesh::protocol
