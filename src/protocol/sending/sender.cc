#include "protocol/sending/sender.h"

#include <utility>

namespace relaymesh::protocol {
namespace {

constexpr Duration kBusyFor = 3s;
/// For this long after an idle check, the session follows up on what it finds.
constexpr Duration kFollowUpFor = 1500ms;
constexpr Duration kWordInterval = 320ms;

}  // namespace

Sender::Sender(Services& services, const network::Session& session)
    : session_(services, session),
      context_(session_.context),
      caller_(services, session.to, session_.routes, *this),
      word_timer_(context_.runtime, [this] { seek_word(); }) {
  session_.written = checked_ = context_.now() - kBusyFor;
  on_new_map(session);
}

void Sender::attach() {
  if (source_ == nullptr) source_ = &session_.services.owner.source_for(session_.peer);
}

void Sender::on_new_map(const network::Session& session) {
  const std::optional<planner::Advice> advice = session_.book ? book().advice() : std::nullopt;
  session_.book.emplace(session_.services.outlook, session, session_.services.options.recoding);
  // Until new advice comes the old is better than none. If it no longer passes, it changes nothing.
  if (advice) std::ignore = session_.book->advise(*advice);
  session_.totals.advised = false;
  session_.routes.on_new_map();
  session_.routes.review(session, book().usual_cost());
  caller_.on_new_map();
  if (!transmitter_) return;
  transmitter_->on_new_map();
  transmitter_->wake();
  caller_.poll();
}

Status Sender::advise(const planner::Advice& advice) {
  RM_TRY(session_.book->advise(advice));
  session_.totals.advised = true;
  review(context_.now());
  return {};
}

void Sender::take_refined(const planner::Advice& refined) {
  if (session_.book->take_refined(refined)) review(context_.now());
}

void Sender::review(Instant learned) {
  const Instant began = context_.now();
  // Under attack prices change many times for each batch of most sessions.
  if (book().is_stale(began) && (has_work() || !book().still_works())) review_plans(learned);
  review_routes();
  session_.services.planning.spend(began, context_.now());
  if (book().falls_short() || session_.services.health.wants_word_from(session_.peer))
    word_timer_.set_within(kWordInterval);
  announce_state();
}

void Sender::review_plans(Instant learned) {
  PlanBook& plans = *session_.book;
  const planner::Plan before = plans.usable().empty() ? planner::Plan{} : plans.choose(kMaxGenerationBytes).plan;
  const bool lost_a_plan = plans.review(context_.now());
  Candidate& best = plans.choose(kMaxGenerationBytes);
  if (best.plan != before) ++session_.totals.plan_changes;
  if (!lost_a_plan || !transmitter_ || !is_busy()) return;
  if (has_work()) transmitter_->live_plan(plans.plainest(kMaxGenerationBytes));
  session_.services.owner.on_replanned(session_.peer, context_.now() - learned);
}

void Sender::review_routes() {
  // A change costs as much as two acknowledgements, and the failure may be over before the session next sends.
  const bool in_use = has_work() || !transmitter_;
  if (!in_use && context_.now() - checked_ > kFollowUpFor) return;
  if (!session_.routes.review(book().session(), book().usual_cost()) || !transmitter_) return;
  caller_.poll();
  if (!in_use) trace_routes();
}

bool Sender::check_while_idle() {
  if (!transmitter_ || is_busy() || caller_.peer_is_down()) return false;
  checked_ = context_.now();
  if (book().is_stale(checked_)) review_plans(checked_);
  announce_state();
  if (session_.routes.review(book().session(), book().usual_cost())) caller_.poll();
  trace_routes();
  return true;
}

void Sender::trace_routes() {
  for (const wire::Route& route : session_.routes.usual()) session_.services.auditor.trace_route(session_.peer, route);
}

void Sender::seek_word() {
  review(context_.now());
  // Whether the peer answers decides between blaming links and calling it down.
  const bool unsure = book().falls_short() || session_.services.health.wants_word_from(session_.peer);
  if (!unsure || caller_.peer_is_down()) return;
  caller_.poll();
  word_timer_.set_after(kWordInterval);
}

void Sender::announce_state() {
  const SessionState now = state();
  if (std::exchange(announced_, now) == now) return;
  session_.services.owner.on_session_state(session_.peer, now);
  if (transmitter_) transmitter_->wake();
}

SessionState Sender::state() const {
  return book().state() != SessionState::kInfeasible && caller_.peer_is_down() ? SessionState::kPeerDown
                                                                               : book().state();
}

bool Sender::is_busy() const { return has_work() || context_.now() - session_.written < kBusyFor; }

void Sender::on_ack(const wire::Ack& ack) {
  transmitter_->on_ack(ack);
  if (!ack.cut_off || book().falls_short() || context_.now() - checked_ < kWordInterval) return;
  // The receiver's word holds the batches back, but it takes this gateway's own evidence to refuse them.
  checked_ = context_.now();
  for (const wire::Route& route : session_.routes.for_try(1))
    session_.services.auditor.trace_route(session_.peer, route);
}

void Sender::on_connected() {
  transmitter_.emplace(session_, caller_, *source_, [this] { review(context_.now()); });
  source_->on_open(*transmitter_);
}

void Sender::on_disconnected() {
  source_->on_close();
  transmitter_.reset();
}

SessionReport Sender::report() const {
  SessionReport report = session_.totals;
  report.to = session_.peer;
  report.state = state();
  report.connected = transmitter_.has_value();
  report.standing_by = session_.stands_by();
  report.cut = book().cut();
  if (book().state() != SessionState::kInfeasible) report.plan = book().choose(kMaxGenerationBytes).plan;
  report.reserved_mbps = session_.reserved_mbps();
  report.optimum_per_gb = book().advice() ? book().advice()->optimum_per_gb : book().usual_cost();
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
