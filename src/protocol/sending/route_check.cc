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

bool has_answered(const wire::Route& route, std::span<const Verdict> verdicts) {
  return !verdicts.empty() && verdicts.size() + 1 == route.size() &&
         verdicts.back().fault.value_or(LinkFault::kSlow) == LinkFault::kSlow;
}

/// Those that blame has closed, or else any at an end of a failed link.
std::set<NodeId> relays_behind(const network::Network& network, const planner::Conditions& failures) {
  if (!failures.closed_relays.empty()) return failures.closed_relays;
  std::set<NodeId> relays;
  for (const LinkId id : failures.closed_links) {
    for (const NodeId end : {network.link(id).from, network.link(id).to}) {
      if (network.is_relay(end)) relays.insert(end);
    }
  }
  return relays;
}

}  // namespace

RouteCheck::RouteCheck(Outbound& session, Task review_routes)
    : session_(session),
      review_routes_(std::move(review_routes)),
      began_(session.context.now() - Lease::kShortestTerm),
      pulse_(session.context.runtime),
      timer_(session.context.runtime, [this] { on_timer(); }),
      spares_timer_(session.context.runtime, [this] { try_spares(); }) {}

void RouteCheck::renew() {
  const Instant now = session_.context.now();
  if (now < session_.lease.renew_from()) return;
  wanted_until_ = now + kWantedFor;
  if (std::exchange(is_renewing_, true)) return;
  renewing_since_ = now;
  pulse_.set_running(true);
  timer_.set_within(0s);
}

void RouteCheck::stop_renewing() {
  is_renewing_ = false;
  failures_ = 0;
  pulse_.set_running(false);
  timer_.cancel();
}

bool RouteCheck::lapses_by(Instant when) const {
  return !is_renewing_ && session_.lease.until() < when &&
         (!newest_ || newest_->round->sent + kWantedFor < session_.context.now());
}

void RouteCheck::on_timer() {
  const Instant now = session_.context.now();
  // The first round goes even if a pause of the gateway has outlasted the request.
  if (now < session_.lease.renew_from() || (failures_ > 0 && now >= wanted_until_)) return stop_renewing();
  began_ = now;
  review_routes_();
  begin_round();
}

RouteCheck::RouteSet RouteCheck::first_choice() const {
  const PlanBook& book = *session_.book;
  const planner::Conditions& failures = session_.standing.to_restore;
  RouteSet set{
      std::make_shared<Round>(Round{session_.context.now()}), book.session().z + 1, {}, session_.routes.usual()};
  const bool is_degraded = !failures.closed_links.empty() && !session_.standing.exceeded_since;
  // Where each two routes share a carrier, it takes all those of a plan to survive any z.
  if ((!is_degraded && set.unanswered.size() >= set.needed) || book.usable().empty()) return set;
  const auto is_out = [&](NodeId from, NodeId to) {
    return failures.closed_relays.contains(to) ||
           failures.closed_links.contains(*session_.context.network().find_link(from, to));
  };
  std::vector<wire::Route> left;
  for (const planner::Stripe& stripe : book.plainest(kMaxGenerationBytes).plan.stripes) {
    if (!is_degraded || std::ranges::adjacent_find(stripe.route, is_out) == stripe.route.end())
      left.push_back(stripe.route);
  }
  return left.empty() ? set : RouteSet{set.round, left.size(), {}, left, true, is_degraded && failures_ > 0};
}

void RouteCheck::begin_round() {
  newest_ = std::make_shared<RouteSet>(first_choice());
  launch(newest_);
  if (!is_renewing_) return;
  if (newest_->round->traces_out == 0) return try_again();
  spares_timer_.set_after(session_.routes.round_trip() + 2 * session_.services.health.lag() + kLateRoute);
  if (failures_ > 0) widen(failed_links_);
}

void RouteCheck::launch(const std::shared_ptr<RouteSet>& set) {
  const auto listener = [&](bool is_late) {
    return lifetime_.guard([this, set, is_late](const wire::Route& route, std::span<const Verdict> verdicts) {
      on_result(*set, route, verdicts, is_late);
    });
  };
  const std::vector<wire::Route> routes = set->unanswered;
  set->round->traces_out += routes.size();
  if (!session_.services.auditor.trace_routes(session_.peer, routes, is_renewing_, listener(false), listener(true)))
    set->round->traces_out -= routes.size();
}

void RouteCheck::try_spares() {
  if (!is_renewing_ || newest_->round->traces_out == 0 || newest_->round->has_passed) return;
  if (terms().unit == network::FailureUnit::kRelay && !newest_->are_the_plans) {
    RouteSet spare = *newest_;
    spare.unanswered = routes_beside(session_.services.outlook, terms(), newest_->answered, newest_->unanswered);
    if (spare.answered.size() + spare.unanswered.size() >= spare.needed &&
        !std::ranges::is_permutation(spare.unanswered, newest_->unanswered))
      return launch(std::make_shared<RouteSet>(std::move(spare)));
  }
  if (failures_ > 0 || newest_->answered.empty()) return;
  // Each bank may need all of its own links, so only those between relays are avoided.
  LinkSet avoided = failed_links_;
  for (const wire::Route& route : newest_->unanswered) {
    for (size_t hop = 2; hop + 1 < route.size(); ++hop) avoided.insert({route[hop - 1], route[hop]});
  }
  widen(avoided);
}

