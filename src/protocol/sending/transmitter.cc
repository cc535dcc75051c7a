#include "protocol/sending/transmitter.h"

#include <utility>

#include "protocol/receiving/credit.h"
#include "protocol/sending/draft.h"
#include "protocol/work.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kLookAgain = 4ms;
constexpr Duration kMostWaitForDisk = 100ms;
constexpr Duration kMostWaitForMending = 20ms;
/// What a session reads ahead, and what other threads may be coding. More would burst onto the links together.
constexpr size_t kMostAheadBytes = 4 * kMaxGenerationBytes;
/// The frames of a generation cost the mesh as much processor time as this many bytes do.
constexpr uint64_t kGenerationLoadBytes = 128 << 10;
/// A session is expected to use a new plan once for this many generations that it has sent so far.
constexpr double kGenerationsPerUse = 16;
/// Each new nonce costs every relay a signature check, so a plan must be this old.
constexpr Duration kRenewAfterLoss = 1s;
constexpr Duration kRenewAfterTrouble = 30s;
/// What has failed this often waits for its timer, so a mesh that decodes nothing is not flooded.
constexpr uint32_t kMostHurriedSendings = 2;
/// Links lose nothing while they last, so if some symbols arrive and none is found lost, the rest are only slow.
constexpr Duration kUnexplainedWait = 1s;
/// Nothing follows a generation until its time at the session's pace is over, so a slow session sends small ones.
constexpr Duration kLongestSlot = 500ms;
constexpr uint8_t kMostPatience = 32;

/// The size of each of the fewest equal parts that are no larger than `most`.
size_t even_part(uint64_t total, size_t most) {
  const uint64_t parts = (total + most - 1) / most;
  return (total + parts - 1) / parts;
}

/// Each resend lengthens the waits on its way, or routes that differ by seconds would never deliver.
uint8_t patience_of(const Flight& flight) {
  return std::min<uint32_t>(2 * (std::max(flight.sendings, 2U) - 2), kMostPatience);
}

}  // namespace

Transmitter::Transmitter(Outbound& session, Caller& caller, PlanningTurns& turns, StreamSource& source, Task review)
    : session_(session),
      context_(session.context),
      caller_(caller),
      source_(source),
      review_(std::move(review)),
      plans_(session, *caller.epoch()),
      spillway_(session, turns),
      seat_(session.services.admission, [this] { wake(); }),
      unsent_(session.services.unsent),
      unconsumed_(session.services.unconsumed),
      credit_bytes_(CreditPool::kLeastBaseBytes),
      pump_timer_(context_.runtime, [this] { pump(); }),
      probe_timer_(context_.runtime, [this] { on_probe_timeout(); }) {
  // Any less would allow the same one generation, and take longer to widen again.
  rate_.window().set_least_bytes(kGenerationLoadBytes);
}

bool Transmitter::has_work() const { return awaits_status_ || has_traffic(); }

bool Transmitter::has_traffic() const { return stream_.unsent_bytes() > 0 || stream_.window_bytes() > 0; }

size_t Transmitter::room() const {
  const uint64_t most = std::min<uint64_t>(kMostAheadBytes, unsent_.most_bytes());
  return source_waits_ ? 0 : std::max<uint64_t>(1, most - std::min<uint64_t>(most, stream_.unsent_bytes()));
}

void Transmitter::write(Buffer bytes, uint64_t following) {
  const Instant now = context_.now();
  session_.on_write();
  const Duration gap = now - std::exchange(session_.written, now);
  if (stream_.following_bytes() == 0)
    linger_.on_batch(gap, stream_.unsent_bytes() > 0 ? now - stream_.unsent_since() : Duration{});
  session_.totals.stream_bytes += bytes.size();
  session_.services.on_traffic();
  session_.services.uplinks.on_traffic();
  source_waits_ = bytes.size() >= room();
  stream_.write(std::move(bytes), following, now);
  unsent_.hold(stream_.unsent_bytes());
  wake();
}

void Transmitter::ask(Bytes question, size_t answer_bytes, std::function<void(ByteView)> answered) {
  RM_CHECK(question.size() <= kMaxQuestionBytes);
  caller_.ask(std::move(question), answer_bytes, std::move(answered));
}

void Transmitter::fetch(Bytes question, size_t answer_bytes, std::function<void(ByteView)> answered) {
  RM_CHECK(question.size() <= kMaxQuestionBytes);
  // The caller drops its questions before this goes.
  caller_.ask(std::move(question), answer_bytes, std::move(answered), [this] { return session_.holds_batches(); });
}

