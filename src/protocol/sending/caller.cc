#include "protocol/sending/caller.h"

#include <utility>

#include "protocol/blame/test_routes.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kAnswerSlack = 120ms;
constexpr Duration kLongestBusyInterval = 800ms;
constexpr Duration kLongestIdleInterval = 30s;
constexpr Duration kLeastTryGap = 50ms;
/// A shorter silence shows nothing. With no witness, it takes nearly all of the 3 s in which a doubt must begin.
constexpr Duration kLeastSilence = 1200ms;
constexpr Duration kUnheardAfter = 2500ms;
constexpr uint32_t kLeastUnansweredTries = 3;
constexpr uint32_t kConfirmTries = 6;
/// How long a receiver may go on using routes that were replaced.
constexpr Duration kStaleRoutesFor = 500ms;
/// A peer that keeps losing the stream gets a try this often, after a burst that several true restarts fit in.
constexpr Duration kPromptGap = 2s;
constexpr int kPromptsAtOnce = 8;
/// What too few routes have answered by then gives way to something newer.
constexpr Duration kEchoPatience = 1s;
/// For an acknowledgement with its status, or a welcome.
constexpr size_t kReplyBytes = kMaxStatusBytes + 100;

Instant next_allowed(Instant paid_until) { return paid_until - kPromptsAtOnce * kPromptGap; }

/// Tries that would have gone anyway are paid for too, so the debt is capped: the next never waits over one gap.
void pay(Instant& paid_until, Instant when) {
  paid_until = std::clamp(paid_until, when, when + kPromptsAtOnce * kPromptGap) + kPromptGap;
}

}  // namespace

Caller::Caller(Services& services, NodeId peer, ControlRoutes& routes, PlanningTurns& turns, Listener& listener)
    : services_(services),
      context_(services.exchange.context),
      peer_(peer),
      routes_(routes),
      turns_(turns),
      listener_(listener),
      turn_(services.calls.turn_of(peer, &network::Session::from)),
      try_timer_(context_.runtime,
                 [this] {
                   using enum PlanningTurns::Haste;
                   turns_.run_or_wait(try_timer_,
                                      listener_.has_work() || (has_skipped_turn_ && !confirmed_) ? kBusy : kIdle,
                                      [this] { try_again(); });
                 }),
      question_timer_(context_.runtime, [this] { send_questions(); }),
      abort_timer_(context_.runtime, [this] {
        restart();
        listener_.on_presence();
      }) {
  try_timer_.set_after(kLeastTryGap + turn_);
}

void Caller::send(std::span<const wire::Route> routes, const wire::Message& message) {
  const Bytes body = wire::encode(message);
  expect_replies(routes.size(), kReplyBytes);
  for (const wire::Route& route : routes)
    services_.meter.count_envelope(peer_, services_.exchange.courier.send(route, body));
}

void Caller::send_notice(const wire::Route& route, const wire::Message& notice) {
  if (notices_.take(context_.now())) send({&route, 1}, notice);
}

void Caller::expect_replies(size_t count, size_t bytes) { services_.meter.expect(peer_, count * bytes); }

// One for its arrival, and one for its storing.
void Caller::on_generation() { expect_replies(2 * routes_.usual().size(), kReplyBytes); }

void Caller::account_for(const wire::Envelope& envelope) {
  if (envelope.body.size() <= 2 * kReplyBytes + longest_answer_bytes_) services_.meter.count_envelope(peer_, envelope);
}

Duration Caller::interval(uint32_t tries) const {
  const Duration first = routes_.round_trip() * 5 / 4 + kAnswerSlack;
  const Duration longest = listener_.has_work() || !asking_.empty() ? kLongestBusyInterval : kLongestIdleInterval;
  return doubled(first, tries / 3, longest) + 2 * services_.health.heard_lag();
}

/// Batches may be waiting for a handshake, unknown to this layer.
Duration Caller::gap_after(uint32_t tries) const {
  return confirmed_ ? std::max(interval(tries), listener_.leisure()) : interval(tries);
}

void Caller::poll(bool by_every_way) {
  if (tries_ == 0) return epoch_ ? send_try(by_every_way) : try_timer_.set_within(kLeastTryGap);
  try_timer_.set_by(last_try_ + gap_after(tries_));
}

