#include "protocol/blame/tester.h"

#include <utility>

#include "protocol/blame/test_routes.h"

namespace relaymesh::protocol {
namespace {

constexpr size_t kMostOutstanding = 48;
/// A test then takes most of a second. With fewer, sessions would pay for detours long after their links were back.
constexpr size_t kMostIfCongested = 8;
constexpr Duration kRound = 200ms;
/// The links into a dark carrier may be hundreds, and a repair most often shows on many of them.
constexpr size_t kMostSettledInARound = 32;
/// To find the tests that are due takes time for every one that waits, so beyond a few, they leave together.
constexpr size_t kFewTests = 128;
constexpr Duration kRestForEachTest = 15us;
/// The gap between a link's tests grows with the age of its failure.
constexpr Duration kLeastTestGap = 400ms;
constexpr Duration kLongestGap = 8s;
constexpr int kAgePerGap = 12;
/// A late answer would have withdrawn a silence by then.
constexpr Duration kLongestLag = 3s;
/// A probe, with its plan and its trace, costs as much as 2 kB of batches.
constexpr double kLeastProbesPerSecond = 6;
constexpr double kProbesPerMegabit = 0.5;
constexpr double kProbesAtOnce = 400;
/// It has a tenth of the bytes, but takes half of the processor time.
constexpr double kKnockInProbes = 0.5;

}  // namespace

Tester::Tester(NodeContext& context, Outlook& outlook, Auditor& auditor, PlanningTurns& turns)
    : context_(context),
      outlook_(outlook),
      health_(outlook.health()),
      auditor_(auditor),
      turns_(turns),
      budget_(kLeastProbesPerSecond, kProbesAtOnce),
      timer_(context_.runtime, [this] { on_timer(); }),
      sample_timer_(context_.runtime, [this] { sample(); }) {
  on_new_map();
}

void Tester::on_new_map() {
  double mbps = 0;
  for (const network::Session& session : context_.network().sessions())
    mbps += session.from == context_.self() ? session.mbps : 0;
  budget_.raise_to(kLeastProbesPerSecond + kProbesPerMegabit * mbps);
  sampled_.clear();
}

bool Tester::fails_tests(LinkEnds link) const {
  const LinkRecord* record = health_.find(link);
  return record != nullptr && record->fails_tests();
}

void Tester::schedule(LinkEnds link, const Test& test) {
  Test& known = tests_.try_emplace(link, test).first->second;
  known = {known.peer, std::min(known.due, test.due), known.last_sent, known.probes || test.probes,
           known.explores || test.explores};
  // Re-planning comes first.
  timer_.set_by(std::max(known.due, context_.now() + 2ms));
}

void Tester::schedule_retest(LinkEnds link, NodeId peer) {
  const Instant now = context_.now();
  const LinkRecord& record = *health_.find(link);
  const bool bank_may_be_behind = context_.keyring.is_site(link.to) && record.gravest_fault() == LinkFault::kSilent &&
                                  record.unacknowledged_tests() == 0 && health_.last_alive(link.to) < record.failed();
  const Duration least = std::max(kLeastTestGap, bank_may_be_behind ? health_.leisure() : Duration{});
  schedule(link, {peer, now + std::clamp((now - record.failing_since()) / kAgePerGap, least, kLongestGap), now});
}

void Tester::on_failure(LinkEnds link, NodeId peer) {
  schedule_retest(link, peer);
  const LinkRecord& record = *health_.find(link);
  const bool is_out = is_outage(record.fault());
  // Most silences of a congested mesh are false, and each test that one drew would find another.
  if (is_out && health_.is_congested()) {
    // But no lag explains a relay that answers for itself, and has long brought no answer from one that acknowledges.
    if (health_.heard_lag() == 0s && record.unacknowledged_tests() == 0 &&
        context_.now() >= record.failing_since() + kLongestLag)
      try_other_links(link.from, link, peer);
    return;
  }
  // The neighbours of a silent relay find out only when they have something for it, and each takes a second to be sure.
  if (record.fault() == LinkFault::kSilent && record.unacknowledged_tests() > 0) try_other_links(link.to, link, peer);
  // Most attackers move on, so anything else waits until the link has failed again.
  if (record.fault() != LinkFault::kDown && !record.has_failed_twice() && (is_out || record.strikes() == 1)) return;
  if (record.is_reported() || (is_out && health_.lag(link) > 0s)) return;
  for (const NodeId end : {link.to, link.from}) try_other_links(end, link, peer);
}

void Tester::try_other_links(NodeId end, LinkEnds link, NodeId peer) {
  // Up to z of a closed relay's accusers may be bad too, and count for nothing toward its name.
  if (is_closed(end) ? health_.failing_neighbours(end) > 2 * health_.most_bad()
                     : is_closed(end == link.to ? link.from : link.to))
    return;
  BackOff& turn = explored_.try_emplace(end, kRound / 2, kLeastTestGap).first->second;
  if (!context_.network().is_relay(end) || turn.is_on(context_.now())) return;
  turn.start(context_.now());
  explore(end, link, peer, health_.most_bad() + 1);
}

void Tester::explore(NodeId relay, LinkEnds link, NodeId peer, size_t count) {
  const network::Network& network = context_.network();
  std::vector<LinkEnds> others;
  for (LinkId id : relay == link.to ? network.links_to(relay) : network.links_from(relay)) {
    const LinkEnds other{network.link(id).from, network.link(id).to};
    const bool is_ours = (network.is_relay(other.from) || other.from == context_.self()) &&
                         (network.is_relay(other.to) || other.to == peer);
    if (is_ours && health_.is_in_service(other) && !health_.is_failing(other) &&
        may_cross(network, context_.self(), peer, std::array{other.from, other.to}))
      others.push_back(other);
  }
  const LinkRecord* record = health_.find(link);
  for (; count > 0 && !others.empty(); --count, others.pop_back()) {
    std::swap(others[context_.runtime.random().below(others.size())], others.back());
    schedule(others.back(), {peer, context_.now(), {}, record != nullptr && record->is_proved_wrong(), true});
  }
}

void Tester::sample() {
  const Instant now = context_.now();
  const network::Network& network = context_.network();
  Random& random = context_.runtime.random();
  next_sample_ = now + kRound / 4;
  std::map<const NodeId*, BackOff> sampled;
  for (const SharedFates::Guess& guess : health_.guesses()) {
    sampled.insert(sampled_.extract(guess.relays.data()));
    BackOff& turn = sampled.try_emplace(guess.relays.data(), kRound, kLongestGap / 4).first->second;
    const bool is_due = !turn.is_on(now);
    if (is_due) turn.start(now);
    sample_timer_.set_by(turn.until());
    for (size_t count = 0; is_due && count <= health_.most_bad(); ++count) {
      const std::span<const LinkId> inputs = network.links_to(guess.relays[random.below(guess.relays.size())]);
      if (inputs.empty()) continue;
      const network::Link& input = network.link(inputs[random.below(inputs.size())]);
      const LinkEnds link{input.from, input.to};
      const std::optional<NodeId> peer = peer_that_may_test(network, context_.self(), link);
      if (peer && (network.is_relay(link.from) || link.from == context_.self()) && health_.is_in_service(link))
        schedule(link, {*peer, Instant(), {}, true, true});
    }
  }
  sampled_ = std::move(sampled);
}

void Tester::hurry(LinkEnds link) {
  if (const auto test = tests_.find(link); test != tests_.end()) schedule(link, {.due = context_.now()});
}

void Tester::set_wanted(std::map<LinkEnds, Want> wanted, bool is_urgent) {
  is_urgent_ = is_urgent;
  all_wanted_ = std::move(wanted);
  choose_wanted();
  if (!wanted_.empty()) timer_.set_by(std::max(next_round_, context_.now() + 2ms));
}

void Tester::choose_wanted() {
  wanted_.clear();
  size_t settled = 0;
  auto next = all_wanted_.upper_bound(turn_after_);
  for (size_t left = all_wanted_.size(); left > 0; --left, ++next) {
    if (next == all_wanted_.end()) next = all_wanted_.begin();
    if (next->second.is_settled) {
      if (++settled > kMostSettledInARound) continue;
      turn_ends_at_ = next->first;
    }
    wanted_.insert(*next);
  }
}

bool Tester::was_tested_lately(LinkEnds link) const {
  const LinkRecord* record = health_.find(link);
  const auto test = tests_.find(link);
  if (record == nullptr || test == tests_.end()) return false;
  const Duration most = record->is_proved_wrong() ? kLongestGap / 4 : is_closed(link.to) ? kLeastTestGap : 0s;
  return context_.now() < test->second.last_sent + std::min((context_.now() - record->failing_since()) / 2, most);
}

void Tester::begin_round() {
  next_round_ = context_.now() + kRound;
  turn_after_ = turn_ends_at_;
  choose_wanted();
  // A congested mesh skips most rounds, except for links that an end sees to be out. That end answers for them at once.
  const bool is_whole = !health_.is_congested() || context_.now() >= last_round_ + kLongestGap / 4;
  if (is_whole) last_round_ = context_.now();
  std::set<NodeId> explored;
  for (const auto& [link, want] : wanted_) {
    const LinkRecord* record = health_.find(link);
    const bool is_out = record != nullptr && (record->is_reported() || record->unacknowledged_tests() > 0);
    if (!(is_whole || is_out) || (!is_urgent_ && was_tested_lately(link))) continue;
    const NodeId peer = want.peer;
    if (want.is_in_reach) schedule(link, {peer, context_.now()});
    // The wrong relay may have been closed, and only a way through it can show that.
    for (const NodeId end : {link.to, link.from}) {
      if (is_whole && is_closed(end) && explored.insert(end).second) explore(end, link, peer, 1);
    }
  }
}

void Tester::on_timer() {
  const Instant now = context_.now();
  if (now < rests_until_) return timer_.set(rests_until_);
  rests_until_ = now + static_cast<int>(std::max(tests_.size(), kFewTests) - kFewTests) * kRestForEachTest;
  if (!wanted_.empty() && now >= next_round_) begin_round();
  std::vector<std::tuple<bool, Instant, LinkEnds>> due;
  for (const auto& [link, test] : tests_) {
    if (test.due <= now) due.emplace_back(!wanted_.contains(link), test.due, link);
  }
  std::ranges::sort(due);
  const size_t most = health_.is_congested() ? kMostIfCongested : kMostOutstanding;
  for (const auto& [can_wait, since, link] : due) {
    if (outstanding_ >= (can_wait && !tests_.at(link).explores ? most : kMostOutstanding)) continue;
    const double cost = takes_a_probe(link, tests_.at(link)) ? 1 : kKnockInProbes;
    if (can_wait && is_needed(link) && !budget_.take(now, cost)) {
      timer_.set_within(kRound / 4);
      break;
    }
    const auto haste = can_wait ? PlanningTurns::Haste::kIdle : PlanningTurns::Haste::kBusy;
    turns_.run_or_wait(timer_, haste, std::bind_front(&Tester::send, this, link, can_wait));
  }
  for (const auto& [link, test] : tests_) {
    if (test.due > now) timer_.set_by(test.due);
  }
  if (!wanted_.empty()) timer_.set_by(next_round_);
}

std::optional<planner::Route> Tester::route_for(LinkEnds link, NodeId& peer) {
  const auto reaches_it = [&](const std::optional<planner::Route>& route) {
    const auto fails = [&](NodeId from, NodeId to) { return to != link.to && health_.is_failing({from, to}); };
    return route && std::ranges::adjacent_find(*route, fails) == route->end();
  };
  auto route = route_through(outlook_, context_.self(), peer, link);
  const network::Session* own = context_.network().find_session(context_.self(), peer);
  if (own == nullptr || own->policy.empty() || !context_.network().is_relay(link.to)) return route;
  std::vector<network::Policy> tried{own->policy};
  for (const network::Session& other : context_.network().sessions()) {
    if (reaches_it(route)) break;
    if (other.from != context_.self() || std::ranges::count(tried, other.policy) > 0) continue;
    tried.push_back(other.policy);
    auto better = route_through(outlook_, context_.self(), other.to, link);
    if (!better || (route && !reaches_it(better))) continue;
    route = std::move(better);
    peer = other.to;
  }
  return route;
}

bool Tester::is_needed(LinkEnds link) const {
  // While an end says that the link is down, it will also say when it is not.
  return tests_.at(link).explores || (fails_tests(link) && !health_.find(link)->is_reported());
}

void Tester::send(LinkEnds link, bool can_wait) {
  const bool goes = !can_wait || is_needed(link);
  Test test = tests_.extract(link).mapped();
  auto route = goes ? route_for(link, test.peer) : std::nullopt;
  if (fails_tests(link)) schedule_retest(link, test.peer);
  if (route) launch(link, std::move(*route), test);
}

bool Tester::takes_a_probe(LinkEnds link, const Test& test) const {
  return test.probes || (fails_tests(link) && (answered_.contains(link) || !is_outage(health_.find(link)->fault())));
}

void Tester::launch(LinkEnds link, planner::Route route, Test test) {
  ++outstanding_;
  if (!fails_tests(link)) answered_.erase(link);
  test.probes = takes_a_probe(link, test);
  test.was_failing = fails_tests(link);
  const auto listener = [this, link, test, place = route.size() - 2](const wire::Route&,
                                                                     std::span<const Verdict> verdicts) {
    on_result(link, test, place < verdicts.size() ? std::optional(verdicts[place]) : std::nullopt);
  };
  if (!test.probes) return auditor_.knock(test.peer, route, listener);
  // A relay that spoils what it sends shows only on the next link. The rest just makes a probe look like a session's.
  const size_t traced_links = route.size();
  const planner::Route rest = onward_to_a_peer(outlook_, test.peer, route);
  if (route.size() + rest.size() <= wire::kMaxRouteNodes) route.insert(route.end(), rest.begin(), rest.end());
  auditor_.probe(test.peer, route, traced_links, listener);
}

void Tester::on_result(LinkEnds link, const Test& test, const std::optional<Verdict>& verdict) {
  const Instant now = context_.now();
  --outstanding_;
  timer_.set_within(2ms);
  if (!verdict || is_outage(verdict->fault)) return;
  if (test.was_failing && !fails_tests(link)) {
    on_repair();
    // A relay that is back on one link is likely back on all.
    for (auto& [other, sibling] : tests_) {
      if (other.to == link.to || other.from == link.from)
        sibling.due = std::min(sibling.due, sibling.last_sent + kRound / 2);
    }
  }
  fails_tests(link) ? void(answered_.insert(link)) : void(answered_.erase(link));
  const bool is_in_question =
      health_.is_failing(link) || (test.explores && (is_closed(link.from) || is_closed(link.to)));
  if (!test.probes && is_in_question) schedule(link, {test.peer, now, {}, true, true});
}

}  // namespace relaymesh::protocol