void Transmitter::await_status(bool waiting) {
  if (waiting && !awaits_status_) fruitless_polls_ = 0;
  awaits_status_ = waiting;
  update();
}

void Transmitter::start_afresh() {
  started_afresh_ = context_.now();
  rate_.start_afresh(context_.now());
  recovery_.start_afresh();
  session_.topped_up.end(context_.now());
  wake();
}

void Transmitter::on_plan_lost() {
  start_afresh();
  if (const Flight* first = stream_.first_flight(); first != nullptr && due(*first) <= context_.now()) caller_.poll();
  const Flight* first = stream_.oldest_unanswered();
  if (first == nullptr || stream_.lost_bytes() > 0 || session_.services.health.is_congested()) return;
  if (first->sendings > 1 && first->sendings <= kMostHurriedSendings + 1)
    stream_.lose_if([&](const Flight& flight) { return &flight == first; });
}

void Transmitter::pump() {
  review_();
  // An answer that is overdue shows a queue sooner than one that has come, and a swamped receiver sends none.
  if (const Flight* oldest = stream_.oldest_unanswered()) {
    const Delay delay{oldest->first_sent, context_.now() - oldest->first_expected};
    if (delay.queued > Window::kTarget) {
      rate_.window().on_delay(delay, load_bytes(), context_.now());
      if (session_.services.health.is_congested()) session_.services.health.on_landing(session_.peer, true);
    }
  }
  std::optional<Hold> hold;
  while (!hold) hold = send_next();
  held_by_ = *hold;
  if (held_by_ != Hold::kGateway) seat_.leave_queue();
  update();
  if (!source_waits_ || stream_.unsent_bytes() >= std::min<uint64_t>(kMostAheadBytes, unsent_.most_bytes())) return;
  source_waits_ = false;
  source_.on_room();
}

Hold Transmitter::wait_until(Instant when, Hold hold) {
  pump_timer_.set_by(when);
  return hold;
}

std::optional<Hold> Transmitter::send_next() {
  const Instant now = context_.now();
  const size_t lost = stream_.lost_bytes();
  if (lost == 0 && stream_.unsent_bytes() == 0) return Hold::kNone;
  PlanBook& book = *session_.book;
  if (book.usable().empty()) return Hold::kCut;
  if (session_.holds_batches()) return wait_until(now + Window::kTarget / 2, Hold::kCut);
  if (rate_.paused_until() > now) return wait_until(rate_.paused_until(), Hold::kPace);

  const uint64_t total = lost > 0 ? lost : stream_.unsent_bytes() + stream_.following_bytes();
  const bool single_route = lost == 0 && session_.stands_by();
  Candidate* spill = nullptr;
  if (rate_.next_sending() > now) {
    pump_timer_.set_by(rate_.next_sending());
    if (lost == 0 && !single_route) spill = spillway_.beside(rate_.time_for(total));
    if (spill == nullptr) return Hold::kPace;
    if (spillway_.next_sending() > now) return wait_until(spillway_.next_sending(), Hold::kPace);
  }
  const Backlog backlog{total, most_generation_bytes(),
                        1 + static_cast<double>(session_.totals.generations) / kGenerationsPerUse,
                        // Where timing is poor mixers miss their deadlines, and each top-up is billed.
                        !session_.topped_up.is_on(now) && !session_.services.health.is_congested(),
                        session_.services.frame_price.worth_bytes()};
  Candidate& usual = single_route ? book.standby() : lost > 0 ? book.plainest(total) : book.pick(backlog);
  Candidate& candidate = spill != nullptr ? *spill : usual;
  const size_t most = std::min(candidate.most_bytes, backlog.most_generation_bytes);
  size_t bytes = even_part(total, most);
  if (lost == 0) {
    const double stake = single_route || spill != nullptr ? 0 : book.stake_in_mending(candidate, backlog);
    if (stake > 0 && session_.services.mend(session_.peer, stake) && now < stream_.unsent_since() + kMostWaitForMending)
      return wait_until(now + kLookAgain, Hold::kNone);
    if (const Instant ripe = ripe_at(bytes, most); ripe > now) return wait_until(ripe, Hold::kNone);
    bytes = std::min(bytes, stream_.unsent_bytes());
    if (const Hold hold = window_hold(bytes); hold != Hold::kNone) return hold;
  }
  const std::shared_ptr<LivePlan> plan = plans_.signed_form(candidate);
  rate_.set_rates({book.floor_mbps(usual), usual.bottleneck_mbps});
  if (coding_bytes_ >= kMostAheadBytes || uplinks_are_backed_up(*plan))
    return wait_until(now + kLookAgain, Hold::kPace);
  if (!seat_.take_turn()) return Hold::kGateway;
  // The full plan waits at every relay for when it is needed.
  if (single_route) plans_.signed_form(book.plainest(total));
  const uint32_t fill_in = lost > 0 ? symbols_to_fill_in(*stream_.first_lost(), partials_, candidate.most_bytes) : 0;
  bytes = launch(plan, fill_in > 0 ? lost : bytes, fill_in);
  if (spill == nullptr) rate_.on_sent(bytes, recovery_.round_trip(), now);
  spillway_.on_sent(candidate, usual, bytes);
  book.note_sent(usual, bytes);
  return std::nullopt;
}

