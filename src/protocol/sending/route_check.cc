#include "protocol/sending/route_check.h"

#include <utility>

#include "protocol/blame/test_routes.h"
#include "protocol/detours.h"

namespace relaymesh::protocol {
namespace {

/// Between rounds that fail.
constexpr Duration kRoundGap = 150ms;
constexpr Duration kLongestRoundGap = 600ms;
/// Whatever waits for the lease asks again sooner than this.
constexpr Duration kWantedFor = 1s;
/// A route that is this late may cross an attacker, and is not waited for if others answer.
constexpr Duration kLateRoute = 40ms;
/// Brisk traces allow for no more lateness than this.
constexpr Duration kMostLateness = 1s;
/// A relay can answer tests and stop every round, so rounds keep off a link for this long though it has answered.
constexpr Duration kAvoidedFor = 2s;

bool is_sound(const Verdict& link) { return link.fault.value_or(LinkFault::kSlow) == LinkFault::kSlow; }

/// The first link that the trace, or its probe, did not cross. It is past the verdicts if those show none.
size_t first_stop(std::span<const Verdict> verdicts, bool probes) {
  // A trace passes the queues, so on a full link it overtakes its probe.
  const auto stop = std::ranges::find(verdicts, false, &Verdict::carried);
  if (probes && stop != verdicts.end() && !(is_sound(*stop) && stop->congested)) return stop - verdicts.begin();
  return verdicts.size() - (verdicts.empty() || is_sound(verdicts.back()) ? 0 : 1);
}

}  // namespace

bool RouteCheck::Round::has_all(const Routes& routes) const {
  return std::ranges::all_of(routes, [&](const wire::Route& route) { return answered.contains(route); });
}

size_t RouteCheck::Round::most_answered() const {
  size_t most = answered.empty() ? 0 : 1;
  for (const Routes& routes : disjoint_sets)
    most = std::max<size_t>(most, std::ranges::count_if(routes, [&](auto& route) { return answered.contains(route); }));
  return most;
}

RouteCheck::RouteCheck(Outbound& session, PlanningTurns& turns, Task review_routes)
    : session_(session),
      health_(session.services.health),
      turns_(turns),
      review_routes_(std::move(review_routes)),
      began_(session.context.now() - Lease::kShortestTerm),
      pulse_(session.context.runtime),
      timer_(session.context.runtime, [this] { on_timer(); }),
      spares_timer_(session.context.runtime, [this] { in_turn(spares_timer_, &RouteCheck::try_spares); }),
      detour_timer_(session.context.runtime, [this] { in_turn(detour_timer_, &RouteCheck::go_round_failures); }),
      stops_timer_(session.context.runtime, [this] { in_turn(stops_timer_, &RouteCheck::weigh_stops); }) {}

void RouteCheck::on_new_map() {
  map_is_thin_.reset();
  stopped_.clear();
}

void RouteCheck::trace() {
  // It would take the place of the round that batches wait for, which can outlast the gap between idle checks.
  if (!is_renewing_) begin_round();
}

void RouteCheck::renew() {
  const Instant now = session_.context.now();
  if (now < session_.lease.renew_from()) return;
  wanted_until_ = now + kWantedFor;
  if (std::exchange(is_renewing_, true)) return leave_stale_round();
  renewing_since_ = now;
  pulse_.set_running(true);
  timer_.set_within(0s);
}

Duration RouteCheck::patience(Duration lag) const { return session_.routes.round_trip() + 2 * lag + kLateRoute; }

void RouteCheck::leave_stale_round() {
  const Duration lag = health_.heard_lag();
  if (2 * lag < lag_allowed_ && session_.context.now() >= newest_->sent + patience(lag)) try_again();
}

void RouteCheck::stop_renewing() {
  is_renewing_ = false;
  failures_ = 0;
  lag_allowed_ = {};
  pulse_.set_running(false);
  timer_.cancel();
}

bool RouteCheck::lapses_by(Instant when) const {
  return !is_renewing_ && session_.lease.until() < when &&
         (!newest_ || newest_->sent + kWantedFor < session_.context.now());
}

void RouteCheck::on_timer() {
  const Instant now = session_.context.now();
  // The first round goes even if a pause of the gateway has outlasted the request.
  if (now < session_.lease.renew_from() || (failures_ > 0 && now >= wanted_until_)) return stop_renewing();
  began_ = now;
  // The round does not wait for its turn, since the routes at hand may well do.
  awaits_review_ = !turns_.is_free(PlanningTurns::Haste::kBusy);
  if (!awaits_review_) turns_.run(review_routes_);
  begin_round();
}

void RouteCheck::begin_round() {
  const PlanBook& book = *session_.book;
  const Instant now = session_.context.now();
  // While all is late or silent, traces show that as well as probes would.
  const bool may_be_overloaded = health_.is_congested() || (failures_ > 0 && newest_->answered.empty());
  Round& round = *(newest_ = std::make_shared<Round>(Round{now, session_.routes.usual()}));
  round.meets_failures = failures_ > 0 || book.falls_short();
  if (round.meets_failures) session_.lease.on_trouble(now);
  const bool has_unused_routes = is_renewing_ && session_.stands_by();
  round.probes = (session_.lease.is_troubled() || has_unused_routes) && (was_prompt_ || !may_be_overloaded);
  launch_disjoint(round.first_choice);
  if (round.first_choice.size() <= terms().z && !book.usable().empty()) {
    round.first_choice.clear();
    for (const planner::Stripe& stripe : book.plainest(kMaxGenerationBytes).plan.stripes)
      round.first_choice.push_back(stripe.route);
    round.needs_them_all = !round.first_choice.empty();
    launch(round.first_choice);
  }
  stops_timer_.cancel();
  detour_timer_.cancel();
  if (round.traces_out > 0 && round.meets_failures) in_turn(detour_timer_, &RouteCheck::go_round_failures);
  if (!is_renewing_) return;
  if (round.traces_out == 0) return try_again();
  if (lateness_ < kLateRoute) launch_briskly(stopped_);
  lag_allowed_ = health_.heard_lag();
  spares_timer_.set_after(patience(health_.lag()));
}

Auditor::Listener RouteCheck::listener(Arrival arrival) {
  return lifetime_.guard([this, round = newest_, arrival](const wire::Route& route, std::span<const Verdict> verdicts) {
    on_result(*round, route, verdicts, arrival);
  });
}

void RouteCheck::launch(Routes routes) {
  std::erase_if(routes, [&](const wire::Route& route) {
    return route.size() > wire::kMaxRouteNodes || newest_->traced.contains(route);
  });
  if (!session_.services.auditor.trace_routes(session_.peer, routes, is_renewing_, listener(Arrival::kInTime),
                                              listener(Arrival::kLate), newest_->probes))
    return;
  newest_->traced.insert(routes.begin(), routes.end());
  newest_->traces_out += routes.size();
}

void RouteCheck::launch_disjoint(const Routes& routes) {
  newest_->disjoint_sets.push_back(routes);
  launch(routes);
}

void RouteCheck::launch_briskly(const Routes& routes) {
  Round& round = *newest_;
  for (const wire::Route& route : routes) {
    if (route.size() > wire::kMaxRouteNodes || round.answered.contains(route) || round.traced_briskly.contains(route))
      continue;
    if (!session_.services.auditor.trace_briskly(session_.peer, route, std::min(lateness_, kMostLateness), round.probes,
                                                 listener(Arrival::kBrisk), listener(Arrival::kLate)))
      return;
    round.traced_briskly.insert(route);
    ++round.traces_out;
    ++round.brisk_traces_out;
  }
}

void RouteCheck::in_turn(Timer& timer, void (RouteCheck::*search)()) {
  if (newest_->has_passed) return;
  const auto haste = is_renewing_ ? PlanningTurns::Haste::kBusy : PlanningTurns::Haste::kIdle;
  turns_.run_or_wait(timer, haste, [this, search] {
    (this->*search)();
    fail_if_over();
  });
}

void RouteCheck::go_round_failures() {
  if (std::exchange(awaits_review_, false)) review_routes_();
  widen(closures_of(session_.context.network(), health_.breaks(session_.context.now() - kAvoidedFor)));
}

void RouteCheck::try_spares() {
  Round& round = *newest_;
  if (!is_renewing_ || round.traces_out == 0) return;
  round.is_short = true;
  weigh_stops_soon();
  Routes answered;
  Routes late;
  for (const wire::Route& route : round.first_choice)
    (round.answered.contains(route) ? answered : late).push_back(route);
  if (terms().unit == network::FailureUnit::kRelay && !round.needs_them_all) {
    Routes spare = routes_beside(session_.services.outlook, terms(), answered, late);
    const bool are_new = !std::ranges::is_permutation(spare, late);
    spare.insert(spare.end(), answered.begin(), answered.end());
    if (are_new && spare.size() > terms().z) return launch_disjoint(spare);
  }
  if (failures_ > 0 || answered.empty()) return;
  // Each bank may need all of its own links, so only those between relays are avoided.
  Findings avoided;
  for (const wire::Route& route : late) {
    for (size_t hop = 2; hop + 1 < route.size(); ++hop) avoided[{route[hop - 1], route[hop]}];
  }
  widen(closures_of(session_.context.network(), avoided));
}

void RouteCheck::widen(const planner::Conditions& avoided) {
  // The tester is trying every link that could mend such a cut.
  if (session_.standing.in_doubt_since) return;
  const planner::PricedGraph& graph = session_.services.outlook.hopeful(session_.book->usual_cost());
  const planner::RouteQuery query{terms().from, terms().to, 2 * size_t{terms().z} + 1, terms().unit};
  const Routes open = control_routes(planner::PricedGraph(graph, avoided), terms().policy, query);
  launch_disjoint(open);
  if (open.size() <= terms().z) launch_disjoint(control_routes(graph, terms().policy, query));
}

bool RouteCheck::map_is_thin() {
  if (map_is_thin_) return *map_is_thin_;
  const planner::PricedGraph& whole = session_.services.outlook.whole();
  const planner::Conditions draining{{whole.draining().begin(), whole.draining().end()}};
  const size_t enough = 2 * size_t{terms().z} + 1;
  return map_is_thin_.emplace(
      connectivity(*planner::SessionGraph(whole, terms().policy), terms(), draining, enough).units < enough);
}

void RouteCheck::weigh_stops_soon() {
  const Round& round = *newest_;
  if (round.is_short && round.brisk_traces_out == 0 && !round.answered.empty() && map_is_thin_.value_or(true))
    stops_timer_.set_within(0s);
}

void RouteCheck::weigh_stops() {
  Round& round = *newest_;
  if (!is_renewing_ || round.brisk_traces_out > 0 || session_.standing.in_doubt_since || !map_is_thin()) return;
  launch_briskly(std::exchange(stopped_, {}));
  if (round.brisk_traces_out > 0) return;
  Outlook& outlook = session_.services.outlook;
  const planner::Conditions failures = round.stops.failures(outlook.network(), terms());
  const Shortfall shortfall = find_shortfall(outlook.whole(), terms(), failures, health_.conditions());
  if (shortfall.exceeds_surplus) {
    // Only ordinary traces can bring the cut into doubt.
    launch(round.stops.routes_into(outlook.network(), shortfall.failures.closed_links));
    if (!std::exchange(round.has_asked_blame, true)) launch_briskly(routes_to_blamed_links(failures));
    // It may have met an attacker before and after a move. In an overload more rounds would only add to the load.
    if (round.brisk_traces_out == 0 && !health_.is_congested()) try_again();
    return;
  }
  const planner::SessionGraph hopeful(outlook.hopeful(session_.book->usual_cost()), terms().policy);
  const auto left_by = [&](const planner::Conditions& closed) {
    planner::Connectivity left = connectivity(*hopeful, terms(), closed, terms().z + 1);
    if (left.routes.size() == left.units) round.disjoint_sets.push_back(left.routes);
    return left;
  };
  planner::Connectivity left = left_by(failures);
  const size_t answered = std::max(round.most_answered(), round.has_all(left.routes) ? left.units : 0);
  if (answered < (shortfall.routes_left > 0 ? shortfall.routes_left : terms().z + 1)) {
    if (round.stops.is_full(terms().z)) return;
    // The same culprits may stop those routes too, so the ones that would come next leave with them.
    planner::Conditions feared = failures;
    for (size_t sets = 1;; ++sets) {
      launch_briskly(left.routes);
      const size_t before = feared.closed_links.size();
      for (const wire::Route& route : left.routes) {
        if (!round.answered.contains(route))
          feared.closed_links.merge(round.stops.like_them(outlook.network(), terms(), route));
      }
      if (feared.closed_links.size() == before || sets == Stops::kEnough || turns_.has_run_long()) return;
      left = left_by(feared);
    }
  }
  stopped_ = round.stops.routes_into(outlook.network(), shortfall.failures.closed_links);
  // No round can end before those would have answered, so the lease must last as it would if they had.
  for (const wire::Route& route : stopped_)
    round.last_answer = std::max(round.last_answer, round.sent + 2 * latency_of(outlook.network(), route));
  pass(round);
}

RouteCheck::Routes RouteCheck::routes_to_blamed_links(const planner::Conditions& tried) {
  if (session_.standing.exceeded_since) return {};
  Outlook& outlook = session_.services.outlook;
  Routes routes;
  size_t searches_left = Stops::kEnough * terms().z;
  for (const LinkId id : session_.standing.to_restore.closed_links) {
    if (tried.closed_links.contains(id)) continue;
    if (searches_left-- == 0) break;
    const network::Link& link = outlook.network().link(id);
    std::optional<wire::Route> route = route_through(outlook, terms().from, terms().to, {link.from, link.to});
    if (!route) continue;
    // Only a route to the peer has a probe.
    const wire::Route rest = onward_to_a_peer(outlook, terms().to, *route);
    if (!rest.empty() && rest.back() == terms().to) route->insert(route->end(), rest.begin(), rest.end());
    routes.push_back(std::move(*route));
  }
  return routes;
}

void RouteCheck::on_result(Round& round, const wire::Route& route, std::span<const Verdict> verdicts, Arrival arrival) {
  const Instant now = session_.context.now();
  const bool is_awaited = is_renewing_ && &round == newest_.get();
  round.traces_out -= arrival == Arrival::kLate ? 0 : 1;
  round.brisk_traces_out -= arrival == Arrival::kBrisk ? 1 : 0;
  const bool is_to_peer = !route.empty() && route.back() == session_.peer;
  const size_t stop = first_stop(verdicts, round.probes && is_to_peer);
  if (stop + 1 != route.size()) {
    round.meets_failures = round.is_short = true;
    if (!round.has_passed) session_.lease.on_trouble(round.sent);
    if (stop < verdicts.size() && arrival != Arrival::kLate && !round.answered.contains(route))
      round.stops.add(route, stop);
  } else if (is_to_peer && round.answered.insert(route).second) {
    ++session_.totals.answered_traces;
    round.stops.withdraw(route);
    round.last_answer = now;
    round.is_late = round.is_late || std::ranges::any_of(verdicts, [](const Verdict& link) { return link.lag > 0s; });
    if (&round == newest_.get() && round.answered.size() == 1)
      lateness_ = std::max(now - round.sent - 2 * latency_of(session_.context.network(), route), Duration{});
    // A route of over twice the shortest's round trip is late too.
    if (is_awaited && spares_timer_.armed()) spares_timer_.set_by(now + (now - round.sent) + kLateRoute);
  }
  if (round.has_passed) return;
  if (round.most_answered() > terms().z || (round.needs_them_all && round.has_all(round.first_choice))) {
    if (is_awaited) stopped_.clear();
    return pass(round);
  }
  if (!is_awaited) return;
  weigh_stops_soon();
  fail_if_over();
}

void RouteCheck::fail_if_over() {
  const Round& round = *newest_;
  if (!is_renewing_ || round.has_passed || round.has_failed || round.traces_out > 0 || detour_timer_.armed() ||
      stops_timer_.armed())
    return;
  try_again();
  if (round.answered.empty()) on_unanswered();
}

void RouteCheck::pass(Round& round) {
  round.has_passed = true;
  const bool is_timed = is_renewing_ && round.sent >= std::max(renewing_since_, pulse_.awake_since());
  session_.lease.on_round_passed({round.sent, round.last_answer, is_timed, !stopped_.empty()}, session_.context.now());
  const bool accounts = round.probes || (round.is_late && !session_.standing.suspects_rewriting);
  if (accounts) session_.lease.clear_trouble(round.sent);
  was_prompt_ = !accounts && session_.lease.is_troubled();
  if (&round == newest_.get()) stop_renewing();
  on_passed();
}

void RouteCheck::try_again() {
  lag_allowed_ = {};
  if (std::exchange(newest_->has_failed, true)) return;
  // The gap runs from the sending, so a round that has waited for a timeout is followed at once.
  timer_.set_by(
      std::max(session_.context.now(), newest_->sent + doubled(kRoundGap, failures_++ / 3, kLongestRoundGap)));
}

}  // namespace relaymesh::protocol