void Caller::skip_turn() {
  if (last_try_ == Instant() && !std::exchange(has_skipped_turn_, true))
    try_timer_.set_within(kLeastTryGap + CallingTurns::short_turn(turn_));
}

void Caller::hurry() {
  if (tries_ > 0) try_timer_.set_by(std::max(context_.now() + kLeastTryGap, last_try_ + interval(0)));
}

void Caller::send_poll(std::span<const wire::Route> routes) {
  wire::Poll poll{routes_.usual(), context_.runtime.wall_time()};
  poll.alone_after = std::max(routes_.alone_from() - context_.now(), Duration{});
  if (confirmed_) return send(routes, epoch_->seal(poll, context_.runtime.random()));
  poll.succession = own_succession_;
  send(routes, wire::Confirm{offer_->hello(), epoch_->seal(poll, context_.runtime.random())});
}

void Caller::send_try(bool by_every_way) {
  if (is_aborted()) return try_timer_.set(aborted_.until());
  if (tries_ == 0) first_try_ = context_.now();
  last_try_ = context_.now();
  if (std::exchange(is_prompted_, false)) pay(prompts_paid_until_, last_try_);
  const std::vector<wire::Route> routes = routes_.for_try(by_every_way ? ControlRoutes::kTryByDetours : tries_);
  if (epoch_) {
    send_poll(routes);
  } else {
    const Party party{services_.incarnations.at(peer_), retirements_.current()};
    if (!offer_) offer_.emplace(context_.keyring, peer_, party, context_.runtime.random());
    send(routes, offer_->hello());
  }
  // A first handshake often meets links that are still coming up, which is no evidence against them.
  if (tries_ > 0 && (confirmed_ || context_.now() - first_try_ >= kLeastSilence))
    services_.auditor.trace_routes(peer_, routes);
  if (tries_ + 1 >= kLeastUnansweredTries) ask_witnesses();
  try_timer_.set_after(gap_after(tries_++));
}

void Caller::try_again() {
  if (last_try_ == Instant() &&
      !services_.calls.admits(try_timer_, has_skipped_turn_ ? std::optional(turn_) : std::nullopt))
    return;
  if (tries_ > 0 && !services_.retries.take(context_.now())) return try_timer_.set_after(interval(0));
  // A receiver says nothing of a confirmation that it cannot accept. But it may only be slow.
  if (epoch_ && !confirmed_ && tries_ >= kConfirmTries << std::min(abandoned_handshakes_, 8U)) {
    ++abandoned_handshakes_;
    restart();
  }
  const Presence before = presence_;
  presence_ = std::max(before == Presence::kMissed ? Presence::kUnheard : before, judge_silence());
  send_try();
  if (presence_ != before) listener_.on_presence();
}

Caller::Presence Caller::judge_silence() const {
  // The lag may have come to light since the tries were timed.
  const Duration silence = context_.now() - first_try_ - 2 * services_.health.heard_lag();
  if (tries_ < kLeastUnansweredTries || silence < kLeastSilence) return Presence::kHeard;
  if (silence >= kLongestStall) return Presence::kDown;
  const Presence unproved = silence >= kUnheardAfter ? Presence::kUnheard : Presence::kHeard;
  // No relay's word counts against the peer's own answer to a trace.
  const Duration absence = silence - (std::max(services_.health.last_alive(peer_), first_try_) - first_try_);
  if (absence < kLeastSilence) return unproved;
  const size_t witnesses = services_.health.witnesses_of_absence(peer_).size();
  const network::Network& network = context_.network();
  // A gateway that hangs may go on acknowledging datagrams.
  const size_t ignored = std::ranges::count_if(network.neighbours(peer_), [&](NodeId relay) {
    const LinkRecord* record = services_.health.find({relay, peer_});
    return record != nullptr && record->state(context_.now()) == LinkState::kSuspect &&
           (record->failed() >= first_try_ || record->is_seen_out(first_try_));
  });
  const uint32_t z = network.find_session(context_.self(), peer_)->z;
  if (witnesses > z || (ignored > z && absence >= kUnheardAfter)) return Presence::kDown;
  const Instant lately = std::min(last_try_, context_.now() - kLeastSilence);
  return services_.health.witnesses_of_absence(peer_, lately).empty() ? unproved : Presence::kMissed;
}

