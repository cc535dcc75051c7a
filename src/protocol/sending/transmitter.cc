#include "protocol/sending/transmitter.h"

#include <utility>

#include "protocol/work.h"

namespace relaymesh::protocol {
namespace {

/// How long a generation waits for company, if batches come often enough that it is likely to get some.
constexpr Duration kLinger = 20ms;
/// How long a generation waits for bytes that the disk has promised.
constexpr Duration kDiskLinger = 100ms;
/// About what one step of patience adds to a receiver's wait for stripes.
constexpr Duration kPatienceStep = 20ms;
constexpr Duration kBackedUpPause = 4ms;
/// Generations that other threads are coding. More would burst onto the links together.
constexpr size_t kMostCodingBytes = 4 * kMaxGenerationBytes;
/// A session is expected to use a new plan once for this many generations that it has sent so far.
constexpr double kGenerationsPerUse = 16;
constexpr Duration kPlanRenewal = 1h;
/// Each new nonce costs every relay a signature check, so a plan must be this old.
constexpr Duration kRenewAfterLoss = 1s;
constexpr Duration kRenewAfterTrouble = 30s;
/// Generous, since the receiver reports most real losses sooner, and a crowded processor delays by this much.
constexpr Duration kDueSlack = 250ms;
/// When a later generation has arrived, the mesh is not merely slow.
constexpr Duration kSlackSparedIfOvertaken = 200ms;
constexpr Duration kResendBackOff = 100ms;
/// In the smoothed round trip, which a few generations that wait out their deadlines do not move this far.
constexpr Duration kOverloadedBy = 900ms;
/// A failure that is found later than this is not what set the session back.
constexpr Duration kExplainWithin = 3s;
constexpr Duration kQuietSlack = 130ms;
constexpr uint32_t kMostDoublings = 3;
/// What has failed this often waits for its timer, so a mesh that decodes nothing is not flooded.
constexpr uint32_t kMostHurriedSendings = 2;

/// The size of each of the fewest equal parts that are no larger than `most`.
size_t even_part(uint64_t total, size_t most) {
  const uint64_t parts = (total + most - 1) / most;
  return (total + parts - 1) / parts;
}

Duration doubled(Duration duration, uint32_t times) { return duration * (1 << std::min(times, kMostDoublings)); }

}  // namespace

Transmitter::Transmitter(Outbound& session, Caller& caller, StreamSource& source, Task review)
    : session_(session),
      context_(session.context),
      caller_(caller),
      source_(source),
      review_(std::move(review)),
      flow_(session, stream_, pacer_, [this] { wake(); }),
      inquest_(session, pacer_),
      pump_timer_(context_.runtime, [this] { pump(); }),
      quiet_timer_(context_.runtime, [this] { on_quiet(); }) {}

Transmitter::~Transmitter() { session_.book->renew_all(); }

bool Transmitter::has_work() const {
  return awaits_status_ || stream_.unsent_bytes() > 0 || stream_.window_bytes() > 0;
}

size_t Transmitter::room() const {
  const size_t bytes = flow_.room();
  source_waits_ = source_waits_ || bytes == 0;
  return bytes;
}

void Transmitter::write(Buffer bytes, uint64_t following) {
  const Instant now = context_.now();
  const Duration gap = now - std::exchange(session_.written, now);
  if (stream_.following_bytes() == 0) write_gap_ += (std::min<Duration>(gap, 1s) - write_gap_) / 4;
  session_.totals.stream_bytes += bytes.size();
  session_.services.on_traffic();
  session_.services.health.on_traffic();
  session_.services.uplinks.on_traffic();
  stream_.write(std::move(bytes), following, now);
  flow_.update();
  source_waits_ = source_waits_ || flow_.room() == 0;
  wake();
}

void Transmitter::ask(Bytes question, std::function<void(ByteView)> answered) {
  RM_CHECK(question.size() <= kMaxQuestionBytes);
  caller_.ask(std::move(question), std::move(answered));
}

void Transmitter::await_status(bool waiting) {
  if (waiting && !awaits_status_) quiet_polls_ = 0;
  awaits_status_ = waiting;
  watch();
}

void Transmitter::pump() {
  review_();
  undo_explained_setback();

  awaits_turn_ = false;
  while (session_.book->state() != SessionState::kInfeasible && send_next()) {
  }
  if (!awaits_turn_) flow_.seat().leave_queue();
  watch();
  if (flow_.room() > 0 && std::exchange(source_waits_, false)) source_.on_room();
}

bool Transmitter::send_next() {
  const size_t lost = stream_.lost_bytes();
  if (lost == 0 && stream_.unsent_bytes() == 0) return false;
  PlanBook& book = *session_.book;
  const uint64_t total = lost > 0 ? lost : stream_.unsent_bytes() + stream_.following_bytes();
  const bool single_route = lost == 0 && session_.stands_by();
  const Backlog backlog{total, flow_.most_generation_bytes(),
                        1 + static_cast<double>(session_.totals.generations) / kGenerationsPerUse, !avoids_mixers()};
  Candidate& candidate = single_route ? book.standby() : lost > 0 ? book.plainest(total) : book.pick(backlog);
  const size_t most = std::min(candidate.most_bytes, backlog.most_generation_bytes);
  size_t bytes = even_part(total, most);
  const Instant when =
      std::max({pacer_.next_sending(), flow_.held_until(), lost > 0 ? Instant() : ripe_at(bytes, most)});
  if (when > context_.now()) {
    pump_timer_.set_by(when);
    return false;
  }
  const std::shared_ptr<LivePlan> plan = live_plan(candidate);
  if (coding_bytes_ >= kMostCodingBytes || flow_.uplinks_are_backed_up(*plan)) {
    pump_timer_.set_within(kBackedUpPause);
    return false;
  }
  pacer_.set_rates(
      {session_.reserved_mbps(), candidate.bottleneck_mbps, book.is_reserved(candidate), flow_.is_delayed()});
  if (lost == 0) {
    bytes = std::min(bytes, stream_.unsent_bytes());
    if (!flow_.window_has_room(*plan, bytes)) return false;
  }
  awaits_turn_ = !flow_.seat().take_turn();
  if (awaits_turn_) return false;
  // The full plan waits at every relay for when it is needed.
  if (single_route) live_plan(book.plainest(total));
  launch(plan, bytes);
  book.note_sent(candidate, bytes);
  return true;
}

Instant Transmitter::ripe_at(size_t generation_bytes, size_t most_bytes) const {
  if (stream_.unsent_bytes() < generation_bytes) return stream_.unsent_since() + kDiskLinger;
  const bool wants_company = generation_bytes < most_bytes / 2 && write_gap_ < 3 * kLinger;
  return wants_company ? stream_.unsent_since() + kLinger : Instant();
}

bool Transmitter::avoids_mixers() const {
  // Where timing is poor they miss their deadlines, and each top-up is billed.
  return session_.patience.is_worn(context_.now()) || session_.topped_up.is_on(context_.now()) ||
         session_.services.health.is_lagging();
}

uint8_t Transmitter::patience_on(const LivePlan& plan) const {
  const uint8_t own = session_.patience.at(context_.now(), plan.layout.worst_delay);
  // Stripes wait for nothing. It only keeps the receiver from reporting each one that the lag holds up.
  return plan.layout.plan.recoded ? own : std::max<int64_t>(own, session_.routes.lag() / kPatienceStep);
}

std::shared_ptr<LivePlan> Transmitter::live_plan(Candidate& candidate) {
  // The wall clock counts too: a plan that was signed while it was behind has expired for everyone else.
  if (!candidate.live || context_.now() - candidate.live->signed_at > kPlanRenewal ||
      candidate.live->installed->expires - context_.runtime.wall_time() < wire::kPlanLifetime - kPlanRenewal) {
    candidate.live = std::make_shared<LivePlan>(session_.services.exchange, session_.book->session(), candidate.plan,
                                                caller_.epoch());
    session_.services.meter.count_plan(session_.peer, *candidate.live);
  }
  inquest_.remember(candidate.live);
  return candidate.live;
}

void Transmitter::launch(const std::shared_ptr<LivePlan>& plan, size_t bytes) {
  const Instant now = context_.now();
  auto& [offset, flight] = stream_.launch(bytes);
  const bool resent = flight.sendings > 1;
  const uint8_t patience = plan->layout.plan.recoded ? patience_on(*plan) : 0;
  const Duration planned = wire::stretch(plan->layout.worst_delay, patience) + session_.routes.round_trip() / 2;
  const Duration queued = plan->layout.delay + session_.routes.round_trip() / 2 + stream_.tardiness().allowance();
  if (!resent) flight.first_planned = planned;
  flight.plan = plan->id();
  flight.sent = now;
  if (!resent) flight.first_sent = now;
  flight.due = now + std::max(planned, queued) + kDueSlack + doubled(kResendBackOff, flight.sendings - 1);
  flight.generation = transmit(plan, offset, flight.bytes, resent ? Meter::Use::kResend : Meter::Use::kData);
  pacer_.on_sent(bytes, now);
  flow_.update();
  quiet_polls_ = 0;
  if (plan->layout.plan.recoded) session_.topped_up.on_recoded_generation();
  ++session_.totals.generations;
  session_.totals.recoded_generations += plan->layout.plan.recoded ? 1 : 0;
  session_.totals.resent_generations += resent ? 1 : 0;
}

uint64_t Transmitter::transmit(const std::shared_ptr<LivePlan>& plan, uint64_t offset, const Rope& bytes,
                               Meter::Use use) {
  const Instant now = context_.now();
  Bytes prefix = wire::encode_segment_header({offset, offset + bytes.size()});
  const wire::GenerationHeader header{
      plan->take_number(now), plan->coder->geometry_for(prefix.size() + bytes.size()), patience_on(*plan),
      use == Meter::Use::kResend, static_cast<uint32_t>(plan->layout.plan.recoded ? (now - plan->signed_at) / 1ms : 0)};
  session_.services.meter.count_generation(session_.peer, *plan, header, bytes.size(), use);
  auto random = std::make_shared<Random>(context_.runtime.random().fork());
  coding_bytes_ += bytes.size();
  run_coding(
      context_.runtime, bytes.size(),
      [coder = plan->coder, header, prefix = std::move(prefix), bytes, random] {
        std::vector<ByteView> plain{prefix};
        for (const Buffer& piece : bytes.pieces()) plain.push_back(piece.view());
        return coder->code(header, std::move(plain), *random);
      },
      lifetime_.guard(
          [this, header, size = bytes.size(), weak = std::weak_ptr(plan)](std::vector<coding::Symbols> outputs) {
            coding_bytes_ -= size;
            if (const auto live = weak.lock()) live->station().emit(header, std::move(outputs));
          }));
  return header.number;
}

void Transmitter::on_ack(const wire::Ack& ack) {
  const Instant now = context_.now();
  const uint64_t window = stream_.window_bytes();
  if (ack.congestion_marks > congestion_marks_ || ack.top_ups > top_ups_) note_setback();
  if (const auto landing = stream_.acknowledge(ack, now, session_.routes.round_trip() / 2)) on_landing(*landing);
  flow_.on_ack(ack);
  flow_.update();
  if (stream_.window_bytes() < window) quiet_polls_ = 0;

  if (std::exchange(congestion_marks_, ack.congestion_marks) < ack.congestion_marks) on_congestion();
  if (const uint64_t known = std::exchange(top_ups_, ack.top_ups);
      known < ack.top_ups && session_.services.options.replanning)
    session_.topped_up.on_promises(ack.top_ups - known, now);
  for (const wire::Trouble& trouble : ack.troubles) on_trouble(trouble);
  // If all is overdue the mesh may only be slow, so the first part alone goes again, to find out.
  const Flight* first =
      stream_.flights().empty() || stream_.lost_bytes() > 0 ? nullptr : &stream_.flights().begin()->second;
  lose_if([&](const Flight& flight) {
    const bool is_doomed = flight.due - kDueSlack - kResendBackOff <= now && inquest_.is_severed(flight.plan);
    return (is_doomed || due_time(flight) <= now) && (&flight == first || stream_.is_overtaken(flight));
  });
  quiet_timer_.cancel();
  pump();
}

void Transmitter::on_landing(const Landing& landing) {
  const Instant now = context_.now();
  pacer_.on_round_trip(now - landing.first_sent);
  if (pacer_.round_trip() > session_.routes.round_trip() + kOverloadedBy) session_.book->note_overload(now);
  flow_.on_landing(landing);
}

void Transmitter::on_congestion() {
  pacer_.on_congestion(context_.now());
  if (!pacer_.is_held_down(context_.now())) return;
  if (!pacer_.has_room()) session_.book->note_crowded_out(context_.now());
  // It has gone the whole way, so every hop can speak of it.
  const auto& arrived = stream_.newest_arrived();
  if (arrived) inquest_.audit(arrived->first, arrived->second);
}

void Transmitter::note_setback() {
  const Instant until = context_.now() + kExplainWithin;
  if (!stream_.flights().empty()) {
    setback_ = {stream_.flights().begin()->second.plan, until};
  } else if (stream_.newest_arrived()) {
    setback_ = {stream_.newest_arrived()->first, until};
  }
}

void Transmitter::undo_explained_setback() {
  const Instant now = context_.now();
  if (!setback_ || now > setback_->second || flow_.is_delayed() || !inquest_.is_explained(setback_->first)) return;
  setback_.reset();
  pacer_.start_afresh();
  session_.topped_up.end(now);
}

void Transmitter::on_trouble(const wire::Trouble& trouble) {
  // Under lag most generations are late on some route, and tracing them would add to it.
  if (trouble.undecodable || !session_.services.health.is_lagging()) inquest_.audit(trouble.plan, trouble.generation);
  session_.alert.raise(context_.now());
  // A new nonce outlives a sealing that failed, and sets the mixers' clocks afresh.
  inquest_.renew(trouble.plan, trouble.undecodable ? kRenewAfterLoss : kRenewAfterTrouble);
  if (!trouble.undecodable) return;
  lose_if([&](const Flight& flight) {
    return flight.plan == trouble.plan && flight.generation == trouble.generation &&
           flight.sendings <= kMostHurriedSendings;
  });
}

Instant Transmitter::due_time(const Flight& flight) const {
  return flight.due + 4 * session_.routes.lag() - (stream_.is_overtaken(flight) ? kSlackSparedIfOvertaken : 0ms);
}

void Transmitter::lose_if(const std::function<bool(const Flight&)>& is_lost) {
  const size_t lost = stream_.lose_if([&](const Flight& flight) {
    if (!is_lost(flight)) return false;
    setback_ = {flight.plan, context_.now() + kExplainWithin};
    inquest_.audit(flight.plan, flight.generation);
    // The plan may be spoilt, with the one report of it lost and the generation too old to trace.
    inquest_.renew(flight.plan, kRenewAfterLoss);
    return true;
  });
  if (lost == 0) return;
  pacer_.on_congestion(context_.now());
  session_.patience.on_loss(context_.now(), pacer_.round_trip());
  session_.alert.raise(context_.now());
}

void Transmitter::watch() {
  flow_.update();
  if (stream_.window_bytes() == 0 && (!awaits_status_ || awaits_turn_)) return quiet_timer_.cancel();
  const Duration usual = std::max(std::min<Duration>(pacer_.longest_round_trip(), 1s), session_.routes.round_trip()) +
                         kQuietSlack + 2 * session_.routes.lag();
  // With nothing in flight it only waits on the receiver's disk, which may take long.
  quiet_timer_.set_within(stream_.flights().empty() ? doubled(usual, quiet_polls_) : usual);
  if (stream_.flights().empty()) return;
  // Only an acknowledgement can show a loss, so one is asked for as soon as it would.
  const Instant due = due_time(stream_.flights().begin()->second);
  if (due > context_.now()) quiet_timer_.set_by(due);
}

void Transmitter::on_quiet() {
  ++quiet_polls_;
  if (session_.stands_by()) {
    lose_if([](const Flight&) { return true; });
    wake();
  } else if (!stream_.flights().empty()) {
    const Flight& oldest = stream_.flights().begin()->second;
    if (context_.now() >= oldest.due + 4 * session_.services.health.lag()) {
      inquest_.audit(oldest.plan, oldest.generation);
      flow_.on_stall();
    }
    watch();
  }
  caller_.poll();
}

}  // namespace relaymesh::protocol