size_t Transmitter::most_generation_bytes() const {
  const double in_window = std::clamp<double>(rate_.window().bytes(), 4 * kGenerationLoadBytes, kMaxGenerationBytes);
  const double in_slot = std::max<double>(rate_.bytes_in(kLongestSlot), kGenerationLoadBytes);
  return static_cast<size_t>(std::min(in_window, in_slot));
}

Instant Transmitter::ripe_at(size_t generation_bytes, size_t most_bytes) const {
  const bool awaits_disk = stream_.unsent_bytes() < generation_bytes;
  const bool wants_company = generation_bytes < most_bytes / 2;
  return stream_.unsent_since() + (awaits_disk ? kMostWaitForDisk : wants_company ? linger_.wait() : 0ms);
}

bool Transmitter::uplinks_are_backed_up(const LivePlan& plan) const {
  const wire::Plan& laid = plan.layout.plan;
  // Uplinks share a narrow network unevenly, and what many sessions send between their pauses would fill the slowest.
  const auto is_filling = [&](const wire::Edge& edge) {
    return edge.from == 0 && context_.queues.is_filling(laid.vertices[edge.to]);
  };
  if (session_.services.admission.has_limit() && std::ranges::any_of(laid.edges, is_filling)) return true;
  const auto backed_up = std::ranges::count_if(laid.edges, [&](const wire::Edge& edge) {
    return edge.from == 0 && context_.queues.is_backed_up(laid.vertices[edge.to]);
  });
  return backed_up > (rate_.is_within_floor(context_.now()) ? session_.book->session().z : 0);
}

Hold Transmitter::window_hold(size_t bytes) const {
  const uint64_t unconsumed = stream_.window_bytes();
  if (unconsumed <= kMaxKeptBytes && stream_.flights().empty()) return Hold::kNone;
  // The window narrows only once lateness is borne out, so nothing new goes meanwhile.
  const Flight* oldest = stream_.oldest_unanswered();
  if (oldest != nullptr && context_.now() > oldest->first_expected + 2 * Window::kTarget) return Hold::kWindow;
  if (static_cast<double>(load_bytes()) >= rate_.window().bytes()) return Hold::kWindow;
  if (unconsumed + bytes > credit_bytes_) return Hold::kReceiver;
  return unconsumed + bytes > unconsumed_.most_bytes() ? Hold::kGateway : Hold::kNone;
}