void Caller::ask_witnesses() {
  const std::vector<NodeId> witnesses = services_.health.witnesses_of_absence(peer_);
  if (presence_ == Presence::kDown || witnesses.size() > services_.health.most_bad()) return;
  for (const NodeId witness : witnesses) {
    if (const auto route = route_through(services_.outlook, context_.self(), peer_, {witness, peer_}))
      services_.auditor.trace_routes(peer_, {&*route, 1}, true);
  }
}

void Caller::heard() {
  const bool was_silent = tries_ > 1;
  tries_ = 0;
  try_timer_.cancel();
  // If the bank was only cut off from some links, the next audit finds them again.
  const bool was_away = misses_peer() && services_.health.has_been_absent(peer_, first_try_);
  if (was_away || (was_silent && !confirmed_)) services_.health.excuse_links_to(peer_);
  services_.health.heard_from(peer_);
  if (std::exchange(presence_, Presence::kHeard) != Presence::kHeard) listener_.on_presence();
}

void Caller::restart() {
  abort_timer_.cancel();
  asking_.clear();
  longest_answer_bytes_ = 0;
  offer_.reset();
  epoch_.reset();
  echo_.reset();
  if (std::exchange(confirmed_, false)) listener_.on_disconnected();
  try_timer_.set_by(last_try_ + kLeastTryGap);
}

void Caller::abort(std::string_view cause) {
  if (abort_timer_.armed()) return;
  aborts_ = {aborts_.count + 1, wire::printable_cause(cause)};
  aborted_.start(context_.now());
  abort_timer_.set_after(0ms);
}

void Caller::on_new_map() {
  if (!epoch_) offer_.reset();
  // Its hello may be signed with a key that is now retired.
  if (epoch_ && (!confirmed_ || !context_.keyring.accepts(peer_, epoch_->peer().key))) restart();
  hurry();
}

void Caller::on_welcome(const wire::Welcome& welcome, const wire::Route& route) {
  if (const auto notice = retirements_.notice_for(welcome.receiver)) return send_notice(route, *notice);
  if (!offer_ || epoch_) return;
  epoch_ = offer_->accept(context_.keyring, welcome);
  if (!epoch_) return context_.tally.drop(Drop::kBadMac);
  own_succession_ = sign_succession(context_.keyring, services_.incarnations.at(peer_), welcome.last_peer);
  peer_succession_ = welcome.succession;
  ack_nonce_ = status_nonce_ = 0;
  routes_.on_new_epoch();
  services_.health.excuse_links_to(peer_);
  heard();
  // The usual routes may be the very ones that fail, but this one works.
  if (std::ranges::count(routes_.usual(), route) == 0) send_poll({&route, 1});
  send_try();
}

void Caller::on_arrival(Instant sent) {
  if (!echo_ || sent > echo_->sent + kEchoPatience) echo_ = {sent, ack_nonce_};
}

void Caller::count_answer(const wire::Route& route) {
  const auto is_usual = [&](const wire::Route& one) { return std::ranges::count(routes_.usual(), one) > 0; };
  std::vector<wire::Route>& routes = echo_->routes;
  if (std::ranges::count(routes, route) == 0 && is_usual(route)) routes.push_back(route);
  // Only those that are usual together are disjoint.
  std::erase_if(routes, std::not_fn(is_usual));
  if (routes.size() > context_.network().find_session(context_.self(), peer_)->z)
    listener_.on_answered_by_enough_routes(std::exchange(echo_, std::nullopt)->sent);
}

