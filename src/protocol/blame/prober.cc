#include "protocol/blame/prober.h"

#include <utility>

#include "planner/routes.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kLeastGap = 25ms;
constexpr Duration kUrgentInterval = 200ms;
constexpr Duration kFirstInterval = 400ms;
constexpr Duration kLongestInterval = 8s;
constexpr int kTurnsWhenClosed = 3;
constexpr int kAgePerInterval = 12;
constexpr Duration kLeastExplorationGap = 150ms;
/// Lets a probe through the queues before its trace, which does not wait in them.
constexpr Duration kHeadStart = 15ms;
/// Dollars a GB. It only scales how far probes go round doubtful links.
constexpr double kTypicalCost = 0.05;
constexpr double kDearestProbe = 20;
constexpr size_t kLeastProbeBytes = 300;
constexpr size_t kMostProbeBytes = 1500;

}  // namespace

Prober::Prober(Exchange& exchange, Outlook& outlook, Auditor& auditor, Meter& meter)
    : exchange_(exchange),
      context_(exchange.context),
      outlook_(outlook),
      auditor_(auditor),
      meter_(meter),
      timer_(context_.runtime, [this] { on_timer(); }),
      audit_timer_(context_.runtime, [this] { audit_sent(); }) {}

void Prober::watch(LinkEnds link, NodeId peer) {
  watches_[link] = {peer, context_.now(), context_.now() + kFirstInterval};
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

  const bool round = urgent_ && now >= next_round_;
  if (round) next_round_ = now + kUrgentInterval;
  std::vector<std::pair<Instant, LinkEnds>> due;
  for (auto& [link, watch] : watches_) {
    // A relay that is back on one link is likely back on all.
    const auto shares_an_end = [ends = link](LinkEnds back) { return back.to == ends.to || back.from == ends.from; };
    if (round || std::ranges::any_of(recovered, shares_an_end)) watch.next = std::min(watch.next, now);
    if (watch.next <= now) due.emplace_back(watch.next, link);
  }
  std::ranges::sort(due);
  const std::set<NodeId> closed = outlook_.health().conditions().closed_relays;
  for (const auto& [since, link] : due) {
    if (!affords_a_probe()) break;
    Watch& watch = watches_.at(link);
    probe(link, watch.peer);
    // A closed relay has several links under test, and one that passes hurries the rest.
    const int turns = closed.contains(link.from) || closed.contains(link.to) ? kTurnsWhenClosed : 1;
    watch.next = now + std::clamp((now - watch.began) / kAgePerInterval, turns * kFirstInterval, kLongestInterval);
    watch.explores_now = true;
  }
  for (auto& [link, watch] : watches_) {
    if (std::exchange(watch.explores_now, false) && watch.explorations_left > 0) {
      --watch.explorations_left;
      explore(link, watch.peer);
    }
    timer_.set_by(std::max(urgent_ ? std::min(next_round_, watch.next) : watch.next, now + kLeastGap));
  }
}

bool Prober::affords_a_probe() {
  return budget_.take(context_.now(), std::min(static_cast<double>(outlook_.health().dearness()), kDearestProbe));
}

void Prober::explore(LinkEnds link, NodeId peer) {
  const network::Network& network = context_.network();
  for (NodeId relay : outlook_.health().ends_in_question(link)) {
    Instant& explored = explored_[relay];
    if (context_.now() - explored < kLeastExplorationGap) continue;
    explored = context_.now();
    std::vector<LinkEnds> others;
    for (LinkId id : relay == link.to ? network.links_to(relay) : network.links_from(relay)) {
      const LinkEnds other{network.link(id).from, network.link(id).to};
      const bool is_ours = (network.is_relay(other.from) || other.from == context_.self()) &&
                           (network.is_relay(other.to) || other.to == peer);
      if (is_ours && !outlook_.health().is_failing(other)) others.push_back(other);
    }
    for (uint32_t tries = 0; tries <= outlook_.health().most_bad() && !others.empty() && affords_a_probe(); ++tries) {
      std::swap(others[context_.runtime.random().below(others.size())], others.back());
      probe(others.back(), peer);
      others.pop_back();
    }
  }
}

std::optional<planner::Route> Prober::route_across(LinkEnds link, NodeId peer) const {
  planner::Conditions avoiding{outlook_.health().conditions().closed_relays};
  const auto cheapest = [&](const planner::PricedGraph& graph, NodeId from, NodeId to) {
    auto routes = planner::disjoint_routes(graph, {.from = from, .to = to, .avoiding = &avoiding});
    return routes.empty() ? planner::Route{} : std::move(routes.front());
  };
  avoiding.closed_relays.erase(link.from);
  avoiding.closed_relays.insert(link.to);
  // Failing links are dear rather than closed, so that a link behind another that fails is still tried.
  planner::Route route = link.from == context_.self()
                             ? planner::Route{link.from}
                             : cheapest(outlook_.hopeful(kTypicalCost), context_.self(), link.from);
  if (route.empty()) return std::nullopt;
  avoiding.closed_relays.erase(link.to);
  avoiding.closed_relays.insert(route.begin() + 1, route.end());
  const planner::Route rest =
      context_.network().is_relay(link.to) ? cheapest(outlook_.whole(), link.to, peer) : planner::Route{};
  route.push_back(link.to);
  if (!rest.empty()) route.insert(route.end(), rest.begin() + 1, rest.end());
  return route.size() <= wire::kMaxRouteNodes ? std::optional(std::move(route)) : std::nullopt;
}

void Prober::probe(LinkEnds link, NodeId peer) {
  auto route = route_across(link, peer);
  if (!route) return;
  // The session that found the failure may have left the map, and others still need the link.
  const network::Session* session = context_.network().find_session(context_.self(), peer);
  auto plan = std::make_unique<LivePlan>(exchange_, session != nullptr ? *session : network::Session{},
                                         planner::plan_of_stripes(1, {{std::move(*route), 1}}), nullptr);
  Random& random = context_.runtime.random();
  const Bytes nothing(kLeastProbeBytes + random.below(kMostProbeBytes - kLeastProbeBytes));
  const wire::GenerationHeader header{plan->take_number(context_.now()), plan->coder->geometry_for(nothing.size())};
  plan->station().emit(header, plan->coder->code(header, {nothing}, random));
  meter_.count_plan(peer, *plan);
  meter_.count_generation(peer, *plan, header, 0, Meter::Use::kControl);
  sent_.push_back({peer, std::move(plan)});
  audit_timer_.set_within(kHeadStart);
}

void Prober::audit_sent() {
  for (const Sent& sent : std::exchange(sent_, {})) {
    auditor_.audit(sent.peer, *sent.plan, 0, [this](LinkEnds link, const Verdict& verdict) {
      if (verdict.carried && watches_.contains(link) && !outlook_.health().is_failing(link)) timer_.set_within(2ms);
    });
  }
}

}  // namespace relaymesh::protocol