size_t Transmitter::launch(const std::shared_ptr<LivePlan>& plan, size_t stream_bytes, uint32_t fill_in) {
  const Instant now = context_.now();
  auto& [offset, flight] = stream_.launch(stream_bytes);
  const bool resent = flight.sendings > 1;
  const bool recoded = plan->layout.plan.recoded;
  flight.plan = plan->id();
  flight.live = plan;
  flight.generation = plan->take_number(now);
  flight.sent = now;
  flight.expected =
      now + wire::stretch(plan->layout.worst_delay, patience_of(flight)) + session_.routes.round_trip() / 2;
  if (!resent) std::tie(flight.first_sent, flight.first_expected) = std::pair(now, flight.expected);

  const std::shared_ptr<const Draft> partial = fill_in > 0 ? flight.draft : nullptr;
  const size_t bytes = partial ? size_t{fill_in} * partial->header.geometry.symbol_bytes : stream_bytes;
  Bytes prefix = partial ? wire::encode_fill_in_header(partial->plan, partial->header.number, bytes)
                         : wire::encode_segment_header({offset, offset + bytes},
                                                       stream_.unsent_bytes() + stream_.following_bytes());
  // Stripes wait for nothing. Patience only keeps the receiver from giving up on each one that a queue holds.
  const uint8_t patience = !recoded && session_.services.health.is_congested() ? kMostPatience : patience_of(flight);
  const wire::GenerationHeader header{flight.generation, plan->coder->geometry_for(prefix.size() + bytes), patience,
                                      resent, static_cast<uint32_t>(recoded ? (now - plan->signed_at) / 1ms : 0)};
  session_.services.meter.count_generation(session_.peer, *plan, header, bytes,
                                           resent ? Meter::Use::kResend : Meter::Use::kData);
  auto random = std::make_shared<Random>(context_.runtime.random().fork());
  const auto draft = std::make_shared<const Draft>(
      Draft{plan->coder, plan->id(), header, crypto::SaltedAead::draw_salt(*random), std::move(prefix), bytes});
  if (!partial) flight.draft = draft;
  coding_bytes_ += bytes;
  const auto coding = coding_.insert(coding_.end(), plan);
  run_coding(
      context_.runtime, stream_bytes,
      [draft, partial, fill_in, rope = flight.bytes, random] {
        return draft->code(partial ? partial->fill_in(rope, fill_in) : rope, *random);
      },
      lifetime_.guard([this, header, bytes, coding](std::vector<coding::Symbols> outputs) {
        coding_bytes_ -= bytes;
        (*coding)->station().emit(header, std::move(outputs));
        coding_.erase(coding);
      }));

  seat_.set_load(load_bytes());
  caller_.on_generation();
  linger_.on_generation();
  session_.services.frame_price.on_generation(bytes);
  fruitless_polls_ = 0;
  if (recoded) session_.topped_up.on_recoded_generation();
  ++session_.totals.generations;
  session_.totals.recoded_generations += recoded ? 1 : 0;
  session_.totals.resent_generations += resent ? 1 : 0;
  return bytes;
}

void Transmitter::on_ack(const wire::Ack& ack) {
  const Instant now = context_.now();
  const uint64_t unconsumed = stream_.window_bytes();
  const uint64_t load = load_bytes();
  if (const auto landing = stream_.acknowledge(ack, now, session_.routes.least_latency())) {
    const Delay delay{landing->sent, now - landing->expected};
    landed_ = now;
    recovery_.on_arrival(now - landing->sent, now - landing->first_expected);
    rate_.on_landing(delay, load, now);
    session_.services.health.on_landing(session_.peer, delay.queued > Window::kTarget);
    session_.services.admission.on_delay(session_.peer, delay, now);
  }
  session_.totals.delivered_bytes += unconsumed - stream_.window_bytes();
  if (stream_.window_bytes() < unconsumed) fruitless_polls_ = 0;
  credit_bytes_ = ack.credit;
  partials_ = ack.partials;

  if (std::exchange(congestion_marks_, ack.congestion_marks) < ack.congestion_marks) {
    const RateController::Queue queue = rate_.on_marks(recovery_.round_trip(), now);
    // What has arrived has gone the whole way, so every hop can speak of it.
    if (const auto& arrived = stream_.newest_arrived(); arrived && queue != RateController::Queue::kPassing)
      plans_.audit(arrived->first, arrived->second, queue);
  }
  if (std::exchange(filling_marks_, ack.filling_marks) < ack.filling_marks) rate_.on_filling(now);
  if (const uint64_t known = std::exchange(top_ups_, ack.top_ups); known < ack.top_ups) {
    session_.services.meter.on_promises(session_.peer, ack.top_ups - known);
    if (session_.services.options.replanning) session_.topped_up.on_promises(ack.top_ups - known, now);
  }
  for (const wire::Trouble& trouble : ack.troubles) on_trouble(trouble);

  // If all is overdue the mesh may only be slow, so the first part alone goes again, to find out. Not while the parts
  // before it are landing, as they do when a receiver works through a backlog.
  const Flight* probe = stream_.lost_bytes() > 0 || now < landed_ + Window::kTarget ? nullptr : stream_.first_flight();
  lose_if([&](const Flight& flight) {
    if (!is_given_up(flight) || (&flight != probe && !stream_.is_overtaken(flight))) return false;
    if (!stream_.is_overtaken(flight)) recovery_.on_timeout();
    return true;
  });
  probe_timer_.cancel();
  pump();
}