void Caller::on_wake(const wire::Wake& wake, const wire::Route& route) {
  if (const auto notice = retirements_.notice_for(wake.receiver)) return send_notice(route, *notice);
  const Instant now = context_.now();
  const Instant may_restart = next_allowed(restarts_paid_until_);
  // Another incarnation cannot know the epoch either, and asking it would take a round trip. But a relay can replay
  // the word of one that is long gone, so each time that this was needless it is left to the poll for longer.
  const bool may_have_moved =
      confirmed_ && wake.receiver != epoch_->peer().incarnation && !moves_.is_on(now) && may_restart <= now;
  if (may_have_moved) moves_.start(now);
  if (may_have_moved || (epoch_ && wake.unknown_epoch == epoch_->id())) {
    pay(restarts_paid_until_, now);
    restart();
    if (may_restart > now) try_timer_.set(may_restart);
    return;
  }
  is_prompted_ = true;
  if (const Instant allowed = next_allowed(prompts_paid_until_); allowed > now) return try_timer_.set_by(allowed);
  if (tries_ > 0) return hurry();
  if (context_.now() - last_try_ > kLeastTryGap) send_try();
}

void Caller::on_sealed(const wire::Sealed& sealed, const wire::Route& route) {
  const auto note = epoch_ ? epoch_->open(sealed) : std::nullopt;
  if (!note) {
    if (const auto notice = retirements_.notice_for(sealed.epoch)) send_notice(route, *notice);
    return;
  }
  // Anything else may have been held back by a relay, and does not answer a poll.
  if (std::holds_alternative<wire::Ack>(*note) && sealed.nonce > ack_nonce_) heard();
  if (!std::exchange(confirmed_, true)) {
    if (retirements_.current() != epoch_->peer().incarnation) {
      moves_.end(context_.now());
      moves_.reset();
    }
    retirements_.on_confirmed(context_.keyring, peer_, *epoch_, peer_succession_);
    offer_.reset();
    abandoned_handshakes_ = 0;
    listener_.on_connected();
  }
  if (const auto* ack = std::get_if<wire::Ack>(&*note)) on_ack(*ack, sealed.nonce, route);
  if (const auto* answer = std::get_if<wire::Answer>(&*note)) on_answer(*answer);
}

void Caller::on_ack(const wire::Ack& ack, uint64_t nonce, const wire::Route& route) {
  const bool stale_route =
      !routes_.on_copy(route, nonce, ack.alone) || (ack.alone && context_.now() < routes_.alone_from());
  if (stale_route && context_.now() - last_try_ > routes_.round_trip() + kStaleRoutesFor) poll();
  if (nonce > ack_nonce_) {
    ack_nonce_ = nonce;
    if (ack.clock) peer_clock_ahead_ = clock_lead(*ack.clock, context_.runtime.wall_time());
    if (ack.aborted) abort("the receiver says: " + *ack.aborted);
    listener_.on_ack(ack);
  }
  if (echo_ && nonce >= echo_->first_nonce) count_answer(route);
  if (ack.status && nonce > status_nonce_) {
    status_nonce_ = nonce;
    listener_.on_status(*ack.status);
  }
}

void Caller::ask(Bytes question, size_t answer_bytes, std::function<void(ByteView)> answered,
                 std::function<bool()> must_wait) {
  longest_answer_bytes_ = std::max(longest_answer_bytes_, answer_bytes);
  asking_[++questions_] = {std::move(question), answer_bytes, std::move(answered), std::move(must_wait),
                           context_.now()};
  question_timer_.set_within(0ms);
}

void Caller::wake_questions() {
  for (auto& [id, asking] : asking_) {
    if (asking.tries == 0) question_timer_.set_by(asking.next = context_.now());
  }
}

void Caller::send_questions() {
  for (auto& [id, asking] : asking_) {
    if (asking.next <= context_.now() && asking.must_wait && asking.must_wait())
      asking.next = context_.now() + kAnswerSlack;
    if (asking.next <= context_.now()) {
      // A slow disk delays an answer too, so only a second silence widens the routes.
      const std::vector<wire::Route> routes = routes_.for_try(asking.tries / 2);
      expect_replies(routes.size(), asking.answer_bytes);
      send(routes, epoch_->seal(wire::Question{id, asking.question}, context_.runtime.random()));
      if (asking.tries > 0) poll();
      asking.next = context_.now() + 2 * interval(asking.tries++);
    }
    question_timer_.set_by(asking.next);
  }
}

void Caller::on_answer(const wire::Answer& answer) {
  if (auto asking = asking_.extract(answer.id)) asking.mapped().answered(answer.bytes);
}

}  // namespace relaymesh::protocol
