#include "protocol/receiving/receiver.h"

#include "coding/decoder.h"
#include "protocol/work.h"

namespace relaymesh::protocol {
namespace {

constexpr size_t kMaxHalfOpen = 16;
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
/// Routes differ in length by less than this.
constexpr Duration kLeastStraggle = 250ms;

std::optional<wire::Segment> decode_and_open(std::span<const coding::Symbols> symbols, const crypto::Aead& cipher,
                                             uint64_t generation) {
  std::optional<Buffer> sealed = coding::decode(symbols);
  if (!sealed || sealed->size() <= crypto::Aead::kOverheadBytes) return std::nullopt;
  Buffer plain = sealed->slice(0, sealed->size() - crypto::Aead::kOverheadBytes);
  if (!cipher.open(generation, {}, sealed->view(), plain.writable())) return std::nullopt;
  return wire::parse_segment(plain);
}

}  // namespace

Receiver::Receiver(Exchange& exchange, Detours& detours, const Uplinks& uplinks, SharedBudget& budget, NodeId peer,
                   wire::Incarnation incarnation, StreamSink& sink)
    : exchange_(exchange),
      context_(exchange.context),
      detours_(detours),
      uplinks_(uplinks),
      unconsumed_(budget),
      peer_(peer),
      incarnation_(incarnation),
      sink_(sink),
      turn_(turn_of(context_.network(), context_.self(), peer, &network::Session::to)),
      ack_timer_(context_.runtime, [this] { acknowledge(stream_->ack_routes); }),
      wake_timer_(context_.runtime, [this] { wake_sender(); }),
      warning_timer_(context_.runtime, [this] { warn_sender(); }) {
  on_link_up();
}

void Receiver::send(const wire::Route& route, const wire::Message& message) {
  exchange_.courier.send(route, wire::encode(message));
}

void Receiver::on_link_up() {
  if (stream_) return;
  wake_interval_ = kFirstWake;
  wake_timer_.set_within(kLinksSettle + turn_);
}

void Receiver::wake_sender() {
  // A sender that has said hello needs no waking, unless it stays silent.
  if (half_open_.empty() || wake_interval_ > kFirstWake) {
    for (const wire::Route& route : detours_.to(peer_)) send(route, wire::Wake{incarnation_});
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
  acknowledge(detours_.to(peer_));
  warning_timer_.set_after(wire::kCutOffFor / 3);
}

void Receiver::on_hello(const wire::Hello& hello, const wire::Route& back) {
  if (retirements_.has(hello.sender)) return send(back, wire::Displaced{hello.sender});
  auto known = std::ranges::find(half_open_, hello, &HalfOpen::hello);
  if (known == half_open_.end()) {
    auto answer = answer_hello(context_.keyring, peer_, hello, incarnation_, context_.runtime.random());
    if (!answer) return context_.tally.drop(Drop::kBadMac);
    if (half_open_.size() == kMaxHalfOpen) half_open_.erase(half_open_.begin());
    known = half_open_.insert(half_open_.end(), std::move(*answer));
  }
  send(back, known->welcome);
}

void Receiver::confirm(Epoch epoch) {
  close();
  // The fence: no message that is held back can bring an earlier incarnation to life after this.
  half_open_.clear();
  if (last_epoch_) retirements_.add(*last_epoch_, epoch);
  last_epoch_ = epoch;
  stream_.emplace(Stream{std::move(epoch)});
  wake_timer_.cancel();
  on_uplinks_changed();
  sink_.on_open(*this);
}

void Receiver::close() {
  if (!stream_) return;
  sink_.on_close();
  stream_.reset();
  unconsumed_.hold(0);
  ack_timer_.cancel();
  on_link_up();
}

void Receiver::on_new_map() {
  const auto revoked = [&](const Epoch& epoch) { return !context_.keyring.accepts(peer_, epoch.peer().key); };
  std::erase_if(half_open_, [&](const HalfOpen& half) { return revoked(half.epoch); });
  if (stream_ && revoked(stream_->epoch)) close();
}

void Receiver::on_sealed(const wire::Sealed& sealed, const wire::Route& back) {
  const auto half = std::ranges::find(half_open_, sealed.epoch, [](const HalfOpen& open) { return open.epoch.id(); });
  if (half != half_open_.end() && half->epoch.open(sealed)) confirm(std::move(half->epoch));
  const auto note = stream_ ? stream_->epoch.open(sealed) : std::nullopt;
  if (!note) {
    const auto retired = retirements_.owner_of(sealed.epoch);
    return retired ? send(back, wire::Displaced{*retired}) : send(back, wire::Wake{incarnation_, sealed.epoch});
  }
  if (const auto* poll = std::get_if<wire::Poll>(&*note)) return on_poll(*poll, sealed.nonce, back);
  if (const auto* question = std::get_if<wire::Question>(&*note)) {
    sink_.on_question(question->bytes, stream_->lifetime.guard([this, back, id = question->id](Bytes answer) {
      RM_CHECK(answer.size() <= kMaxAnswerBytes);
      send(back, stream_->epoch.seal(wire::Answer{id, std::move(answer)}));
    }));
  }
}

void Receiver::on_poll(const wire::Poll& poll, uint64_t nonce, const wire::Route& back) {
  if (nonce > stream_->routes_nonce) {
    stream_->routes_nonce = nonce;
    stream_->ack_routes.clear();
    for (const wire::Route& route : poll.ack_routes) {
      if (route.front() == peer_ && route.back() == context_.self())
        stream_->ack_routes.emplace_back(route.rbegin(), route.rend());
    }
  }
  send(back, stream_->epoch.seal(make_ack(true)));
}

bool Receiver::is_current(const PlanFacts& plan) {
  return stream_ && stream_->epoch.tag_for(plan.nonce) == plan.epoch_tag;
}

void Receiver::on_decodable(const PlanFacts& plan, uint64_t generation, std::vector<coding::Symbols> symbols) {
  // Anything else is a probe, or was sealed for an earlier handshake.
  if (!is_current(plan)) return;
  const coding::Geometry geometry = symbols.front().geometry;
  run_coding(
      context_.runtime, size_t{geometry.source_symbols} * geometry.symbol_bytes,
      [symbols = std::move(symbols), cipher = stream_->epoch.cipher_for(plan.hash), generation] {
        return decode_and_open(symbols, cipher, generation);
      },
      stream_->lifetime.guard([this, id = plan.id, generation](const std::optional<wire::Segment>& segment) {
        on_opened(id, generation, segment);
      }));
}

void Receiver::on_opened(wire::PlanId plan, uint64_t generation, const std::optional<wire::Segment>& segment) {
  if (!segment) return note_trouble({plan, generation, true});
  ++generations_;
  acknowledge_within(kAckDelay);
  if (segment->offset + segment->bytes.size() > stream_->consumed + wire::kMaxWindowBytes) {
    return context_.tally.drop(Drop::kOverBudget);
  }
  for (Buffer& bytes : stream_->reassembly.add(*segment)) sink_.on_data(std::move(bytes));
  if (stream_) unconsumed_.hold(stream_->reassembly.received() - stream_->consumed);
}

void Receiver::on_trouble(const PlanFacts& plan, uint64_t generation, bool undecodable) {
  if (is_current(plan)) note_trouble({plan.id, generation, undecodable});
}

void Receiver::note_trouble(wire::Trouble trouble) {
  undecodable_ += trouble.undecodable ? 1 : 0;
  std::vector<wire::Trouble>& troubles = stream_->troubles;
  // One generation is enough to trace, but each that is lost must be resent.
  if (troubles.size() < (trouble.undecodable ? wire::kMaxTroubles : 1)) troubles.push_back(trouble);
  acknowledge_within(trouble.undecodable ? 0ms : trouble_told_ + kLeastTroubleGap - context_.now());
}

void Receiver::on_congestion() {
  if (!stream_) return;
  ++stream_->congestion_marks;
  acknowledge_within(kAckDelay);
}

void Receiver::on_straggler(Duration behind) {
  if (!stream_ || behind < kLeastStraggle) return;
  stream_->straggled = std::clamp<Duration>(behind, stream_->straggled, wire::kMaxWait);
  acknowledge_within(kAckDelay);
}

void Receiver::on_top_up() {
  if (!stream_) return;
  ++stream_->top_ups;
  acknowledge_within(kAckDelay);
}

void Receiver::consumed(size_t bytes) {
  stream_->consumed += bytes;
  RM_CHECK(stream_->consumed <= stream_->reassembly.received());
  unconsumed_.hold(stream_->reassembly.received() - stream_->consumed);
  acknowledge_within(stream_->consumed - stream_->consumed_told >= kAckEveryBytes ? 0ms : kAckDelay);
}

void Receiver::set_status(Bytes status, bool urgent) {
  RM_CHECK(status.size() <= kMaxStatusBytes);
  stream_->status = std::move(status);
  stream_->status_is_news = true;
  acknowledge_within(urgent ? 0ms : kLazyStatusDelay);
}

void Receiver::acknowledge_within(Duration delay) {
  ack_timer_.set_by(std::max(context_.now() + delay, acknowledged_ + kLeastAckGap));
}

wire::Ack Receiver::make_ack(bool with_status) const {
  return {stream_->consumed,
          stream_->reassembly.received(),
          stream_->congestion_marks,
          stream_->reassembly.beyond(),
          stream_->troubles,
          with_status ? stream_->status : std::nullopt,
          std::min(unconsumed_.most_bytes(), wire::kMaxWindowBytes),
          stream_->top_ups,
          static_cast<uint64_t>(stream_->straggled / 1ms),
          stream_->cut_off};
}

void Receiver::acknowledge(std::span<const wire::Route> routes) {
  const wire::Message ack = stream_->epoch.seal(make_ack(stream_->status_is_news));
  for (const wire::Route& route : routes) send(route, ack);
  acknowledged_ = context_.now();
  if (!stream_->troubles.empty()) trouble_told_ = acknowledged_;
  stream_->troubles.clear();
  stream_->straggled = {};
  stream_->status_is_news = false;
  stream_->consumed_told = stream_->consumed;
}

InboundReport Receiver::report() const { return {peer_, stream_.has_value(), generations_, undecodable_}; }

}  // namespace relaymesh::protocol
