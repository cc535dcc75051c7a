#include "protocol/sending/route_check.h"

#include <utility>

#include "protocol/blame/test_routes.h"

namespace relaymesh::protocol {
namespace {

/// Between rounds that fail.
constexpr Duration kRoundGap = 150ms;
constexpr Duration kLongestRoundGap = 600ms;
/// Whatever waits for the lease asks again sooner than this.
constexpr Duration kWantedFor = 1s;
/// A route that is this late may cross an attacker, and is not waited for if others answer.
constexpr Duration kLateRoute = 40ms;
/// A failure excuses the rounds that leave this soon after it. Their lease is that much shorter.
constexpr Duration kExcusesFor = 1s;
/// A relay can answer tests and stop every round, so rounds keep off a link for this long though it has answered.
constexpr Duration kAvoidedFor = 2s;

bool has_answered(const wire::Route& route, std::span<const Verdict> verdicts, bool probes) {
  const auto is_sound = [](const Verdict& link) { return link.fault.value_or(LinkFault::kSlow) == LinkFault::kSlow; };
  if (verdicts.empty() || verdicts.size() + 1 != route.size() || !is_sound(verdicts.back())) return false;
  // A trace passes the queues, so on a full link it overtakes its probe.
  const auto stop = std::ranges::find(verdicts, false, &Verdict::carried);
  return !probes || stop == verdicts.end() || (is_sound(*stop) && stop->congested);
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

RouteCheck::RouteCheck(Outbound& session, Task review_routes)
    : session_(session),
      health_(session.services.health),
      review_routes_(std::move(review_routes)),
      began_(session.context.now() - Lease::kShortestTerm),
      pulse_(session.context.runtime),
      timer_(session.context.runtime, [this] { on_timer(); }),
      spares_timer_(session.context.runtime, [this] { try_spares(); }) {}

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
  review_routes_();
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
  round.probes = session_.lease.is_troubled() && (was_prompt_ || !may_be_overloaded);
  launch_disjoint(round.first_choice);
  if (round.first_choice.size() <= terms().z && !book.usable().empty()) {
    round.first_choice.clear();
    for (const planner::Stripe& stripe : book.plainest(kMaxGenerationBytes).plan.stripes)
      round.first_choice.push_back(stripe.route);
    round.needs_them_all = !round.first_choice.empty();
    launch(round.first_choice);
  }
  if (round.traces_out > 0 && round.meets_failures) {
    widen(closures_of(session_.context.network(), health_.breaks(Instant::min(), now - kAvoidedFor)));
    seek_excuse();
  }
  if (!is_renewing_) return;
  if (round.traces_out == 0) return try_again();
  lag_allowed_ = health_.heard_lag();
  spares_timer_.set_after(patience(health_.lag()));
}

Auditor::Listener RouteCheck::listener(bool is_late) {
  return lifetime_.guard([this, round = newest_, is_late](const wire::Route& route, std::span<const Verdict> verdicts) {
    on_result(*round, route, verdicts, is_late);
  });
}

void RouteCheck::launch(Routes routes) {
  std::erase_if(routes, [&](const wire::Route& route) {
    return route.size() > wire::kMaxRouteNodes || newest_->traced.contains(route);
  });
  if (!session_.services.auditor.trace_routes(session_.peer, routes, is_renewing_, listener(false), listener(true),
                                              newest_->probes))
    return;
  newest_->traced.insert(routes.begin(), routes.end());
  newest_->traces_out += routes.size();
}

void RouteCheck::launch_disjoint(const Routes& routes) {
  newest_->disjoint_sets.push_back(routes);
  launch(routes);
}

void RouteCheck::try_spares() {
  const Round& round = *newest_;
  if (!is_renewing_ || round.traces_out == 0 || round.has_passed) return;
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

void RouteCheck::seek_excuse() {
  if (session_.standing.in_doubt_since) return;
  Outlook& outlook = session_.services.outlook;
  const Findings breaks = health_.breaks(Instant::min());
  const Shortfall shortfall =
      likely_shortfall(outlook.whole(), terms(), closures_of(outlook.network(), breaks), health_.conditions());
  const auto is_enough = [&](const Routes& routes) { return routes.size() >= shortfall.routes_left; };
  if (newest_->disjoint_sets.size() < 2 || !is_enough(newest_->disjoint_sets[1])) launch(shortfall.routes);
  for (const LinkId id : shortfall.failures.closed_links) {
    const LinkEnds link{outlook.network().link(id).from, outlook.network().link(id).to};
    if (breaks.contains(link) && breaks.at(link) >= newest_->sent - kExcusesFor) continue;
    const std::optional<wire::Route> route = route_through(outlook, terms().from, terms().to, link);
    if (route && breaks.contains(link) && !shortfall.exceeds_surplus) {
      newest_->traces_out +=
          session_.services.auditor.retest(terms().to, *route, listener(false), listener(true)) ? 1 : 0;
    } else if (route) {
      launch({*route});
    }
  }
}

std::optional<Instant> RouteCheck::excuse(const Round& round) const {
  if (!round.meets_failures || round.answered.empty() || session_.standing.in_doubt_since) return std::nullopt;
  Outlook& outlook = session_.services.outlook;
  const network::Network& network = outlook.network();
  const Instant since = round.sent - kExcusesFor;
  // A link that has answered since is most likely one that an attacker has left, so it counts only if it must.
  for (const Instant answered_since : {Instant::max(), since}) {
    const Findings breaks = health_.breaks(since, answered_since);
    const Shortfall shortfall =
        find_shortfall(outlook.whole(), terms(), closures_of(network, breaks), health_.conditions());
    if (shortfall.failures.closed_links.empty() && shortfall.routes_left == 0) continue;
    if (shortfall.exceeds_surplus || shortfall.routes_left == 0 ||
        (round.most_answered() < shortfall.routes_left && !round.has_all(shortfall.routes)))
      break;
    Instant oldest = round.sent;
    for (const LinkId id : shortfall.failures.closed_links)
      oldest = std::min(oldest, breaks.at({network.link(id).from, network.link(id).to}));
    return oldest;
  }
  return std::nullopt;
}

void RouteCheck::on_result(Round& round, const wire::Route& route, std::span<const Verdict> verdicts, bool is_late) {
  const Instant now = session_.context.now();
  const bool is_awaited = is_renewing_ && &round == newest_.get();
  round.traces_out -= is_late ? 0 : 1;
  if (!has_answered(route, verdicts, round.probes)) {
    round.meets_failures = true;
    if (!round.has_passed) session_.lease.on_trouble(round.sent);
  } else if (route.back() == session_.peer && round.answered.insert(route).second) {
    ++session_.totals.answered_traces;
    round.last_answer = now;
    round.is_late = round.is_late || std::ranges::any_of(verdicts, [](const Verdict& link) { return link.lag > 0s; });
    // A route of over twice the shortest's round trip is late too.
    if (is_awaited && spares_timer_.armed()) spares_timer_.set_by(now + (now - round.sent) + kLateRoute);
  }
  if (round.has_passed) return;
  if (round.most_answered() > terms().z || (round.needs_them_all && round.has_all(round.first_choice)))
    return pass(round, round.sent);
  if (const std::optional<Instant> oldest = excuse(round)) return pass(round, *oldest);
  if (!is_awaited || is_late || round.traces_out > 0) return;
  try_again();
  if (round.answered.empty()) on_unanswered();
}

void RouteCheck::pass(Round& round, Instant rests_on) {
  round.has_passed = true;
  const bool is_timed = is_renewing_ && round.sent >= std::max(renewing_since_, pulse_.awake_since());
  session_.lease.on_round_passed({round.sent, round.last_answer, is_timed, rests_on}, session_.context.now());
  const bool accounts = round.probes || (round.is_late && !session_.standing.suspects_rewriting);
  if (accounts) session_.lease.clear_trouble(rests_on);
  was_prompt_ = !accounts && session_.lease.is_troubled();
  if (&round == newest_.get()) stop_renewing();
  on_passed();
}

void RouteCheck::try_again() {
  lag_allowed_ = {};
  // The gap runs from the sending, so a round that has waited for a timeout is followed at once.
  timer_.set_by(
      std::max(session_.context.now(), newest_->sent + doubled(kRoundGap, failures_++ / 3, kLongestRoundGap)));
}

}  // namespace relaymesh::protocol