void Transmitter::on_trouble(const wire::Trouble& trouble) {
  // While the mesh queues, most generations are late on some route, and tracing them would add to the queues.
  if (trouble.undecodable || !session_.services.health.is_congested()) plans_.audit(trouble.plan, trouble.generation);
  session_.full_surplus.renew(context_.now());
  // A new nonce outlives a sealing that failed, and sets the mixers' clocks afresh.
  plans_.renew(trouble.plan, trouble.undecodable ? kRenewAfterLoss : kRenewAfterTrouble);
  if (!trouble.undecodable) return void(troubled_ = context_.now());
  lose_if([&](const Flight& flight) {
    return flight.plan == trouble.plan && flight.generation == trouble.generation &&
           flight.sendings <= kMostHurriedSendings;
  });
}

void Transmitter::lose_if(const std::function<bool(const Flight&)>& is_lost) {
  stream_.lose_if([&](const Flight& flight) {
    if (!is_lost(flight)) return false;
    plans_.audit(flight.plan, flight.generation);
    // The plan may be spoilt, with the one report of it lost and the generation too old to trace.
    plans_.renew(flight.plan, kRenewAfterLoss);
    spillway_.renew(flight.plan);
    session_.full_surplus.renew(context_.now());
    return true;
  });
}

bool Transmitter::is_given_up(const Flight& flight) const {
  const Duration overdue = context_.now() - due(flight);
  if (overdue < 0s) return false;
  const auto plan = flight.live.lock();
  const bool is_awaited = flight.sendings == 1 && started_afresh_ < flight.sent && flight.sent < troubled_;
  // A session that falls short has no other plan to start afresh on.
  if (session_.book->falls_short()) return true;
  if (!plan || !is_awaited || wire::is_single_route(plan->layout.plan) || overdue >= kUnexplainedWait) return true;
  const wire::Plan& laid = plan->layout.plan;
  return std::ranges::any_of(laid.edges, [&](const wire::Edge& edge) {
    const LinkRecord* record = session_.services.health.find({laid.vertices[edge.from], laid.vertices[edge.to]});
    return record != nullptr && record->may_have_lost(flight.sent);
  });
}

uint64_t Transmitter::load_bytes() const {
  return stream_.flight_bytes() + stream_.flights().size() * kGenerationLoadBytes;
}

void Transmitter::update() {
  const Instant now = context_.now();
  const Flight* first = stream_.first_flight();
  const bool is_overdue = first != nullptr && due(*first) <= now;
  unsent_.hold(stream_.unsent_bytes());
  unconsumed_.hold(stream_.window_bytes());
  // A peer that has stopped answering must not keep the other sessions out.
  seat_.set_load(is_overdue ? 0 : load_bytes());

  // Only an acknowledgement can show a loss, so one is asked for as soon as it would. With nothing in flight the
  // session waits on the receiver's disk, which may take long.
  const Duration gap = std::max(recovery_.round_trip(), session_.routes.round_trip()) + 2 * Window::kTarget;
  if (first != nullptr && !is_overdue && !session_.stands_by()) {
    const bool is_prompt = Recovery::first_due(*first) > now && !session_.services.health.is_congested();
    probe_timer_.set(is_prompt ? Recovery::first_due(*first) : due(*first));
  } else if (stream_.window_bytes() > 0 || (awaits_status_ && held_by_ != Hold::kGateway)) {
    probe_timer_.set_within(doubled(std::min<Duration>(gap, 1s), first != nullptr ? 0 : fruitless_polls_, 2s));
  } else {
    probe_timer_.cancel();
  }
}

void Transmitter::on_probe_timeout() {
  const Flight* first = stream_.first_flight();
  // Round trips of small messages say little of how long a generation takes to cross.
  if (session_.stands_by() && first != nullptr && Recovery::first_due(*first) > context_.now())
    return probe_timer_.set(Recovery::first_due(*first));
  ++fruitless_polls_;
  if (session_.stands_by()) {
    // One route has no surplus, so its silence is enough.
    lose_if([](const Flight&) { return true; });
    wake();
  } else if (first != nullptr) {
    plans_.audit(first->plan, first->generation);
    update();
  }
  caller_.poll();
}

}  // namespace relaymesh::protocol
