#include "protocol/blame/prober.h"

#include <utility>

#include "planner/routes.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kLeastGap = 25ms;
constexpr Duration kUrgentInterval = 200ms;
/// A link that was knocked on this lately may be about to pass too.
constexpr Duration kTimeForVerdict = 300ms;
constexpr Duration kFirstInterval = 400ms;
constexpr Duration kLongestInterval = 8s;
/// An erratic relay passes some probes, so one try does not settle it.
constexpr uint32_t kMostExplorations = 4;
constexpr Duration kLongestRefusal = 3s;
constexpr int kTurnsWhenClosed = 3;
constexpr int kAgePerInterval = 12;
constexpr Duration kLeastExplorationGap = 150ms;
constexpr Duration kSurveyGap = 400ms;
constexpr size_t kSurveyedEachRound = 2;
/// Lets a probe through the queues before its trace, which does not wait in them.
constexpr Duration kHeadStart = 15ms;
/// Dollars a GB. It only scales how far probes go round doubtful links.
constexpr double kTypicalCost = 0.05;
constexpr double kDearestProbe = 20;
constexpr size_t kLeastProbeBytes = 300;
constexpr size_t kMostProbeBytes = 1500;

bool is_out(std::optional<LinkFault> fault) { return fault == LinkFault::kDown || fault == LinkFault::kSilent; }

planner::Route cheapest(const planner::PricedGraph& graph, NodeId from, NodeId to,
                        const planner::Conditions& avoiding) {
  auto routes = planner::disjoint_routes(graph, {.from = from, .to = to, .avoiding = &avoiding});
  return routes.empty() ? planner::Route{} : std::move(routes.front());
}

}  // namespace

Prober::Prober(Exchange& exchange, Outlook& outlook, Auditor& auditor, Meter& meter)
    : exchange_(exchange),
      context_(exchange.context),
      outlook_(outlook),
      auditor_(auditor),
      meter_(meter),
      timer_(context_.runtime, [this] { on_timer(); }),
      audit_timer_(context_.runtime, [this] { audit_sent(); }) {}

void Prober::watch(LinkEnds link, LinkFault fault, NodeId peer) {
  watches_[link] = {
      .peer = peer, .began = context_.now(), .next = context_.now() + kFirstInterval, .is_out = is_out(fault)};
  // A busy relay is silent now and then. Exploring at once would find more such silences than it began with.
  watches_[link].explores_now = !outlook_.health().was_only_silent(link);
  // Re-planning comes first.
  timer_.set_within(2ms);
}

void Prober::hurry(LinkEnds link) {
  const auto found = watches_.find(link);
  if (found == watches_.end()) return;
  found->second.began = found->second.next = context_.now();
  timer_.set_within(2ms);
}

void Prober::set_urgent(bool urgent) {
  if (urgent && !urgent_) timer_.set_within(2ms);
  urgent_ = urgent;
}

void Prober::on_timer() {
  const Instant now = context_.now();
  std::vector<LinkEnds> recovered;
  for (const auto& [link, watch] : watches_) {
    if (!outlook_.health().is_failing(link)) recovered.push_back(link);
  }
  for (LinkEnds link : recovered) watches_.erase(link);
  std::erase_if(refused_since_, [&](const auto& entry) { return now - entry.second > 4 * kLongestInterval; });

  const bool round = urgent_ && now >= next_round_;
  if (round) next_round_ = now + kUrgentInterval;
  // Ahead of the retests, which can use up the whole budget.
  if (round && outlook_.health().is_refusing()) survey();
  std::vector<std::pair<Instant, LinkEnds>> due;
  for (auto& [link, watch] : watches_) {
    // A relay that is back on one link is likely back on all.
    const auto shares_an_end = [ends = link](LinkEnds back) { return back.to == ends.to || back.from == ends.from; };
    if (std::ranges::any_of(recovered, shares_an_end))
      watch.next = std::min(watch.next, std::max(now, watch.knocked + kTimeForVerdict));
    if (round) watch.next = std::min(watch.next, now);
    if (watch.next <= now) due.emplace_back(watch.next, link);
  }
  std::ranges::sort(due);
  const std::set<NodeId> closed = outlook_.health().conditions().closed_relays;
  for (const auto& [since, link] : due) {
    if (!affords_a_probe()) break;
    Watch& watch = watches_.at(link);
    const bool knocks = watch.is_out && !urgent_;
    if (knocks) watch.knocked = now;
    test(link, watch.peer, knocks, [this, ends = link, knocks](LinkEnds judged, const Verdict& verdict) {
      if (judged == ends) on_retest(ends, verdict, knocks);
    });
    watch.explores_now = watch.explores_now || knocks;
    // A closed relay has several links under test, and one that passes hurries the rest.
    const int turns = closed.contains(link.from) || closed.contains(link.to) ? kTurnsWhenClosed : 1;
    watch.next = now + std::clamp((now - watch.began) / kAgePerInterval, turns * kFirstInterval, kLongestInterval);
  }
  for (auto& [link, watch] : watches_) {
    if (std::exchange(watch.explores_now, false) && watch.explorations < kMostExplorations) {
      explore(link, watch);
      ++watch.explorations;
    }
    timer_.set_by(std::max(urgent_ ? std::min(next_round_, watch.next) : watch.next, now + kLeastGap));
  }
}

