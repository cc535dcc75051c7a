#include "protocol/sending/sender.h"

#include <utility>

#include "protocol/blame/test_routes.h"

namespace relaymesh::protocol {
namespace {

using Haste = PlanningTurns::Haste;
using Presence = Caller::Presence;

constexpr Duration kBusyFor = 3s;
/// For this long after an idle check, the session follows up on what it finds.
constexpr Duration kFollowUpFor = 1500ms;
constexpr Duration kPeerPollInterval = 320ms;
/// New batches wait this long for a round to pass before any is turned away. A silent peer has been judged by then.
constexpr Duration kWaitForLease = kLongestStall + 2s;
/// A batch that waits asks again sooner than this, and so first after any pause of the gateway.
constexpr Duration kAsksAgain = 1500ms;
/// Batches wait this long for another thread to find their plan. The loop then searches itself.
constexpr Duration kLongestSearch = 20ms;
/// A session that is refused assesses its cut again after a rest, if that took many steps. A repair that gives it a
/// plan ends the refusal at once.
constexpr int64_t kCheapAssessment = 50'000;
constexpr Duration kRestForEachStep = 2us;
constexpr Duration kLongestRest = 800ms;
/// A round trip that is too long to spend twice on one batch.
constexpr Duration kFar = 160ms;

}  // namespace

Sender::Sender(Services& services, PlanningTurns& turns, const network::Session& session, CutAssessment standing)
    : session_(services, session),
      context_(session_.context),
      turns_(turns),
      caller_(services, session.to, session_.routes, turns, *this),
      route_check_(session_, turns, [this] { review_for_check(); }),
      unasked_timer_(context_.runtime, [this] { lease_missed_since_.reset(); }),
      review_timer_(context_.runtime, [this] { review(learned_); }),
      peer_poll_timer_(context_.runtime,
                       [this] { turns_.run_or_wait(peer_poll_timer_, haste(), [this] { poll_peer(); }); }),
      survey_timer_(context_.runtime,
                    [this] { turns_.run_or_wait(survey_timer_, Haste::kIdle, [this] { on_survey_timer(); }); }),
      state_timer_(context_.runtime, [this] { announce_state(); }) {
  session_.standing = std::move(standing);
  session_.written = checked_ = context_.now() - kBusyFor;
  session_.on_write = [this] {
    if (caller_.presence() != Presence::kDown && !refuses()) renew_lease();
  };
  session_.holds_batches = [this] { return !may_send(); };
  // Either the peer answers, or it comes to be missed.
  route_check_.on_unanswered = [this] { caller_.poll(); };
  route_check_.on_passed = [this] {
    session_.services.on_checked(session_.peer);
    caller_.wake_questions();
    if (transmitter_) transmitter_->wake();
  };
  on_new_map(session);
}

void Sender::attach() {
  if (source_ == nullptr) source_ = &session_.services.owner.source_for(session_.peer);
}

void Sender::on_new_map(const network::Session& session) {
  session_.totals.advised = false;
  plan_afresh(session);
}

/// Links are numbered afresh in each map. A refusal stands until the failures are assessed on this one.
void Sender::leave_old_map() {
  end_search();
  route_check_.on_new_map();
  session_.standing.to_restore = {};
  session_.standing.to_test = {};
  session_.standing.searched = {};
  stage_ = Stage::kPlans;
  assessed_version_ = 0;
}

void Sender::plan_afresh(const network::Session& session) {
  is_carried_over_ = false;
  leave_old_map();
  std::optional<PlanBook::Legacy> legacy = session_.book ? book().legacy() : std::nullopt;
  session_.book.emplace(session_.services.outlook, session, session_.services.options.recoding);
  if (legacy) session_.book->inherit(std::move(*legacy));
  if (session_.standing.state == SessionState::kProtected || !book().map_is_feasible()) {
    review_standing();
  } else if (!turns_.has_run_long()) {
    session_.book->review(context_.now());
    if (!turns_.has_run_long()) review_standing();
  }
  session_.routes.on_new_map();
  session_.routes.review(session, book().usual_cost());
  if (turns_.has_run_long()) review_timer_.set_within(0s);
  note_concerns();
  caller_.on_new_map();
  if (!transmitter_) return;
  transmitter_->plans().on_new_map();
  transmitter_->wake();
  caller_.poll();
}

bool Sender::carry_over(const network::Session& session, const network::Network& before) {
  const auto is_still_there = [&](const wire::Route& route) {
    const auto is_gone = [&](NodeId from, NodeId to) { return !context_.network().find_link(from, to); };
    return std::ranges::adjacent_find(route, is_gone) == route.end();
  };
  if (session != book().session() || !std::ranges::all_of(session_.routes.usual(), is_still_there) ||
      !session_.book->carry_over(before))
    return false;
  is_carried_over_ = true;
  session_.totals.advised = false;
  leave_old_map();
  caller_.on_new_map();
  if (transmitter_) transmitter_->plans().on_new_map();
  review_timer_.set_within(0s);
  return true;
}

Status Sender::advise(const planner::Advice& advice) {
  RM_TRY(session_.book->advise(advice));
  session_.totals.advised = true;
  end_search();
  review(context_.now());
  return {};
}

void Sender::take_refined(const planner::Advice& refined) {
  if (session_.book->take_refined(refined)) review(context_.now());
}

void Sender::review(Instant learned) {
  if (!review_timer_.armed()) learned_ = learned;
  turns_.run_or_wait(review_timer_, haste(), [this] { review_now(); });
  if (!is_settled()) session_.services.concerns.unsettled.insert(session_.peer);
}

void Sender::review_now() {
  if (is_carried_over_) {
    // That is a turn's worth by itself.
    plan_afresh(network::Session(book().session()));
    return review_timer_.set_within(0s);
  }
  review_timer_.cancel();
  const Instant began = context_.now();
  const bool was_interrupted = stage_ != Stage::kPlans;
  // Each stage can be a long search, and the next then waits for another turn.
  do {
    review_stage();
  } while (stage_ != Stage::kPlans && !turns_.has_run_long());
  // What has changed since the first stage needs another round.
  if (stage_ != Stage::kPlans || was_interrupted) review_timer_.set_within(0s);
  session_.services.planning.spend(began, context_.now());
  if (book().falls_short() || session_.services.health.wants_to_hear_from(session_.peer))
    peer_poll_timer_.set_within(std::max(kPeerPollInterval, leisure()));
  announce_state();
}

void Sender::review_stage() {
  switch (stage_) {
    case Stage::kPlans:
      stage_ = Stage::kStanding;
      // Under attack prices change many times for each batch of most sessions.
      if (book().is_stale(context_.now()) && (has_more_to_send() || !book().still_works())) review_plans_apart();
      return;
    case Stage::kStanding:
      stage_ = Stage::kRoutes;
      return review_standing();
    case Stage::kRoutes:
      stage_ = Stage::kPlans;
      return review_routes();
  }
}

void Sender::review_plans_apart() {
  if (session_.plans_due && (context_.now() < *session_.plans_due || !has_more_to_send())) return;
  // A refusal takes several rounds of this, and cannot wait for each.
  if (session_.plans_due || book().falls_short() || book().usable().empty()) return review_plans(learned_);
  review_plans(learned_, [this](const RepairSearch& search) {
    if (!is_busy() || !turns_.is_dear()) return false;
    session_.plans_due = context_.now() + kLongestSearch;
    turns_.run_apart([search] { return search.run(); },
                     searching_.guard(std::bind_front(&Sender::on_repair, this, learned_)));
    return true;
  });
}

void Sender::on_repair(Instant learned, Repair repair) {
  session_.book->take_repair(std::move(repair));
  turns_.run([&] {
    review_plans(learned);
    review(learned);
  });
}

void Sender::end_search() {
  if (!std::exchange(session_.plans_due, std::nullopt)) return;
  searching_.renew();
  if (transmitter_) transmitter_->wake();
}

void Sender::review_plans(Instant learned, const PlanBook::Delegate& delegate) {
  end_search();
  PlanBook& plans = *session_.book;
  const planner::Plan none;
  const auto were_usable = plans.usable();
  const planner::Plan& before = were_usable.empty() ? none : plans.choose(kMaxGenerationBytes).plan;
  const bool lost_a_plan = plans.review(context_.now(), delegate);
  if (session_.plans_due) return;
  if (plans.usable() != were_usable || plans.falls_short()) note_concerns();
  if (const planner::Plan& best = plans.choose(kMaxGenerationBytes).plan; &best != &before && best != before) {
    ++session_.totals.plan_changes;
    assessed_version_ = 0;
  }
  if (!transmitter_ || !is_busy()) return;
  const auto has_gone_out = [&](const planner::PlanLink& link) {
    const LinkRecord* record = session_.services.health.find({link.from, link.to});
    return record != nullptr && record->is_reported() && record->failing_since() > surveyed_;
  };
  if (std::ranges::any_of(before.links, has_gone_out) && session_.services.surveys.take(context_.now())) survey();
  if (!lost_a_plan) return;
  transmitter_->on_plan_lost();
  if (has_work()) transmitter_->plans().signed_form(plans.plainest(kMaxGenerationBytes));
  session_.services.owner.on_replanned(session_.peer, context_.now() - learned);
}

void Sender::review_standing() {
  Outlook& outlook = session_.services.outlook;
  if (book().has_yet_to_weigh_failures()) return;
  if (!book().falls_short()) {
    set_standing(book().map_is_feasible() ? CutAssessment{} : CutAssessment{SessionState::kInfeasible});
    assessed_version_ = 0;
  } else if (refuses() && assessed_version_ != 0 && context_.now() < assessment_rests_until_) {
    return;
  } else if (std::exchange(assessed_version_, outlook.evidence_version()) != outlook.evidence_version()) {
    const uint64_t first_step = planner::steps_on_this_thread;
    const bool was_broken = !session_.standing.to_restore.closed_links.empty();
    const Situation situation{book().session(), book().plainest(kMaxGenerationBytes).plan, caller_.misses_peer()};
    set_standing(assess(outlook.whole(), situation, outlook.health(), session_.standing, context_.now()));
    find_lost_relays();
    const auto dear_steps = static_cast<int64_t>(planner::steps_on_this_thread - first_step) - kCheapAssessment;
    assessment_rests_until_ = context_.now() + std::min<Duration>(dear_steps * kRestForEachStep, kLongestRest);
    if (!was_broken || !session_.standing.to_restore.closed_links.empty()) return;
    // The batches that were held must not leave on the plan that leant on the failures.
    session_.book->make_stale();
    review_plans(context_.now());
    review_standing();
  }
}

void Sender::set_standing(CutAssessment standing) {
  const std::optional<Instant> since = session_.standing.in_doubt_since;
  if (!since && standing.in_doubt_since) {
    ++session_.totals.doubts;
    session_.lease.call_for_a_new_round(context_.now());
  }
  if (since && !standing.in_doubt_since) {
    session_.totals.time_in_doubt += context_.now() - *since;
    lease_missed_since_.reset();
  }
  if (since && session_.services.health.last_heard(session_.peer) > *since + kPassingDoubt)
    heard_in_doubt_ = context_.now();
  std::vector<LinkEnds> lacked;
  for (const LinkId id : standing.to_restore.closed_links)
    lacked.push_back({context_.network().link(id).from, context_.network().link(id).to});
  if (!lacked.empty()) relapses_.on_shortfall(std::move(lacked), context_.now());
  const auto is_late = [&](LinkEnds link) { return session_.services.health.lag(link) > 0s; };
  if (standing.state == SessionState::kProtected)
    relapses_.on_recovery(context_.now(), std::ranges::any_of(relapses_.links(), is_late));
  if (relapses_.expects_one(context_.now())) state_timer_.set(relapses_.until());
  session_.standing = std::move(standing);
}

void Sender::find_lost_relays() {
  const planner::Conditions& failures = session_.standing.to_restore;
  lost_relays_.clear();
  for (const LinkId id : failures.closed_links) {
    const network::Link& link = context_.network().link(id);
    if (failures.closed_relays.contains(link.from) || failures.closed_relays.contains(link.to)) continue;
    const planner::RouteQuery query{.from = context_.self(), .to = link.to, .avoiding = &failures};
    if (context_.network().is_relay(link.to) && disjoint_routes(session_.services.outlook.whole(), query).empty())
      lost_relays_.insert(link.to);
  }
}

void Sender::review_routes() {
  // A change costs as much as two acknowledgements, and the failure may be over before the session next sends.
  const bool in_use = has_work() || !transmitter_;
  if (!in_use && context_.now() - checked_ > kFollowUpFor) return;
  if (!choose_routes() || !transmitter_) return;
  caller_.poll();
  if (!in_use) route_check_.trace();
}

bool Sender::choose_routes() {
  const bool have_changed = session_.routes.review(book().session(), book().usual_cost());
  if (have_changed) note_concerns();
  return have_changed;
}

void Sender::note_concerns() {
  Concerns::Nodes nodes{context_.self()};
  for (const wire::Route& route : session_.routes.usual()) nodes.insert(route.begin(), route.end());
  for (const auto& candidate : book().usable()) {
    for (const planner::PlanLink& link : candidate->plan.links) nodes.insert(link.to);
  }
  session_.services.concerns.set_crossed(session_.peer, std::move(nodes));
  if (!is_settled()) session_.services.concerns.unsettled.insert(session_.peer);
}

bool Sender::check_while_idle() {
  if (!transmitter_ || is_busy() || caller_.misses_peer() || awaits_its_turn()) return false;
  checked_ = context_.now();
  review_for_check();
  route_check_.trace();
  return true;
}

bool Sender::check_ahead(Duration soon) {
  const Duration round_trip = session_.routes.round_trip();
  if (round_trip < kFar || !transmitter_ || momentary_state() != SessionState::kProtected || awaits_its_turn())
    return false;
  if (!route_check_.lapses_by(context_.now() + round_trip + soon)) return false;
  checked_ = context_.now();
  route_check_.trace();
  return true;
}

void Sender::review_for_check() {
  if (awaits_its_turn()) return;
  if (book().is_stale(context_.now())) review_plans(context_.now());
  review_standing();
  announce_state();
  if (choose_routes()) caller_.poll();
}

void Sender::renew_lease() {
  if (transmitter_) transmitter_->note_overdue();
  // A first round would meet links that are still coming up, and blame them.
  const bool has_links = transmitter_ || context_.now() >= session_.services.started + kFirstConnectTime;
  if (has_links && session_.services.options.replanning) route_check_.renew();
}

bool Sender::has_lease() const {
  if (!session_.services.options.replanning) return true;
  return !session_.standing.has_spoilt_symbols &&
         session_.lease.lets_accept(context_.now(), transmitter_ ? transmitter_->failing_since() : Instant::max());
}

bool Sender::may_send() {
  if (refuses() || caller_.presence() != Presence::kHeard || has_lapsed()) return false;
  heed_warning(is_cut_off_, session_.services.uplinks.cut_off(book().session()));
  renew_lease();
  return has_lease() || (!session_.standing.in_doubt_since && session_.lease.lets_send(context_.now()));
}

void Sender::heed_warning(bool& known, bool is_on) {
  if (!std::exchange(known, is_on) && is_on) session_.lease.call_for_a_new_round(context_.now());
}

bool Sender::refuses() const {
  return !book().map_is_feasible() || session_.standing.refuses(session_.services.health, context_.now());
}

bool Sender::is_out_of_reach() const {
  const Health& health = session_.services.health;
  return caller_.presence() == Presence::kUnheard && health.has_been_absent(session_.peer, context_.now()) &&
         (book().falls_short() || health.wants_to_hear_from(session_.peer));
}

bool Sender::spools() const {
  return caller_.misses_peer() && !session_.standing.in_doubt_since && !may_still_be_cut_off();
}

bool Sender::is_checking_routes() const {
  if (refuses() || spools() || has_lease()) return false;
  const Instant now = context_.now();
  if (lease_missed_since_ && now >= *lease_missed_since_ + kWaitForLease) return true;
  // There is no need to wait so long if tests have already found why no round passes.
  return is_out_of_reach() || now >= session_.standing.turns_away_from;
}

bool Sender::may_still_be_cut_off() const {
  return caller_.presence() == Presence::kMissed && session_.standing.exceeded_since &&
         context_.now() < heard_in_doubt_ + kLongestStall;
}

Intake Sender::intake() {
  if (refuses()) return Intake::kRefusing;
  if (!spools()) renew_lease();
  if (spools() || has_lease()) {
    lease_missed_since_.reset();
    return Intake::kOpen;
  }
  if (!lease_missed_since_) lease_missed_since_ = context_.now();
  unasked_timer_.set_after(kAsksAgain);
  return is_checking_routes() ? Intake::kChecking : Intake::kWaiting;
}

void Sender::survey() {
  if (is_busy() && !session_.services.health.is_congested())
    survey_timer_.set_by(std::max(context_.now(), surveyed_ + kPeerPollInterval));
}

void Sender::on_survey_timer() {
  surveyed_ = context_.now();
  session_.services.auditor.trace_routes(session_.peer, spare_routes(session_.services.outlook, book().session()),
                                         true);
}

void Sender::poll_peer() {
  review(context_.now());
  // Whether the peer answers decides between blaming links and calling it down.
  const bool unsure = book().falls_short() || session_.services.health.wants_to_hear_from(session_.peer);
  if (!unsure || caller_.misses_peer()) return;
  caller_.poll();
  if (session_.standing.exceeded_since && session_.services.health.wants_answer_from(session_.peer))
    session_.services.auditor.trace_routes(session_.peer, session_.routes.usual(), true);
  peer_poll_timer_.set_after(std::max(kPeerPollInterval, leisure()));
}

void Sender::announce_state() {
  reviewed_ = context_.now();
  if (const SessionState now = state(); std::exchange(announced_, now) != now)
    session_.services.owner.on_session_state(session_.peer, now);
  if (const SessionState now = momentary_state(); std::exchange(momentary_, now) != now && transmitter_)
    transmitter_->start_afresh();
}

SessionState Sender::state() const {
  const SessionState state = momentary_state();
  return state == SessionState::kProtected && relapses_.expects_one(context_.now()) ? SessionState::kDegraded : state;
}

SessionState Sender::momentary_state() const {
  if (refuses()) return SessionState::kInfeasible;
  const bool is_protected = session_.standing.state == SessionState::kProtected && !has_lapsed();
  // A cut that is in doubt explains why the peer does not answer.
  if (session_.standing.in_doubt_since || (is_protected && caller_.is_aborted())) return SessionState::kDegraded;
  if (caller_.presence() == Presence::kDown) return SessionState::kPeerDown;
  return is_protected && caller_.presence() == Presence::kHeard ? SessionState::kProtected : SessionState::kDegraded;
}

Hold Sender::held_by() const {
  if (refuses() || session_.standing.in_doubt_since) return Hold::kCut;
  return transmitter_ && caller_.presence() == Presence::kHeard ? transmitter_->held_by() : Hold::kPeer;
}

bool Sender::is_busy() const {
  return has_work() || context_.now() - std::max(session_.written, route_check_.began()) < kBusyFor;
}

Duration Sender::leisure() const {
  const Health& health = session_.services.health;
  if (health.leisure() == 0s || is_busy() || refuses() || session_.standing.has_spoilt_symbols) return {};
  return health.witnesses_of_absence(session_.peer).empty() ? health.leisure() : Duration{};
}

void Sender::on_ack(const wire::Ack& ack) {
  heed_warning(peer_is_cut_off_, ack.cut_off);
  transmitter_->on_ack(ack);
  // It takes this gateway's own tests to turn batches away.
  if (ack.cut_off && !book().falls_short()) survey();
}

void Sender::on_presence() {
  announce_state();
  if (!book().falls_short()) return;
  assessed_version_ = 0;
  review_timer_.set_within(0s);
}

void Sender::on_answered_by_enough_routes(Instant sent) {
  // No symbol crosses its other routes, so only probes show that they would carry one.
  if (session_.stands_by()) return;
  const bool had_lapsed = context_.now() >= session_.lease.until();
  session_.lease.on_traffic(sent, context_.now());
  if (had_lapsed) route_check_.on_passed();
}

void Sender::on_connected() {
  session_.services.exchange.news.on_back(session_.peer);
  transmitter_.emplace(session_, caller_, turns_, *source_, [this] { review(context_.now()); });
  source_->on_open(*transmitter_);
  announce_state();
}

void Sender::on_disconnected() {
  source_->on_close();
  transmitter_.reset();
}

void Sender::describe_cut(SessionReport& report) const {
  if (!book().map_is_feasible()) return void(report.cut = book().map_cut());
  const network::Network& network = context_.network();
  const planner::Conditions& failures = session_.standing.to_restore;
  std::set<NodeId> relays = failures.closed_relays;
  for (const LinkId id : failures.closed_links) {
    const network::Link& link = network.link(id);
    if (failures.closed_relays.contains(link.from) || failures.closed_relays.contains(link.to)) continue;
    report.cut_links.push_back({link.from, link.to});
    // With no other way to the relay, there is no telling it from its link.
    if (lost_relays_.contains(link.to)) relays.insert(link.to);
  }
  report.cut.assign(relays.begin(), relays.end());
  // The session keeps its reserved rate on a narrow link that it cannot avoid, and the surplus pays for that.
  for (const planner::PlanLink& link : report.plan.links) {
    const LinkRecord* record = session_.services.health.find({link.from, link.to});
    if (record != nullptr && record->is_too_narrow() && record->is_overflowing(context_.now()))
      report.cut_links.push_back({link.from, link.to});
  }
  if (report.cut_links.empty() && report.state != momentary_state()) report.cut_links = relapses_.links();
  report.cut_has_failed = book().falls_short() || !report.cut_links.empty();
  if (report.cut_has_failed && report.state == SessionState::kProtected) report.state = SessionState::kDegraded;
}

SessionReport Sender::report() const {
  SessionReport report = session_.totals;
  report.to = session_.peer;
  report.state = state();
  report.connected = transmitter_.has_value();
  report.standing_by = session_.stands_by();
  report.checking_routes = is_checking_routes();
  report.lag = session_.services.health.lag();
  if (const auto& since = session_.standing.in_doubt_since) report.time_in_doubt += context_.now() - *since;
  report.aborts = caller_.aborts();
  report.peer_clock_ahead = caller_.peer_clock_ahead();
  report.peer_started = caller_.peer_started();
  if (session_.standing.state != SessionState::kInfeasible) report.plan = book().choose(kMaxGenerationBytes).plan;
  describe_cut(report);
  report.reserved_mbps = session_.reserved_mbps();
  report.optimum_per_gb = book().advice() ? book().advice()->optimum_per_gb : book().usual_cost();
  report.held_by = held_by();
  if (transmitter_) {
    report.in_flight_bytes = transmitter_->in_flight_bytes();
    report.round_trip = transmitter_->round_trip();
  }
  const Meter::Account account = session_.services.meter.account(session_.peer);
  report.bytes = account.bytes;
  report.dollars = account.dollars;
  return report;
}

}  // namespace relaymesh::protocol