void RouteCheck::widen(const LinkSet& avoided) {
  // The tester is trying every link that could mend such a cut.
  if (session_.standing.in_doubt_since) return;
  const planner::PricedGraph& graph = session_.services.outlook.hopeful(session_.book->usual_cost());
  const planner::Conditions closed = closures_of(avoided);
  planner::RouteQuery query{terms().from, terms().to, 2 * size_t{terms().z} + 1, terms().unit};
  std::vector<wire::Route> routes = control_routes(planner::PricedGraph(graph, closed), terms().policy, query);
  if (routes.size() <= terms().z) routes = control_routes(graph, terms().policy, query);
  std::vector<wire::Route> tried = newest_->answered;
  tried.insert(tried.end(), newest_->unanswered.begin(), newest_->unanswered.end());
  if (routes.size() > terms().z && (newest_->are_the_plans || !std::ranges::is_permutation(routes, tried)))
    launch(std::make_shared<RouteSet>(RouteSet{newest_->round, terms().z + 1, {}, std::move(routes)}));
}

void RouteCheck::on_result(RouteSet& set, const wire::Route& route, std::span<const Verdict> verdicts, bool is_late) {
  Round& round = *set.round;
  const bool is_awaited = is_renewing_ && set.round == newest_->round;
  round.traces_out -= is_late ? 0 : 1;
  const size_t reached = has_answered(route, verdicts) ? route.size() : verdicts.size();
  for (size_t hop = 1; hop < reached; ++hop) failed_links_.erase({route[hop - 1], route[hop]});
  if (!has_answered(route, verdicts)) {
    if (!is_late && !verdicts.empty() && verdicts.back().fault.value_or(LinkFault::kSlow) != LinkFault::kSlow)
      round.failed_links.insert({route[verdicts.size() - 1], route[verdicts.size()]});
  } else if (const auto place = std::ranges::find(set.unanswered, route); place != set.unanswered.end()) {
    ++session_.totals.answered_traces;
    set.answered.push_back(route);
    set.unanswered.erase(place);
    // A route of over twice the shortest's round trip is late too.
    const Instant now = session_.context.now();
    if (is_awaited && spares_timer_.armed()) spares_timer_.set_by(now + (now - round.sent) + kLateRoute);
    if (!set.are_the_plans) round.most_answered = std::max(round.most_answered, set.answered.size());
  }
  if (round.has_passed) return;
  if (set.answered.size() >= set.needed && !set.rests_on_a_new_guess) {
    failed_links_.clear();
    return pass(round);
  }
  if (!is_awaited || is_late || round.traces_out > 0) return;
  if (bears_out_guess(*newest_) || explain_failures(round)) return pass(round);
  try_again();
  if (round.most_answered == 0 && newest_->answered.empty()) on_unanswered();
}

bool RouteCheck::bears_out_guess(const RouteSet& set) const {
  const std::set<NodeId> guessed = relays_behind(session_.context.network(), session_.standing.to_restore);
  const auto is_theirs = [&](LinkEnds link) { return guessed.contains(link.from) || guessed.contains(link.to); };
  return set.rests_on_a_new_guess && set.unanswered.empty() && !session_.standing.exceeded_since &&
         std::ranges::all_of(set.round->failed_links, is_theirs);
}

bool RouteCheck::explain_failures(const Round& round) {
  if (session_.standing.in_doubt_since) return false;
  failed_links_.insert(round.failed_links.begin(), round.failed_links.end());
  const Shortfall shortfall = find_shortfall(session_.services.outlook.whole(), terms(), closures_of(failed_links_));
  // The earlier ones may be of an attacker who has moved since.
  if (shortfall.exceeds_surplus) failed_links_.clear();
  return !shortfall.exceeds_surplus && shortfall.routes_left > 0 && round.most_answered >= shortfall.routes_left;
}

planner::Conditions RouteCheck::closures_of(const LinkSet& links) const {
  const network::Network& network = session_.context.network();
  planner::Conditions closed;
  std::map<NodeId, size_t> failures;
  for (const LinkEnds link : links) {
    const std::optional<LinkId> id = network.find_link(link.from, link.to);
    if (!id) continue;
    closed.closed_links.insert(*id);
    // A relay may have too many links to try them all.
    for (const NodeId end : {link.from, link.to}) {
      if (network.is_relay(end) && ++failures[end] > 2 * terms().z + 1) closed.closed_relays.insert(end);
    }
  }
  return closed;
}

void RouteCheck::pass(Round& round) {
  round.has_passed = true;
  const bool is_timed = is_renewing_ && round.sent >= std::max(renewing_since_, pulse_.awake_since());
  session_.lease.on_round_passed(round.sent, session_.context.now(), is_timed);
  if (&round == newest_->round.get()) stop_renewing();
  on_passed();
}

void RouteCheck::try_again() { timer_.set_within(doubled(kRoundGap, failures_++ / 3, kLongestRoundGap)); }

}  // namespace relaymesh::protocol
