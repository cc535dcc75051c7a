#include "protocol/sending/transmitter.h"

#include <utility>

#include "protocol/receiving/partials.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kLookAgain = 4ms;
constexpr Duration kMostWaitForDisk = 100ms;
constexpr Duration kMostWaitForMending = 20ms;
/// What a session reads ahead, and what other threads may be coding. More would burst onto the links together.
constexpr size_t kMostAheadBytes = 4 * kMaxGenerationBytes;
/// Beyond the latest that z relays can make it, a generation that takes this much longer to decode is late.
constexpr Duration kLateAfter = 100ms;
/// A window holds what its plan's bottleneck carries in a round trip and this much more, for acknowledgements that are
/// held back and processors that are busy.
constexpr Duration kWindowSlack = 400ms;
/// The frames of a generation cost the mesh as much processor time as this many bytes do.
constexpr uint64_t kGenerationLoadBytes = 128 << 10;
/// Each new nonce costs every relay a signature check, so a plan must be this old.
constexpr Duration kRenewAfterLoss = 1s;
constexpr Duration kRenewAfterTrouble = 30s;
/// What has failed this often waits for its timer, so a mesh that decodes nothing is not flooded.
constexpr uint32_t kMostHurriedSendings = 2;
/// Beyond a generation's expected time.
constexpr Duration kProbeAfter = 100ms;
/// Nothing follows a generation until its time at the session's pace is over, so a slow session sends small ones.
constexpr Duration kLongestSlot = 500ms;
constexpr size_t kLeastSlotBytes = 8 << 10;
/// Word of a trouble is sent once, so the first that comes may be of a later generation than the first that had one.
constexpr Duration kUntoldTrouble = 700ms;
constexpr uint8_t kMostPatience = 32;

bool is_small(const Flight& flight) { return flight.bytes.size() <= kGenerationLoadBytes; }

/// The size of each of the fewest equal parts that are no larger than `most`.
size_t even_part(uint64_t total, size_t most) {
  const uint64_t parts = (total + most - 1) / most;
  return (total + parts - 1) / parts;
}

/// A node has room for whole generations and as much in top-ups. Stripes take only a part of that on any link.
double most_stretch(const planner::Plan& plan) {
  if (plan.kind != planner::PlanKind::kStripes) return 1;
  const uint32_t widest = std::ranges::max(plan.links, {}, &planner::PlanLink::symbols).symbols;
  return std::max(1.0, static_cast<double>(kRoomCopies * plan.source_symbols) / widest);
}