bool Prober::affords_a_probe() {
  return budget_.take(context_.now(), std::min(static_cast<double>(outlook_.health().dearness()), kDearestProbe));
}

void Prober::on_retest(LinkEnds link, const Verdict& verdict, bool was_knock) {
  const auto found = watches_.find(link);
  if (found == watches_.end()) return;
  Watch& watch = found->second;
  watch.is_out = watch.is_out && is_out(verdict.fault);
  if (was_knock && watch.is_out) return;
  if (was_knock) watch.next = watch.knocked = context_.now();
  // Most attackers have moved on by now, so exploring by probes waits until the link has failed again.
  watch.explores_now = watch.explores_now || !was_knock;
  timer_.set_within(2ms);
}

void Prober::explore(LinkEnds link, const Watch& watch) {
  // One round of knocks closes a relay that is simply out. Any other takes probes.
  const bool knocks = watch.is_out && watch.explorations == 0;
  for (NodeId relay : outlook_.health().ends_in_question(link)) {
    if (takes_turn(relay, kLeastExplorationGap)) try_other_links(relay, link, watch.peer, knocks);
  }
}

void Prober::survey() {
  std::vector<std::tuple<Instant, NodeId, LinkEnds>> ends;
  for (const auto& [link, watch] : watches_) {
    for (NodeId end : {link.from, link.to}) {
      if (context_.network().is_relay(end)) ends.emplace_back(explored_[end], end, link);
    }
  }
  std::ranges::sort(ends);
  size_t turns = 0;
  for (const auto& [explored, end, link] : ends) {
    if (!takes_turn(end, kSurveyGap)) continue;
    const Watch& watch = watches_.at(link);
    if (!try_other_links(end, link, watch.peer, watch.is_out)) {
      explored_[end] = explored;
      break;
    }
    if (++turns == kSurveyedEachRound) break;
  }
}

bool Prober::takes_turn(NodeId relay, Duration least_gap) {
  Instant& explored = explored_[relay];
  if (context_.now() - explored < least_gap) return false;
  explored = context_.now();
  return true;
}

bool Prober::try_other_links(NodeId relay, LinkEnds link, NodeId peer, bool knocks) {
  const network::Network& network = context_.network();
  std::vector<LinkEnds> others;
  for (LinkId id : relay == link.to ? network.links_to(relay) : network.links_from(relay)) {
    const LinkEnds other{network.link(id).from, network.link(id).to};
    const bool is_ours = (network.is_relay(other.from) || other.from == context_.self()) &&
                         (network.is_relay(other.to) || other.to == peer);
    if (is_ours && !outlook_.health().is_failing(other)) others.push_back(other);
  }
  for (uint32_t tries = 0; tries <= outlook_.health().most_bad() && !others.empty(); ++tries) {
    if (!affords_a_probe()) return tries > 0;
    std::swap(others[context_.runtime.random().below(others.size())], others.back());
    test(others.back(), peer, knocks);
    others.pop_back();
  }
  return true;
}

