#include "protocol/receiving/receiver.h"

#include "coding/decoder.h"
#include "coding/fill_in.h"
#include "protocol/work.h"

namespace relaymesh::protocol {
namespace {

/// Long enough for a batch's sync, so that one acknowledgement usually carries its receipt too.
constexpr Duration kAckDelay = 70ms;
constexpr Duration kLeastAckGap = 15ms;
constexpr Duration kLazyStatusDelay = 4s;
constexpr Duration kLeastTroubleGap = 100ms;
constexpr uint64_t kAckEveryBytes = 4 << 20;
/// Links come up together, and one round of wakes serves for them all.
constexpr Duration kLinksSettle = 100ms;
constexpr Duration kFirstWake = 800ms;
constexpr Duration kSlowestWake = 30s;

std::optional<wire::Segment> decode_and_open(std::span<const coding::Symbols> symbols, const crypto::SaltedAead& cipher,
                                             uint64_t generation) {
  std::optional<Buffer> sealed = coding::decode(symbols);
  if (!sealed || sealed->size() <= crypto::SaltedAead::kOverheadBytes) return std::nullopt;
  Buffer plain = sealed->slice(0, sealed->size() - crypto::SaltedAead::kOverheadBytes);
  if (!cipher.open(generation, sealed->view(), plain.writable())) return std::nullopt;
  return wire::parse_segment(plain);
}

}  // namespace

Receiver::Receiver(Exchange& exchange, Detours& detours, CallingTurns& calls, PlanningTurns& turns,
                   const Uplinks& uplinks, CreditPool& credit, NodeId peer, wire::Incarnation incarnation,
                   StreamSink& sink)
    : exchange_(exchange),
      context_(exchange.context),
      detours_(detours),
      calls_(calls),
      uplinks_(uplinks),
      credit_(credit),
      peer_(peer),
      incarnation_(incarnation),
      sink_(sink),
      turn_(calls.turn_of(peer, &network::Session::to)),
      responder_(context_, peer, incarnation),
      ack_timer_(context_.runtime, [this] { on_ack_timer(); }),
      wake_timer_(
          context_.runtime,
          [this, &turns] { turns.run_or_wait(wake_timer_, PlanningTurns::Haste::kIdle, [this] { wake_sender(); }); }),
      warning_timer_(context_.runtime, [this, &turns] {
        turns.run_or_wait(warning_timer_, PlanningTurns::Haste::kBusy, [this] { warn_sender(); });
      }) {
  on_link_up();
  // A member takes a peer over on links that are already up.
  if (context_.member != 0) wake_timer_.set_within(turn_);
}

void Receiver::send(const wire::Route& route, const wire::Message& message) {
  exchange_.courier.send(route, wire::encode(message));
}

std::vector<wire::Route> Receiver::detours() {
  return detours_.to(peer_, context_.network().find_session(peer_, context_.self())->policy);
}

void Receiver::on_link_up() {
  if (stream_) return;
  wake_interval_ = kFirstWake;
  wake_timer_.set_within(kLinksSettle + turn_);
}

void Receiver::wake_sender() {
  // A sender that has said hello needs no waking, unless it stays silent.
  if (!responder_.has_answered() || wake_interval_ > kFirstWake) {
    if (!calls_.admits(wake_timer_)) return;
    for (const wire::Route& route : detours()) send(route, wire::Wake{incarnation_});
  }
  wake_timer_.set_after(wake_interval_);
  wake_interval_ = std::min(wake_interval_ * 2, kSlowestWake);
}

void Receiver::warn_sender() {
  const network::Session* session = context_.network().find_session(peer_, context_.self());
  if (!stream_ || session == nullptr) return;
  const bool was_cut_off = std::exchange(stream_->cut_off, uplinks_.cut_off(*session));
  if (!was_cut_off && !stream_->cut_off) return;
  // The usual routes may be the very ones that are out.
  acknowledge(detours());
  warning_timer_.set_after(wire::kCutOffFor / 3);
}

void Receiver::on_hello(const wire::Hello& hello, const wire::Route& back) {
  if (const auto notice = responder_.retirements().notice_for(hello.sender)) return send(back, *notice);
  if (const HalfOpen* half = responder_.answer(hello, back)) send(back, half->welcome);
}

void Receiver::on_confirm(const wire::Confirm& confirm, const wire::Route& back) {
  if (const auto notice = responder_.retirements().notice_for(confirm.hello.sender)) return send(back, *notice);
  if (!stream_ || stream_->epoch.id() != confirm.poll.epoch) {
    const HalfOpen* half = responder_.answer(confirm.hello, back);
    if (half == nullptr) return;
    const auto note = half->epoch.open(confirm.poll);
    if (const auto* poll = note ? std::get_if<wire::Poll>(&*note) : nullptr) open(half->epoch, *poll);
  }
  on_sealed(confirm.poll, back);
}

void Receiver::open(const Epoch& epoch, const wire::Poll& first) {
  close();
  stream_.emplace(context_, peer_, epoch, credit_);
  responder_.confirm(stream_->epoch, first.succession);
  wake_timer_.cancel();
  on_uplinks_changed();
  sink_.on_open(*this);
}

void Receiver::close() {
  if (!stream_) return;
  sink_.on_close();
  stream_.reset();
  ack_timer_.cancel();
  on_link_up();
}

void Receiver::on_new_map() {
  responder_.on_new_map();
  if (stream_ && !context_.keyring.accepts(peer_, stream_->epoch.peer().key)) close();
}

void Receiver::on_sealed(const wire::Sealed& sealed, const wire::Route& back) {
  const auto note = stream_ ? stream_->epoch.open(sealed) : std::nullopt;
  if (!note) {
    const auto notice = responder_.retirements().notice_for(sealed.epoch);
    return notice ? send(back, *notice) : send(back, wire::Wake{incarnation_, sealed.epoch});
  }
  if (const auto* poll = std::get_if<wire::Poll>(&*note)) return on_poll(*poll, sealed.nonce, back);
  if (const auto* question = std::get_if<wire::Question>(&*note); question != nullptr && !stream_->aborted) {
    sink_.on_question(question->bytes, stream_->lifetime.guard([this, back, id = question->id](Bytes answer) {
      RM_CHECK(answer.size() <= kMaxAnswerBytes + kMaxLaneOverheadBytes);
      send(back, seal(wire::Answer{id, std::move(answer)}));
    }));
  }
}

void Receiver::on_poll(const wire::Poll& poll, uint64_t nonce, const wire::Route& back) {
  if (nonce > stream_->routes_nonce) {
    stream_->routes_nonce = nonce;
    if (poll.clock) totals_.peer_clock_ahead = clock_lead(*poll.clock, context_.runtime.wall_time());
    stream_->ack_routes.on_poll(poll);
  }
  wire::Ack ack = make_ack(true);
  ack.clock = context_.runtime.wall_time();
  ack.landed = stream_->landings.all();
  ack.needed_resends = stream_->needed_resends;
  send(back, seal(ack));
}

bool Receiver::is_current(const PlanFacts& plan) {
  return stream_ && !stream_->aborted && stream_->epoch.tag_for(plan.nonce) == plan.epoch_tag;
}

void Receiver::on_decodable(const PlanFacts& plan, const wire::GenerationHeader& generation,
                            std::vector<coding::Symbols> symbols) {
  // Anything else is a probe, or was sealed for an earlier handshake.
  if (!is_current(plan)) return;
  stream_->partials.take(plan.id, generation.number);
  stream_->ack_routes.on_decodable();
  decode(plan.hash, generation.number, std::move(symbols), {plan.id, generation.number, true}, generation.resent);
}

void Receiver::on_partial(const PlanFacts& plan, uint64_t generation, const std::vector<coding::Symbols>& symbols) {
  if (is_current(plan)) stream_->partials.keep(plan.id, plan.hash, generation, symbols);
}

void Receiver::decode(const crypto::Digest& plan_hash, uint64_t generation, std::vector<coding::Symbols> symbols,
                      wire::Trouble trouble, bool resent) {
  const size_t source_bytes = symbols.front().geometry.source_bytes();
  run_coding(
      context_.runtime, source_bytes,
      [symbols = std::move(symbols), cipher = stream_->epoch.cipher_for(plan_hash), generation] {
        return decode_and_open(symbols, cipher, generation);
      },
      stream_->lifetime.guard([this, trouble, resent](const std::optional<wire::Segment>& segment) {
        on_opened(trouble, resent, segment);
      }));
}

void Receiver::fill_in(const wire::Segment& segment, wire::Trouble trouble) {
  // It is gone if the rest came after all, or if it was kept too long. The sender's timer then decides.
  auto partial = stream_->partials.take(segment.fills_in->first, segment.fills_in->second);
  if (!partial) return void(++stream_->needless_resends);
  auto further = coding::fill_in_symbols(partial->symbols.front().geometry, segment.bytes);
  if (!further) return note_trouble(trouble);
  partial->symbols.push_back(std::move(*further));
  decode(partial->plan_hash, partial->name.generation, std::move(partial->symbols), trouble, true);
}

void Receiver::on_opened(wire::Trouble trouble, bool resent, const std::optional<wire::Segment>& segment) {
  if (!segment) return note_trouble(trouble);
  if (segment->fills_in) return fill_in(*segment, trouble);
  if (segment->bytes.empty()) stream_->landings.on_marker();
  ++totals_.generations;
  const uint64_t end = segment->offset + segment->bytes.size();
  stream_->credit.on_backlog(end + segment->backlog);
  stream_->ack_is_awaited = stream_->ack_is_awaited || !segment->bytes.empty();
  if (resent) stream_->ack_routes.on_trouble();
  acknowledge_within(stream_->credit.covers_backlog() ? kAckDelay : 0ms);
  if (!stream_->credit.admit(end, stream_->consumed)) return context_.tally.drop(Drop::kOverBudget);
  const uint64_t known_bytes = stream_->reassembly.distinct_bytes();
  const uint64_t passed_bytes = stream_->reassembly.passed_bytes();
  std::vector<Buffer> ready = stream_->reassembly.add(*segment);
  if (resent)
    ++(stream_->reassembly.distinct_bytes() > known_bytes ? stream_->needed_resends : stream_->needless_resends);
  for (Buffer& bytes : ready) {
    if (stream_ && !stream_->aborted) sink_.on_data(std::move(bytes));
  }
  if (!stream_ || stream_->aborted) return;
  if (stream_->reassembly.passed_bytes() < passed_bytes) consumed(0);
  stream_->reassembly.pass_gap(*segment, [this](const Buffer& frames) { return sink_.on_frames(frames); });
}

void Receiver::on_trouble(const PlanFacts& plan, uint64_t generation, bool undecodable) {
  if (!is_current(plan)) return;
  const Station& station = exchange_.plans.find(plan.id)->stations.back();
  note_trouble({plan.id, generation, undecodable, station.sound_inputs(generation)});
}

void Receiver::note_trouble(wire::Trouble trouble) {
  totals_.undecodable += trouble.undecodable ? 1 : 0;
  stream_->ack_routes.on_trouble();
  std::vector<wire::Trouble>& troubles = stream_->troubles;
  // One generation is enough to trace, but each that is lost must be resent.
  if (troubles.size() < (trouble.undecodable ? wire::kMaxTroubles : 1)) troubles.push_back(trouble);
  acknowledge_within(trouble.undecodable ? 0ms : trouble_told_ + kLeastTroubleGap - context_.now());
}

void Receiver::on_congestion(const PlanFacts& plan) {
  if (!is_current(plan)) return;
  ++stream_->congestion_marks;
  stream_->ack_routes.on_trouble();
  acknowledge_within(kAckDelay);
}

void Receiver::on_landed(const PlanFacts& plan, const wire::GenerationHeader& generation, bool is_whole) {
  if (!is_current(plan)) return;
  if (is_whole) stream_->ack_routes.on_whole();
  if (is_whole && stream_->awaits_whole) acknowledge_within(0ms);
  stream_->landings.add({plan.id, generation.number}, weight_of(generation.geometry.source_bytes()));
  if (stream_->landings.are_awaited()) acknowledge_within(kAckDelay);
}

void Receiver::on_top_up(const PlanFacts& plan) {
  if (!is_current(plan)) return;
  ++stream_->top_ups;
  acknowledge_within(kAckDelay);
}

void Receiver::consumed(size_t bytes) {
  stream_->taken += bytes;
  stream_->consumed =
      std::max(stream_->consumed, stream_->taken - std::min(stream_->taken, stream_->reassembly.passed_bytes()));
  stream_->ack_is_awaited = true;
  RM_CHECK(stream_->consumed <= stream_->reassembly.received());
  acknowledge_within(stream_->consumed - stream_->consumed_told >= kAckEveryBytes ? 0ms : kAckDelay);
}

void Receiver::set_status(Bytes status, Urgency urgency) {
  RM_CHECK(status.size() <= kMaxStatusBytes);
  stream_->status = std::move(status);
  stream_->status_is_news = true;
  const bool follows_traffic = urgency == Urgency::kRoutine && stream_->ack_routes.has_just_had_traffic();
  stream_->ack_is_awaited = stream_->ack_is_awaited || urgency >= Urgency::kUrgent || follows_traffic;
  stream_->owes_every_route = stream_->owes_every_route || urgency == Urgency::kUnasked;
  if (urgency == Urgency::kAwaited) {
    // The timer then takes the wait for a last stripe as over.
    stream_->awaits_whole = true;
    return ack_timer_.set_within(0us);
  }
  acknowledge_within(urgency == Urgency::kUrgent ? 0ms : kLazyStatusDelay);
}

void Receiver::abort(std::string_view cause) {
  if (stream_->aborted) return;
  stream_->aborted = totals_.aborts.last_cause = wire::printable_cause(cause);
  ++totals_.aborts.count;
  stream_->lifetime.renew();
  acknowledge_within(0ms);
}

void Receiver::acknowledge_within(Duration delay) {
  ack_timer_.set_by(std::max(context_.now() + delay, acknowledged_ + kLeastAckGap));
}

wire::Ack Receiver::make_ack(bool with_status) {
  return {stream_->consumed,
          stream_->reassembly.received(),
          stream_->congestion_marks,
          stream_->reassembly.beyond(),
          stream_->troubles,
          with_status ? stream_->status : std::nullopt,
          stream_->credit.grant(stream_->consumed),
          stream_->top_ups,
          stream_->cut_off,
          std::nullopt,
          stream_->aborted,
          stream_->partials.names(),
          std::nullopt,
          stream_->needless_resends};
}

void Receiver::on_ack_timer() {
  const bool is_routine =
      stream_->ack_is_awaited && !stream_->owes_every_route && !stream_->aborted && !stream_->cut_off;
  const Instant hopes_until = stream_->ack_routes.hopes_until();
  stream_->awaits_whole = is_routine && hopes_until > context_.now() && !stream_->awaits_whole;
  if (stream_->awaits_whole) return ack_timer_.set(hopes_until);
  const wire::Route* one = is_routine ? stream_->ack_routes.one() : nullptr;
  one != nullptr ? acknowledge({one, 1}, true) : acknowledge(stream_->ack_routes.all());
}

void Receiver::acknowledge(std::span<const wire::Route> routes, bool alone) {
  wire::Ack ack = make_ack(stream_->status_is_news);
  ack.landed = stream_->landings.take_news();
  ack.alone = alone;
  if (stream_->needed_resends > 0) ack.needed_resends = stream_->needed_resends;
  const wire::Message sealed = seal(ack);
  for (const wire::Route& route : routes) send(route, sealed);
  acknowledged_ = context_.now();
  if (!stream_->troubles.empty()) trouble_told_ = acknowledged_;
  stream_->troubles.clear();
  // Or a relay could pass only those with no status, which keep the sender from polling.
  stream_->status_is_news = stream_->status_is_news && alone;
  stream_->ack_is_awaited = stream_->owes_every_route = false;
  stream_->consumed_told = stream_->consumed;
}

InboundReport Receiver::report() const {
  InboundReport report = totals_;
  report.from = peer_;
  report.connected = stream_ && !stream_->aborted;
  report.peer_started = wire::start_of(responder_.retirements().current());
  return report;
}

}  // namespace relaymesh::protocol