/// A fill-in cannot be split, and the whole of its generation would cost several times as much.
size_t most_fill_in_bytes(const Candidate& candidate) {
  return std::min(4 * candidate.most_bytes, candidate.plan.source_symbols * (coding::kMaxSymbolBytes - 128));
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
      window_(session.services.budgets->bursts),
      seat_(session.services.admission, [this] { wake(); }),
      launcher_(session),
      wide_stripes_(session),
      unsent_(session.services.budgets->unsent),
      unconsumed_(session.services.budgets->unconsumed),
      credit_bytes_(CreditPool::kAssumedBytes),
      pump_timer_(context_.runtime, [this] { pump(); }),
      probe_timer_(context_.runtime, [this] { on_probe_timeout(); }),
      marker_timer_(context_.runtime, [this] { send_marker(); }) {}

bool Transmitter::has_work() const { return awaits_status_ || has_traffic(); }

bool Transmitter::has_traffic() const { return stream_.unsent_bytes() > 0 || stream_.window_bytes() > 0; }

size_t Transmitter::room() const {
  const uint64_t most = std::min<uint64_t>(kMostAheadBytes, unsent_.most_bytes());
  return source_waits_ ? 0 : std::max<uint64_t>(1, most - std::min<uint64_t>(most, stream_.unsent_bytes()));
}

void Transmitter::note_write(size_t bytes, uint64_t following, bool is_instant) {
  const Instant now = context_.now();
  session_.on_write();
  if (!is_leaving_) {
    const Duration gap = now - std::exchange(session_.written, now);
    if (stream_.following_bytes() == 0 && !is_instant) {
      linger_.on_batch(now, gap, has_traffic());
      session_.services.frame_price.on_batch(bytes + following);
    }
  }
  session_.totals.stream_bytes += bytes;
  session_.services.uplinks.on_traffic();
}

void Transmitter::write(Buffer bytes, uint64_t following) {
  note_write(bytes.size(), following);
  source_waits_ = bytes.size() >= room();
  stream_.write(std::move(bytes), following, context_.now());
  unsent_.hold(stream_.unsent_bytes());
  wake();
}

size_t Transmitter::room_in(Lane lane) const {
  return stream_.room_in(lane, std::min<uint64_t>(kMostAheadBytes, unsent_.most_bytes()));
}

void Transmitter::write_frame(LaneFrame frame, uint64_t following) {
  note_write(frame.header.size() + frame.bytes.size(), following, frame.is_instant);
  has_lanes_ = true;
  // It may have to take its turn, and then still skips the batching delay.
  const size_t ahead = stream_.instant_bytes();
  const bool is_instant = frame.is_instant;
  stream_.write_frame(std::move(frame), following, context_.now());
  is_hurried_ = is_hurried_ || (is_instant && stream_.instant_bytes() == ahead);
  unsent_.hold(stream_.unsent_bytes());
  wake();
}

void Transmitter::drop_frames(Lane lane) {
  stream_.drop_frames(lane);
  unsent_.hold(stream_.unsent_bytes());
}

bool Transmitter::before_leaving(const Task& task) {
  before_leaving_ = task;
  return true;
}

void Transmitter::ask(Bytes question, size_t answer_bytes, std::function<void(ByteView)> answered) {
  RM_CHECK(question.size() <= kMaxQuestionBytes + kMaxLaneOverheadBytes);
  caller_.ask(std::move(question), answer_bytes, std::move(answered));
}

void Transmitter::fetch(Bytes question, size_t answer_bytes, std::function<void(ByteView)> answered) {
  RM_CHECK(question.size() <= kMaxQuestionBytes + kMaxLaneOverheadBytes);
  // The caller drops its questions before this goes.
  caller_.ask(std::move(question), answer_bytes, std::move(answered), [this] { return session_.holds_batches(); });
}

void Transmitter::await_status(bool waiting) {
  if (waiting && !awaits_status_) fruitless_polls_ = 0;
  awaits_status_ = waiting;
  update();
}

void Transmitter::start_afresh() {
  // A change of state alone leaves it on the same full links.
  if (!rate_.is_queueing(context_.now())) rate_.start_afresh(context_.now());
  recovery_.start_afresh();
  session_.topped_up.end(context_.now());
  wake();
}

void Transmitter::on_plan_lost() {
  write_off_failures();
  start_afresh();
  // Marks still hold for a repair that has no room.
  if (session_.book->floor_mbps(session_.book->choose(kMaxGenerationBytes)) > 0) rate_.start_afresh(context_.now());
  plan_lost_ = context_.now();
  session_.topped_up.excuse(plans_.failed_mixers_done() + session_.routes.round_trip() / 2 + kLateAfter, plan_lost_);
  find_losses();
  update();
  if (const Flight* first = stream_.first_flight(); first != nullptr && probe_at(*first) <= context_.now())
    caller_.poll();
}

void Transmitter::note_overdue() {
  for (const Flight* flight : {stream_.first_flight(), stream_.first_lost()}) {
    if (flight != nullptr && context_.now() > flight->first_expected + kLateAfter)
      session_.lease.on_trouble(flight->first_sent - kUntoldTrouble);
  }
}

void Transmitter::pump() {
  session_.book->try_shunned(may_top_ups_have_ended());
  review_();
  // An answer that is overdue shows a queue sooner than one that has come, and a swamped receiver sends none.
  const Flight* oldest = stream_.oldest_unanswered();
  if (oldest != nullptr && context_.now() > oldest->first_expected + kLateAfter) {
    window_.on_late(context_.now() - oldest->first_expected - kLateAfter, context_.now());
    session_.services.health.overdue(session_.peer, context_.now() - oldest->first_expected);
    // Unless the mesh lags too, it is more likely lost than queued, and says nothing of the load.
    if (lag() > Throttle::kTarget)
      note_transit(oldest->first_sent, oldest->first_expected,
                   {load_bytes(), session_.services.admission.load_bytes()});
  }
  std::optional<Hold> hold;
  while (!hold) hold = send_next();
  held_by_ = *hold;
  if (held_by_ != Hold::kGateway) seat_.leave_queue();
  update();
  if (has_lanes_) return source_.on_room();
  if (!source_waits_ || stream_.unsent_bytes() >= std::min<uint64_t>(kMostAheadBytes, unsent_.most_bytes())) return;
  source_waits_ = false;
  source_.on_room();
}

void Transmitter::note_transit(Instant sent, Instant expected, Load load) {
  throttle_.on_transit({sent, expected, context_.now(), load.session_bytes});
  session_.services.admission.on_transit(session_.peer, {sent, expected, context_.now(), load.gateway_bytes});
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
  if (session_.holds_batches()) return wait_until(now + kLateAfter / 2, Hold::kCut);
  if (now < session_.plans_due) return wait_until(*session_.plans_due, Hold::kNone);

  if (lost == 0 && stream_.instant_bytes() > 0) return send_instant();

  // All that follows a lost part waits for it, so it may take the next slot early.
  const bool is_early = rate_.next_sending() > now + (lost > 0 ? kLongestSlot : 0s);
  const std::optional<Hold> hold = is_early ? wait_until(rate_.next_sending(), Hold::kPace) : send_on(nullptr);
  if ((hold != Hold::kPace && hold != Hold::kWindow) || lost > 0 || session_.stands_by()) return hold;
  Candidate* spill =
      spillway_.beside(rate_.time_for(stream_.unsent_bytes() + stream_.following_bytes()), rate_.is_queueing(now));
  if (spill == nullptr) return hold;
  if (spillway_.next_sending() > now) return wait_until(spillway_.next_sending(), *hold);
  return send_on(spill) ? hold : std::nullopt;
}

bool Transmitter::take_turn() {
  const Flight* oldest = stream_.oldest_unanswered();
  return seat_.take_turn({.is_prompt = arrived_in_time_ && (oldest == nullptr || context_.now() <= oldest->expected),
                          .is_stopped = oldest == nullptr});
}

bool Transmitter::let_source_finish() {
  if (!before_leaving_) return false;
  is_leaving_ = true;
  std::exchange(before_leaving_, {})();
  is_leaving_ = false;
  return true;
}

std::optional<Hold> Transmitter::send_instant() {
  const Instant now = context_.now();
  if (rate_.next_sending() > now + kLongestSlot) return wait_until(rate_.next_sending() - kLongestSlot, Hold::kPace);
  if (let_source_finish()) return std::nullopt;
  PlanBook& book = *session_.book;
  Candidate& usual = book.plainest(stream_.instant_bytes());
  Candidate* wide = instant_stripes_.find();
  Candidate& candidate = wide != nullptr ? *wide : usual;
  rate_.set_rates({book.least_mbps(usual), usual.bottleneck_mbps});
  const size_t most = std::min(candidate.most_bytes, most_generation_bytes()) - wire::kMaxSegmentTrailerBytes;
  const size_t bytes = even_part(stream_.instant_bytes(), most);
  // Unless the mesh is slow, what is overdue is more likely lost, and they need not wait for it.
  if (is_congested() && is_throttled()) return Hold::kWindow;
  if (const Hold hold = memory_hold(bytes); hold != Hold::kNone) return hold;
  const Instant opens = opening_on(usual, false).from;
  if (opens > now && window_.is_overdrawn()) return wait_until(opens, Hold::kWindow);
  if (!take_turn()) return Hold::kGateway;
  launch(plans_.signed_form(candidate), bytes, 0);
  rate_.on_sent(bytes, recovery_.round_trip(), now);
  if (wide != nullptr) instant_stripes_.on_sent(*wide, bytes);
  session_.services.on_sent(bytes);
  return std::nullopt;
}

std::optional<Hold> Transmitter::send_on(Candidate* spill) {
  const Instant now = context_.now();
  PlanBook& book = *session_.book;
  const size_t lost = stream_.lost_bytes();
  const uint64_t total = lost > 0 ? lost : stream_.unsent_bytes() + stream_.following_bytes();
  const bool single_route = lost == 0 && session_.stands_by();
  const Backlog backlog{total, most_generation_bytes(), session_.totals.generations, top_up_share(),
                        session_.services.frame_price.worth_bytes()};
  Candidate& usual = single_route ? book.standby() : lost > 0 ? book.plainest(total) : book.pick(backlog);
  Candidate* wide = lost > 0 && wants_wide_stripes(*stream_.first_lost()) ? wide_stripes_.find() : nullptr;
  Candidate& candidate = spill != nullptr ? *spill : wide != nullptr ? *wide : usual;
  const size_t most = std::min(candidate.most_bytes, backlog.most_generation_bytes);
  size_t bytes = even_part(total, most);
  rate_.set_rates({book.least_mbps(usual), usual.bottleneck_mbps});
  if (lost == 0) {
    const bool spares_mixers = is_congested() && usual.plan.kind == planner::PlanKind::kStripes;
    const double stake =
        single_route || spill != nullptr || spares_mixers ? 0 : book.stake_in_mending(candidate, backlog);
    if (stake > 0 && session_.services.mend(session_.peer, stake) && now < stream_.unsent_since() + kMostWaitForMending)
      return wait_until(now + kLookAgain, Hold::kNone);
    if (const Instant ripe = ripe_at(bytes, most); ripe > now) return wait_until(ripe, Hold::kNone);
    if (let_source_finish()) return std::nullopt;
    const Window::Opening opening = opening_on(candidate, spill != nullptr);
    bytes = std::min({bytes, stream_.unsent_bytes(), opening.most_bytes});
    if (is_throttled()) return Hold::kWindow;
    if (const Hold hold = memory_hold(bytes); hold != Hold::kNone) return hold;
    if (opening.from > now) return wait_until(opening.from, Hold::kWindow);
  }
  if (launcher_.coding_bytes() >= kMostAheadBytes) return wait_until(now + kLookAgain, Hold::kPace);
  if (!take_turn()) return Hold::kGateway;
  const std::shared_ptr<LivePlan> plan = plans_.signed_form(candidate);
  // The full plan waits at every relay for when it is needed.
  if (single_route) plans_.signed_form(book.plainest(total));
  const uint32_t fill_in = lost > 0 ? lacking(*stream_.first_lost(), most_fill_in_bytes(candidate)) : 0;
  if (lost == 0) linger_.on_generation(stream_.unsent_since(), longest_linger(even_part(total, most), most));
  bytes = launch(plan, fill_in > 0 ? lost : bytes, fill_in);
  if (lost == 0 && stream_.unsent_bytes() + stream_.following_bytes() == 0) is_hurried_ = false;
  if (spill == nullptr) rate_.on_sent(bytes, recovery_.round_trip(), now);
  spillway_.on_sent(candidate, usual, bytes);
  book.note_sent(usual, bytes);
  if (plan->layout.plan.recoded) {
    const double dollars = candidate.tariff.dollars(bytes);
    session_.topped_up.on_recoded_generation(dollars);
    session_.top_up_cost.on_recoded_generation(dollars, now);
  }
  if (lost == 0) session_.services.on_sent(bytes);
  return std::nullopt;
}

uint32_t Transmitter::lacking(const Flight& lost, size_t most_bytes) const {
  return context_.now() < lost.first_sent + Partials::kKeptFor ? symbols_to_fill_in(lost, partials_, most_bytes) : 0;
}

bool Transmitter::wants_wide_stripes(const Flight& lost) const {
  const bool is_cheap = is_small(lost) || lacking(lost, SIZE_MAX) > 0;
  // In a congested mesh a first resend is often needless.
  return session_.services.options.replanning && ((is_cheap && !is_congested()) || lost.sendings > 1);
}

size_t Transmitter::most_generation_bytes() const {
  const double throttled =
      std::clamp<double>(throttle_.bytes(context_.now()), 4 * kGenerationLoadBytes, kMaxGenerationBytes);
  const double paced = std::max<double>(rate_.bytes_in(kLongestSlot), kLeastSlotBytes);
  // A hub gives little credit until it has seen a backlog.
  return std::min<size_t>(static_cast<size_t>(std::min(throttled, paced)),
                          std::max(credit_bytes_ / 2, 2 * kMaxKeptBytes));
}

bool Transmitter::may_top_ups_have_ended() const {
  return session_.top_up_cost.may_have_ended(session_.totals.generations, context_.now());
}

double Transmitter::top_up_share() const {
  if (session_.topped_up.is_on(context_.now()) && !may_top_ups_have_ended())
    return std::max(session_.top_up_cost.share(), TopUpCost::kFearedShare);
  // Mixers take processor time that is short, and miss their deadlines.
  return is_congested() ? TopUpCost::kFearedShare : 0;
}

Duration Transmitter::longest_linger(size_t generation_bytes, size_t most_bytes) const {
  if (is_hurried_ || generation_bytes >= most_bytes / 2) return {};
  const Duration allowed = session_.services.options.linger;
  const bool is_dear = generation_bytes < Linger::kEnoughBytes && session_.services.frame_price.is_all_small();
  return std::max(std::min(allowed, Linger::kUsual), is_dear ? allowed - session_.routes.round_trip() : 0s);
}

Instant Transmitter::ripe_at(size_t generation_bytes, size_t most_bytes) const {
  if (stream_.unsent_bytes() < generation_bytes) return stream_.unsent_since() + kMostWaitForDisk;
  return linger_.ripe_at(stream_.unsent_since(), longest_linger(generation_bytes, most_bytes));
}

Window::Opening Transmitter::opening_on(const Candidate& candidate, bool spills) {
  window_.set_declared_mbps(session_.book->session().mbps);
  // A plan's slowest route may be far longer than those that acknowledgements take.
  const Duration time =
      kWindowSlack +
      std::max(session_.routes.round_trip(),
               candidate.live ? candidate.live->layout.repaired_delay + session_.routes.least_latency() : 0s);
  return window_.opening(
      {candidate.live ? std::optional(candidate.live->id()) : std::nullopt, rate_.least_mbps(),
       bytes_in(time, candidate.bottleneck_mbps), spills,
       std::clamp(to_seconds(time) / to_seconds(kAllowanceTime), 1.0, most_stretch(candidate.plan))});
}

bool Transmitter::is_throttled() const {
  const Flight* oldest = stream_.oldest_unanswered();
  if (oldest != nullptr && context_.now() > oldest->first_expected + Throttle::kTarget) return true;
  // A burst would be gone before its first answer could show that the mesh is slow.
  if (lag() > Throttle::kTarget &&
      stream_.flight_bytes() > allowance_bytes(session_.reserved_mbps()) + kMaxGenerationBytes)
    return true;
  return static_cast<double>(load_bytes()) > throttle_.bytes(context_.now());
}

Hold Transmitter::memory_hold(size_t bytes) const {
  const uint64_t unconsumed = stream_.window_bytes();
  if (unconsumed <= kMaxKeptBytes && stream_.flights().empty()) return Hold::kNone;
  if (unconsumed + bytes > credit_bytes_) return Hold::kReceiver;
  return unconsumed + bytes > unconsumed_.most_bytes() ? Hold::kGateway : Hold::kNone;
}

size_t Transmitter::launch(const std::shared_ptr<LivePlan>& plan, size_t stream_bytes, uint32_t fill_in) {
  const Instant now = context_.now();
  const bool ends_in_instant_frames =
      stream_.lost_bytes() == 0 && stream_bytes == stream_.instant_bytes() &&
      plan->layout.plan.source_symbols + wire::kMaxSegmentTrailerBytes <= coding::kMaxSourceSymbols;
  const auto instant = ends_in_instant_frames ? stream_.instant_frames() : std::nullopt;
  auto& [offset, flight] = stream_.launch(stream_bytes);
  const bool resent = flight.sendings > 1;
  const bool recoded = plan->layout.plan.recoded;
  flight.plan = plan->id();
  flight.sent = now;
  seat_.set_load(load_bytes());
  if (!resent) flight.load = {load_bytes(), session_.services.admission.load_bytes()};
  flight.expected =
      now + wire::stretch(plan->layout.worst_delay, patience_of(flight)) + session_.routes.round_trip() / 2;
  flight.usual = now + plan->layout.delay + session_.routes.round_trip() / 2;
  if (!resent) std::tie(flight.first_sent, flight.first_expected) = std::pair(now, flight.expected);

  const std::shared_ptr<const Draft> partial = fill_in > 0 ? flight.draft : nullptr;
  const size_t bytes = partial ? size_t{fill_in} * partial->header.geometry.symbol_bytes : stream_bytes;
  Bytes prefix = partial ? wire::encode_fill_in_header(partial->plan, partial->header.number, bytes)
                         : wire::encode_segment_header({offset, offset + bytes},
                                                       stream_.unsent_bytes() + stream_.following_bytes());
  // One silent relay can use up all that patience, so a slight lag earns it only where stripes are dear.
  if (is_congested() || (lag() > 0s && session_.book->has_dear_stripes()))
    session_.topped_up.on_lag(recovery_.lateness(now), is_congested(), now);
  const uint8_t patience = std::max(patience_of(flight), session_.topped_up.patience(plan->layout, now));
  const auto draft =
      launcher_.launch(plan, {std::move(prefix), flight.bytes, patience, resent, partial, fill_in,
                              instant ? wire::encode_segment_trailer(offset + bytes, *instant) : Bytes()});
  flight.generation = draft->header.number;
  if (!partial) flight.draft = draft;

  window_.on_sent(plan->id(), draft->header, now, plan->layout.repaired_delay);
  caller_.on_generation();
  session_.services.frame_price.on_generation(bytes);
  fruitless_polls_ = 0;
  ++session_.totals.generations;
  session_.totals.recoded_generations += recoded ? 1 : 0;
  session_.totals.resent_generations += resent ? 1 : 0;
  return bytes;
}

void Transmitter::send_marker() {
  const Instant now = context_.now();
  if (!window_.has_a_loan() || has_traffic()) return;
  review_();
  marker_gap_.start(now);
  marker_timer_.set(marker_gap_.until());
  if (session_.book->usable().empty() || session_.holds_batches()) return;
  const auto plan = plans_.signed_form(session_.book->plainest(0));
  window_.on_sent(plan->id(), launcher_.launch(plan, {wire::encode_segment_header({}, 0)})->header, now);
  caller_.on_generation();
}

void Transmitter::write_off_failures() {
  window_.write_off([&](wire::PlanId plan) { return !hears_of_landings_ || plans_.has_failed(plan); });
}

void Transmitter::on_landings(const wire::Ack& ack) {
  hears_of_landings_ = hears_of_landings_ || ack.landed;
  window_.on_ack(ack.landed ? *ack.landed : std::span<const wire::Landed>(),
                 context_.now() - session_.routes.least_latency() - kAllowanceTime);
  write_off_failures();
  window_.forget([&](wire::PlanId plan) { return !plans_.has(plan); });
}

void Transmitter::allow_for_one_route(const wire::Ack& ack, AckedFlights& arrival) {
  ControlRoutes& routes = session_.routes;
  const Duration late_by = context_.now() - arrival.expected;
  if (late_by <= kLateAfter) return;
  const bool answers_poll = ack.clock.has_value();
  const bool is_excused = ack.alone || (answers_poll && routes.may_be_alone(arrival.sent));
  if (routes.distrust_one() && ack.alone) caller_.poll();
  if (!is_excused) return;
  // One relay can cause this much, until a poll has gone round it.
  const Duration excused = std::min(late_by, 2 * kLateAfter + routes.round_trip());
  arrival.expected += excused;
  arrival.first_expected += excused;
}

void Transmitter::on_ack(const wire::Ack& ack) {
  const Instant now = context_.now();
  const uint64_t unconsumed = stream_.window_bytes();
  if (auto arrival = stream_.acknowledge(ack, now, session_.routes.least_latency())) {
    // A standby session's one route says nothing of the rest.
    if (ack.alone && !session_.stands_by()) {
      session_.lease.on_traffic(arrival->sent - wire::kWholeFor, now);
      session_.lease.clear_trouble(arrival->sent - wire::kWholeFor);
    }
    if (!ack.alone) caller_.on_arrival(arrival->sent);
    allow_for_one_route(ack, *arrival);
    const bool is_late = now > arrival->expected + kLateAfter;
    if (is_late && !session_.standing.suspects_rewriting) session_.lease.clear_trouble(arrival->sent);
    arrived_ = now;
    arrived_in_time_ = now <= arrival->expected;
    recovery_.on_arrival(now - arrival->sent, now - arrival->first_expected, now);
    session_.services.stragglers.on_arrival(now - arrival->first_expected, lag(), now);
    note_transit(arrival->sent, arrival->expected, arrival->load);
    if (is_late) window_.on_late(now - arrival->expected - kLateAfter, now);
    if (is_late) session_.services.health.decoded_late(session_.peer, now - arrival->expected);
    if (now <= arrival->expected) session_.services.health.decoded_in_time();
  }
  on_landings(ack);
  if (const uint64_t known = std::exchange(needless_resends_, ack.needless_resends); known < ack.needless_resends) {
    session_.services.stragglers.on_needless_resends(ack.needless_resends - known);
    // So that was a sample after all. A session that resends everything too soon would otherwise never get one.
    recovery_.on_arrival(recovery_.round_trip(), stream_.resent_late_by(), now);
    session_.services.stragglers.on_arrival(stream_.resent_late_by(), lag(), now);
  }
  session_.totals.delivered_bytes += unconsumed - stream_.window_bytes();
  if (stream_.window_bytes() < unconsumed) fruitless_polls_ = 0;
  credit_bytes_ = ack.credit;
  partials_ = ack.partials;

  const bool queue_stands = std::exchange(congestion_marks_, ack.congestion_marks) < ack.congestion_marks &&
                            rate_.on_marks(recovery_.round_trip(), now);
  // What has been decoded has been sent long enough ago for every hop to speak of it.
  if (const auto& arrived = stream_.newest_arrived(); arrived && (queue_stands || window_.is_overdrawn())) {
    using enum SignedPlans::Cause;
    plans_.audit(arrived->first, arrived->second, window_.is_overdrawn() ? kNarrow : kStanding);
  }
  weigh_top_ups(ack.top_ups);
  for (const wire::Trouble& trouble : ack.troubles) on_trouble(trouble);

  acknowledged_ = now;
  find_losses();
  probe_timer_.cancel();
  pump();
}

void Transmitter::weigh_top_ups(uint64_t promised) {
  const uint64_t promises = promised - std::min(std::exchange(top_ups_, promised), promised);
  if (promises > 0) session_.services.meter.on_promises(session_.peer, promises);
  if (!session_.services.options.replanning) return;
  if (promises > 0) session_.top_up_cost.on_promises(session_.totals.generations, context_.now());
  TopUpGuard& guard = session_.topped_up;
  guard.on_promises(promises, context_.now());
  const double dollars = session_.services.meter.take_top_up_dollars(session_.peer);
  guard.on_top_ups(dollars, context_.now());
  session_.top_up_cost.on_top_ups(dollars);
  session_.book->note_top_ups(session_.top_up_cost.share());
  if (const auto& arrived = stream_.newest_arrived(); arrived && promises > 0 && guard.wants_an_audit())
    plans_.trace_promises(arrived->first, arrived->second);
}

void Transmitter::find_losses() {
  const Instant now = context_.now();
  // If all is overdue the mesh may only be slow, so the first part alone goes again, to find out. Not while the parts
  // before it are arriving, as they do when a receiver works through a backlog.
  const Flight* probe = stream_.lost_bytes() > 0 ? nullptr : stream_.first_flight();
  lose_if([&](Flight& flight) {
    // A starved relay is closed too, so that is reason enough only for a cheap repair, on a plan that is whole.
    flight.is_severed =
        flight.sent < plan_lost_ && !session_.book->falls_short() && flight.sendings <= kMostHurriedSendings &&
        (is_small(flight) || lacking(flight, flight.bytes.size() / 2) > 0) && plans_.is_severed(flight.plan);
    if (flight.is_severed && now >= due(flight)) return true;
    // A receiver that holds a part says at once if the rest comes. Otherwise only its word shows that nothing has.
    if ((now < flight.expected && !flight.is_undecodable) || (is_partial(flight) ? now : acknowledged_) < due(flight))
      return false;
    if (is_shown_lost(flight)) return true;
    if (&flight != probe || sign_of(flight) >= Recovery::Sign::kExplained) return &flight == probe;
    if (now < arrived_ + kLateAfter) return false;
    recovery_.on_timeout();
    return true;
  });
}

bool Transmitter::is_shown_lost(const Flight& flight) const {
  if (flight.is_undecodable || flight.is_passed_over) return true;
  // The surplus covers a broken link, so in a congested mesh the other routes are more likely late.
  return flight.sent < plan_lost_ && plans_.is_broken(flight.plan) && (stream_.is_overtaken(flight) || !is_congested());
}

void Transmitter::on_trouble(const wire::Trouble& trouble) {
  const auto is_it = [&](const auto& each) {
    return each.plan == trouble.plan && each.generation == trouble.generation;
  };
  using enum SignedPlans::Cause;
  const bool is_loss = trouble.undecodable || std::ranges::any_of(partials_, is_it);
  session_.lease.on_trouble(plans_.sent_at(trouble.plan, trouble.generation) - kUntoldTrouble);
  // While the mesh queues, most generations are late on some route, and tracing them would add to the queues.
  if (trouble.undecodable || !session_.services.health.is_swamped_to(session_.peer))
    plans_.audit(trouble.plan, trouble.generation, is_loss ? kLoss : kLateness, trouble.sound_inputs);
  session_.full_surplus.renew(context_.now());
  // A new nonce outlives a sealing that failed, and sets the mixers' clocks afresh.
  plans_.renew(trouble.plan, trouble.undecodable ? kRenewAfterLoss : kRenewAfterTrouble);
  if (trouble.undecodable) stream_.on_undecodable(trouble.plan, trouble.generation);
}

void Transmitter::lose_if(const std::function<bool(Flight&)>& is_lost) {
  stream_.lose_if([&](Flight& flight) {
    if (!is_lost(flight)) return false;
    plans_.audit(flight.plan, flight.generation);
    // The plan may be spoilt, with the one report of it lost and the generation too old to trace.
    plans_.renew(flight.plan, kRenewAfterLoss);
    session_.full_surplus.renew(context_.now());
    return true;
  });
}

bool Transmitter::is_partial(const Flight& flight) const {
  return flight.is_undecodable || std::ranges::any_of(partials_, [&](const wire::Partial& held) {
           return held.plan == flight.plan && held.generation == flight.generation;
         });
}

Recovery::Sign Transmitter::sign_of(const Flight& flight) const {
  using enum Recovery::Sign;
  if (stream_.is_overtaken(flight)) return kOvertaken;
  if (flight.sent < plan_lost_ && plans_.has_failed(flight.plan)) return kExplained;
  return is_partial(flight) ? kPartial : kNone;
}

Instant Transmitter::due(const Flight& flight) const {
  // Even a sure loss waits a moment for its audit, or the resend would meet the same relays.
  if (flight.is_undecodable && flight.sendings <= kMostHurriedSendings)
    return flight.sent < plan_lost_ ? flight.sent : flight.expected;
  // It may have left before the failures. What is small costs too little to wait for the receiver's word on that.
  if (flight.is_severed) {
    return (is_small(flight) ? flight.usual : flight.expected) + kLateAfter / 2 +
           2 * std::max(recovery_.lateness(flight.sent), lag());
  }
  // On slow links that others share, its own bytes are a queue that no trace sees.
  const Duration queue =
      std::min<Duration>(4 * rate_.time_for(std::min(stream_.flight_bytes(), kLeastAllowanceBytes)), 1s);
  const Instant due = recovery_.due(flight, sign_of(flight), std::max(lag(), queue));
  // Another bank is behind, and has made the stragglers.
  if (2 * lag() < session_.services.health.lag()) return due;
  return std::max(due, flight.expected + session_.services.stragglers.grace(flight.sent));
}

uint64_t Transmitter::load_bytes() const {
  return stream_.flight_bytes() + stream_.flights().size() * kGenerationLoadBytes;
}

void Transmitter::update() {
  const Instant now = context_.now();
  const Flight* first = stream_.first_flight();
  const bool is_overdue = first != nullptr && probe_at(*first) <= now;
  unsent_.hold(stream_.unsent_bytes());
  unconsumed_.hold(stream_.window_bytes());
  // A peer that has stopped answering must not keep the other sessions out.
  seat_.set_load(first != nullptr && due(*first) <= now ? 0 : load_bytes());
  window_.set_undecoded(stream_.flight_bytes());
  if (window_.has_a_loan() && !has_traffic()) marker_timer_.set_by(std::max(marker_gap_.until(), now + kOverdraftTime));

  // Only an acknowledgement can show a loss, so one is asked for as soon as it would. With nothing in flight the
  // session waits on the receiver's disk, which may take long.
  const Duration gap = std::max(recovery_.round_trip(), session_.routes.round_trip()) + 2 * kLateAfter;
  const bool lingers = stream_.unsent_bytes() > 0 && held_by_ == Hold::kNone;
  if (first != nullptr && !is_overdue && !session_.stands_by()) {
    probe_timer_.set(probe_at(*first));
  } else if (stream_.window_bytes() > 0 || (awaits_status_ && held_by_ != Hold::kGateway && !lingers)) {
    probe_timer_.set_within(doubled(std::min<Duration>(gap, 1s), first != nullptr ? 0 : fruitless_polls_, 2s));
    if (is_overdue && due(*first) > now) probe_timer_.set_by(due(*first));
  } else {
    probe_timer_.cancel();
  }
}

Instant Transmitter::probe_at(const Flight& flight) const {
  return std::min(due(flight), flight.expected + kProbeAfter + 2 * lag());
}

void Transmitter::on_probe_timeout() {
  const Flight* first = stream_.first_flight();
  // Round trips of small messages say little of how long a generation takes to cross.
  if (session_.stands_by() && first != nullptr && first->expected + kProbeAfter > context_.now())
    return probe_timer_.set(first->expected + kProbeAfter);
  ++fruitless_polls_;
  session_.routes.distrust_one();
  if (session_.stands_by()) {
    // One route has no surplus, so its silence is enough.
    lose_if([](const Flight&) { return true; });
    wake();
  } else if (first != nullptr) {
    plans_.audit(first->plan, first->generation, SignedPlans::Cause::kLoss);
    find_losses();
    wake();
    if (stream_.lost_bytes() > 0) return;
  }
  // Whatever holds up a generation may hold up all z+1 acknowledgements too.
  caller_.poll(first != nullptr && session_.services.options.replanning && !is_congested());
}

}  // namespace relaymesh::protocol
