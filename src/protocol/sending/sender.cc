#include "protocol/sending/sender.h"

#include <utility>

// The sender's life cycle and reports. sender_data.cc sends generations, and sender_repair.cc reacts to answers.

namespace relaymesh::protocol {
namespace {

constexpr Duration kBusyFor = 3s;

}  // namespace

Sender::Sender(Services& services, const network::Session& session)
    : services_(services),
      context_(services.exchange.context),
      peer_(session.to),
      routes_(services, session.to),
      caller_(services, session.to, routes_, *this),
      written_(context_.now() - kBusyFor),
      pump_timer_(context_.runtime, [this] { pump(); }),
      quiet_timer_(context_.runtime, [this] { on_quiet(); }) {
  on_new_map(session);
}

void Sender::attach() {
  if (source_ == nullptr) source_ = &services_.owner.source_for(peer_);
}

void Sender::on_new_map(const network::Session& session) {
  const std::optional<planner::Advice> advice = book_ ? book_->advice() : std::nullopt;
  book_.emplace(services_.outlook, session, services_.options.recoding);
  pacer_.set_reserved(session.mbps);
  // Until new advice comes the old is better than none. If it no longer passes, it changes nothing.
  if (advice) std::ignore = book_->advise(*advice);
  totals_.advised = false;
  recent_plans_.clear();
  routes_.on_new_map();
  routes_.review(session, book_->usual_cost());
  caller_.on_new_map();
  if (caller_.epoch() != nullptr) caller_.poll();
}

Status Sender::advise(const planner::Advice& advice) {
  RM_TRY(book_->advise(advice));
  totals_.advised = true;
  if (advice.reserved_mbps > 0) pacer_.set_reserved(std::min(advice.reserved_mbps, book_->session().mbps));
  review(context_.now());
  return {};
}

void Sender::take_refined(const planner::Advice& refined) {
  if (book_->take_refined(refined)) review(context_.now());
}

void Sender::review(Instant learned) {
  if (book_->is_stale(context_.now())) {
    const Candidate* before = book_->usable().empty() ? nullptr : &book_->choose(kMaxGenerationBytes);
    const auto keep_alive = book_->usable();
    const bool replanned = book_->review(context_.now());
    if (&book_->choose(kMaxGenerationBytes) != before) ++totals_.plan_changes;
    if (replanned && is_busy() && caller_.epoch() != nullptr) {
      live_plan(book_->choose(kMaxGenerationBytes));
      services_.owner.on_replanned(peer_, context_.now() - learned);
    }
  }
  // An idle session's routes wait for its next batch, unless it is trying to reach the peer.
  if ((is_busy() || caller_.epoch() == nullptr) && routes_.review(book_->session(), book_->usual_cost()) &&
      caller_.epoch() != nullptr) {
    caller_.poll();
  }
  if (services_.health.wants_word_from(peer_) || book_->falls_short()) watch();
  announce_state();
}

void Sender::announce_state() {
  const SessionState now = state();
  if (std::exchange(announced_, now) == now) return;
  services_.owner.on_session_state(peer_, now);
  pump_timer_.set_within(0ms);
}

SessionState Sender::state() const {
  return book_->state() != SessionState::kInfeasible && caller_.peer_is_down() ? SessionState::kPeerDown
                                                                               : book_->state();
}

bool Sender::is_busy() const { return has_work() || context_.now() - written_ < kBusyFor; }

bool Sender::has_work() const { return awaits_status_ || stream_.unsent_bytes() > 0 || stream_.window_bytes() > 0; }

void Sender::on_connected() { source_->on_open(*this); }

void Sender::on_disconnected() {
  source_->on_close();
  services_.in_flight_bytes -= stream_.window_bytes();
  stream_ = {};
  lifetime_.renew();
  book_->renew_all();
  recent_plans_.clear();
  congestion_marks_ = 0;
  awaits_status_ = false;
}

void Sender::ask(Bytes question, std::function<void(ByteView)> answered) {
  RM_CHECK(question.size() <= kMaxQuestionBytes);
  caller_.ask(std::move(question), std::move(answered));
}

void Sender::await_status(bool waiting) {
  if (waiting && !awaits_status_) quiet_polls_ = 0;
  awaits_status_ = waiting;
  watch();
}

SessionReport Sender::report() const {
  SessionReport report = totals_;
  report.to = peer_;
  report.state = state();
  report.connected = caller_.epoch() != nullptr;
  report.standing_by = stands_by();
  report.cut = book_->cut();
  if (book_->state() != SessionState::kInfeasible) report.plan = book_->choose(kMaxGenerationBytes).plan;
  report.reserved_mbps = book_->advice() ? book_->advice()->reserved_mbps : book_->session().mbps;
  report.optimum_per_gb = book_->advice() ? book_->advice()->optimum_per_gb : book_->usual_cost();
  report.in_flight_bytes = stream_.window_bytes();
  report.round_trip = pacer_.round_trip();
  const Meter::Account account = services_.meter.account(peer_);
  report.bytes = account.bytes;
  report.dollars = account.dollars;
  return report;
}

}  // namespace relaymesh::protocol
