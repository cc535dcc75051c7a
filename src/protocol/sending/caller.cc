#include "protocol/sending/caller.h"

#include <cmath>
#include <utility>

namespace relaymesh::protocol {
namespace {

constexpr Duration kAnswerSlack = 120ms;
constexpr Duration kLongestBusyInterval = 800ms;
constexpr Duration kLongestIdleInterval = 30s;
constexpr Duration kLeastTryGap = 50ms;
constexpr double kDearestRetry = 8;
constexpr Duration kPeerDownAfter = 1200ms;
constexpr uint32_t kPeerDownTries = 3;
/// A first handshake often meets links that are still coming up, which is no evidence against them.
constexpr Duration kTraceHandshakeAfter = 1200ms;
/// How long a receiver may go on using routes that were replaced.
constexpr Duration kStaleRoutesFor = 500ms;

}  // namespace

Caller::Caller(Services& services, NodeId peer, ControlRoutes& routes, Listener& listener)
    : services_(services),
      context_(services.exchange.context),
      peer_(peer),
      routes_(routes),
      listener_(listener),
      try_timer_(context_.runtime, [this] { try_again(); }),
      question_timer_(context_.runtime, [this] { send_questions(); }) {
  try_timer_.set_after(kLeastTryGap + turn_of(context_.network(), context_.self(), peer, &network::Session::from));
}

void Caller::send(std::span<const wire::Route> routes, const wire::Message& message) {
  const Bytes body = wire::encode(message);
  for (const wire::Route& route : routes)
    services_.meter.count_envelope(peer_, services_.exchange.courier.send(route, body));
}

Duration Caller::interval(uint32_t tries) const {
  const Duration first = routes_.round_trip() * 5 / 4 + kAnswerSlack + 2 * routes_.lag();
  const Duration longest = listener_.has_work() || !asking_.empty() ? kLongestBusyInterval : kLongestIdleInterval;
  return std::min(from_seconds(to_seconds(first) * std::pow(1.25, std::min(tries, 40U))), std::max(first, longest));
}

void Caller::poll() {
  if (tries_ == 0) return epoch_ ? send_try() : try_timer_.set_within(kLeastTryGap);
  try_timer_.set_by(last_try_ + interval(tries_));
}

void Caller::hurry() {
  if (tries_ > 0) try_timer_.set_by(std::max(context_.now() + kLeastTryGap, last_try_ + interval(0)));
}

void Caller::send_try() {
  if (tries_ == 0) first_try_ = context_.now();
  last_try_ = context_.now();
  const std::vector<wire::Route> routes = routes_.for_try(tries_);
  if (epoch_) {
    send(routes, epoch_->seal(wire::Poll{routes_.usual()}));
  } else {
    if (!offer_) offer_.emplace(context_.keyring, peer_, services_.incarnation, context_.runtime.random());
    send(routes, offer_->hello());
  }
  if (tries_ > 0 && (confirmed_ || context_.now() - first_try_ >= kTraceHandshakeAfter)) {
    for (const wire::Route& route : routes) services_.auditor.trace_route(peer_, route);
  }
  try_timer_.set_after(interval(tries_++));
}

void Caller::try_again() {
  if (tries_ > 0 && !services_.retries.take(
                        context_.now(), std::min(static_cast<double>(services_.health.dearness()), kDearestRetry))) {
    return try_timer_.set_after(interval(0));
  }
  services_.health.on_traffic();
  const bool down = tries_ >= kPeerDownTries && context_.now() - first_try_ >= kPeerDownAfter;
  send_try();
  if (down && !std::exchange(peer_is_down_, true)) listener_.on_presence();
}

void Caller::heard() {
  const bool was_silent = tries_ > 1;
  tries_ = 0;
  try_timer_.cancel();
  // If the bank was only cut off from some links, the next audit finds them again.
  if (peer_is_down_ || (was_silent && !confirmed_)) services_.health.excuse_links_to(peer_);
  services_.health.heard_from(peer_);
  if (std::exchange(peer_is_down_, false)) listener_.on_presence();
}

void Caller::restart() {
  asking_.clear();
  offer_.reset();
  epoch_.reset();
  if (std::exchange(confirmed_, false)) listener_.on_disconnected();
  try_timer_.set_by(last_try_ + kLeastTryGap);
}

void Caller::on_new_map() {
  offer_.reset();
  if (epoch_ && !context_.keyring.accepts(peer_, epoch_->peer().key)) restart();
  hurry();
}

void Caller::on_welcome(const wire::Welcome& welcome, const wire::Route& route) {
  if (retirements_.has(welcome.receiver)) return send({&route, 1}, wire::Displaced{welcome.receiver});
  if (!offer_) return;
  epoch_ = offer_->accept(context_.keyring, welcome);
  if (!epoch_) return context_.tally.drop(Drop::kBadMac);
  offer_.reset();
  ack_nonce_ = status_nonce_ = 0;
  routes_.on_new_epoch();
  services_.health.excuse_links_to(peer_);
  heard();
  // The usual routes may be the very ones that fail, but this one works.
  const auto& usual = routes_.usual();
  if (std::ranges::count(usual, route) == 0) send({&route, 1}, epoch_->seal(wire::Poll{usual}));
  send_try();
}

void Caller::on_wake(const wire::Wake& wake, const wire::Route& route) {
  if (retirements_.has(wake.receiver)) return send({&route, 1}, wire::Displaced{wake.receiver});
  if (epoch_ && wake.unknown_epoch == epoch_->id()) return restart();
  if (tries_ > 0) return hurry();
  if (context_.now() - last_try_ > kLeastTryGap) send_try();
}

void Caller::on_sealed(const wire::Sealed& sealed, const wire::Route& route) {
  const auto note = epoch_ ? epoch_->open(sealed) : std::nullopt;
  if (!note) {
    if (const auto retired = retirements_.owner_of(sealed.epoch)) send({&route, 1}, wire::Displaced{*retired});
    return;
  }
  // Anything else may have been held back by a relay, and does not answer a poll.
  if (std::holds_alternative<wire::Ack>(*note) && sealed.nonce > ack_nonce_) heard();
  if (!std::exchange(confirmed_, true)) {
    if (last_confirmed_) retirements_.add(*last_confirmed_, *epoch_);
    last_confirmed_ = epoch_;
    listener_.on_connected();
  }
  if (const auto* ack = std::get_if<wire::Ack>(&*note)) on_ack(*ack, sealed.nonce, route);
  if (const auto* answer = std::get_if<wire::Answer>(&*note)) on_answer(*answer);
}

void Caller::on_ack(const wire::Ack& ack, uint64_t nonce, const wire::Route& route) {
  const bool stale_route = !routes_.on_copy(route, nonce);
  if (stale_route && context_.now() - last_try_ > routes_.round_trip() + kStaleRoutesFor) poll();
  if (nonce > ack_nonce_) {
    ack_nonce_ = nonce;
    listener_.on_ack(ack);
  }
  if (ack.status && nonce > status_nonce_) {
    status_nonce_ = nonce;
    listener_.on_status(*ack.status);
  }
}

void Caller::ask(Bytes question, std::function<void(ByteView)> answered) {
  asking_[++questions_] = {std::move(question), std::move(answered), context_.now()};
  question_timer_.set_within(0ms);
}

void Caller::send_questions() {
  for (auto& [id, asking] : asking_) {
    if (asking.next <= context_.now()) {
      // A slow disk delays an answer too, so only a second silence widens the routes.
      send(routes_.for_try(asking.tries / 2), epoch_->seal(wire::Question{id, asking.question}));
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