std::optional<planner::Route> Prober::route_through(LinkEnds link) const {
  const planner::Conditions& known = outlook_.health().conditions();
  planner::Conditions avoiding{known.closed_relays, known.closed_links};
  avoiding.closed_relays.erase(link.from);
  avoiding.closed_relays.insert(link.to);
  const NodeId self = context_.self();
  planner::Route route =
      link.from == self ? planner::Route{self} : cheapest(outlook_.brief(), self, link.from, avoiding);
  // Relays that were closed in error could otherwise each hide the links that would clear the other.
  if (route.empty()) route = cheapest(outlook_.brief(), self, link.from, {{link.to}, known.closed_links});
  // A link behind another that fails is still tried.
  avoiding.closed_links.clear();
  if (route.empty()) route = cheapest(outlook_.hopeful(kTypicalCost), self, link.from, avoiding);
  if (route.empty() || route.size() >= wire::kMaxRouteNodes) return std::nullopt;
  route.push_back(link.to);
  return route;
}

planner::Route Prober::onward_from(const planner::Route& route) const {
  const planner::PricedGraph& graph = outlook_.whole();
  std::vector<std::optional<NodeId>> came_from(context_.network().nodes().size());
  for (NodeId node : route) came_from[index(node)] = node;
  std::vector<NodeId> queue{route.back()};
  for (size_t next = 0; next < queue.size(); ++next) {
    const NodeId node = queue[next];
    if (context_.network().is_relay(node)) {
      for (uint32_t place : graph.arcs_from(node)) {
        const NodeId to = graph.arcs()[place].to;
        if (came_from[index(to)] || (next == 0 && outlook_.health().is_failing({node, to}))) continue;
        came_from[index(to)] = node;
        queue.push_back(to);
      }
    } else if (context_.network().find_session(context_.self(), node) != nullptr) {
      planner::Route rest;
      for (NodeId at = node; at != route.back(); at = *came_from[index(at)]) rest.insert(rest.begin(), at);
      return rest;
    }
  }
  return {};
}

bool Prober::may_test(LinkEnds link, const planner::Route& route) {
  const Instant now = context_.now();
  // A slow relay's ration goes to whoever asks first, and a relay can feign slowness, so no link is refused for long.
  if (!auditor_.admits(route) && now < refused_since_.try_emplace(link, now).first->second + kLongestRefusal)
    return false;
  refused_since_.erase(link);
  return true;
}

void Prober::test(LinkEnds link, NodeId peer, bool knocks, Auditor::Listener listener) {
  auto route = route_through(link);
  if (!route) return;
  // A relay that spoils what it sends shows only on the next link. The rest just makes a probe look like a session's.
  const size_t traced_links = route->size();
  const planner::Route rest = context_.network().is_relay(link.to) ? onward_from(*route) : planner::Route{};
  if (route->size() + rest.size() <= wire::kMaxRouteNodes) route->insert(route->end(), rest.begin(), rest.end());
  if (knocks) route->resize(std::min(route->size(), traced_links + 1));
  if (!may_test(link, *route)) return;
  if (!knocks) return probe(std::move(*route), traced_links, peer, std::move(listener));
  auditor_.knock(peer, *route, listener);
}

void Prober::probe(planner::Route route, size_t traced_links, NodeId peer, Auditor::Listener listener) {
  // The session that found the failure may have left the map, and others still need the link.
  const network::Session* session = context_.network().find_session(context_.self(), route.back());
  auto plan = std::make_unique<LivePlan>(exchange_, session != nullptr ? *session : network::Session{},
                                         planner::plan_of_stripes(1, {{std::move(route), 1}}), nullptr);
  Random& random = context_.runtime.random();
  const Bytes nothing(kLeastProbeBytes + random.below(kMostProbeBytes - kLeastProbeBytes));
  const wire::GenerationHeader header{plan->take_number(context_.now()), plan->coder->geometry_for(nothing.size())};
  plan->station().emit(header, plan->coder->code(header, {nothing}, random));
  meter_.count_plan(peer, *plan);
  meter_.count_generation(peer, *plan, header, 0, Meter::Use::kControl);
  sent_.push_back({peer, std::move(plan), traced_links, std::move(listener)});
  audit_timer_.set_within(kHeadStart);
}

void Prober::audit_sent() {
  for (const Sent& sent : std::exchange(sent_, {}))
    auditor_.audit_probe(sent.peer, *sent.plan, sent.traced_links, sent.listener);
}

}  // namespace relaymesh::protocol
