// What a connection sends. connection_input.cc has what it does with what it receives.

#include "link/core/connection.h"

#include <cmath>

#include "link/core/timing.h"

namespace relaymesh::io {
namespace {

/// Of the rented rate, which leaves room for clocks that differ.
constexpr double kPaceShare = 0.98;
/// On a slow link one datagram is a long burst. What follows it waits here, since a queue on the path may not hold it.
constexpr Duration kLongestBurst = 50ms;
constexpr size_t kEthernetBytes = 1500;

/// What may wait below the core's fair queues.
constexpr Duration kUnsentTime = 4ms;
constexpr double kLeastUnsentBytes = 128 * 1024;
/// On a slow link that many would hide a queue from the core, and keep its control frames waiting for seconds.
constexpr Duration kLongestUnsentTime = 500ms;
constexpr size_t kMostBytesPastRoom = 2 * wire::kMaxFrameBytes;
/// About what a queued frame costs in memory.
constexpr size_t kFrameRecordBytes = 128;

/// Each new byte earns this much repair, which is enough for 15% loss.
constexpr double kRepairShare = 0.2;
constexpr double kTrickleBytesPerSecond = 8e3;
constexpr double kControlBurstBytes = 128 * 1024;
/// Requests for repairs leave this much, or a path that drops most data would make both ends look silent.
constexpr double kAnswerReserveBytes = 16 * 1024;
constexpr double kLeastFlightBytes = 16 * 1024;
/// With less than this share of its savings to spare, a link sends no new bytes into a silence.
constexpr double kWaryOfSilence = 0.8;
constexpr Duration kLongestStarvation = 2s;
constexpr Duration kLongestStall = 15s;

/// Well under the 30 s after which some firewalls forget a flow.
constexpr Duration kKeepalive = 4s;
constexpr Duration kFollowerKeepalive = 7s;
constexpr Duration kWatchfulKeepalive = 500ms;
constexpr Duration kMeasureEvery = 20s;
/// A full queue drops pings too. A silence that outlasts this is no overflow.
constexpr Duration kLongestOverflow = 30ms;
constexpr size_t kMostPings = 64;
/// The loss is that of about so many bytes.
constexpr double kLossMemoryBytes = 16e6;
/// With more loss, so many frames end in a lost datagram that prompt acknowledgements are worth their wake-ups.
constexpr double kLossWorthPromptness = 0.004;

double bytes_per_second(double mbps) { return std::max(mbps, 0.01) * 1e6 / 8; }

}  // namespace

uint64_t LinkTerms::window_for(double mbps, Duration round_trip) {
  return static_cast<uint64_t>(std::clamp(4 * bytes_per_second(mbps) * to_seconds(round_trip + 20ms), 8e6, 192e6));
}

// The repairs to start with cover one flight that is lost whole, as on a path that is cut or far narrower than rented.
LinkAccount::LinkAccount(const LinkTerms& terms)
    : repairs(kTrickleBytesPerSecond,
              static_cast<double>(LinkTerms::window_for(terms.mbps, terms.round_trip)) / 2 + 4e6),
      controls(kTrickleBytesPerSecond, kControlBurstBytes) {}

Connection::Connection(const LinkTerms& terms, const crypto::Key& sending, const crypto::Key& receiving,
                       LinkAccount& account, Instant now)
    : terms_(terms),
      account_(account),
      sealer_(sending),
      opener_(receiving),
      in_(terms.own_window_bytes, wire::kMaxFrameBytes + RecentHeads::kMostAddedBytes),
      round_trip_(terms.round_trip),
      rate_(kPaceShare * bytes_per_second(terms.mbps)),
      pacer_(rate_.rate(), terms.buffer_bytes),
      mtu_(terms.mtu, terms.ip_udp_bytes),
      liveness_(terms.is_watchful ? kWatchfulKeepalive
                : terms.leads     ? kKeepalive
                                  : kFollowerKeepalive,
                terms.phase, now),
      controls_heard_(kMostControlsPerSecond, kMostControlsPerSecond),
      ack_at_(now) {}

void Connection::set_mbps(double mbps, double incoming_mbps) {
  terms_.incoming_mbps = incoming_mbps;
  if (std::exchange(terms_.mbps, mbps) != mbps) forget_path();
}

void Connection::on_refused(Instant now) {
  // A NAT says so of a flow that it has forgotten, whose next datagram will come from a new port.
  terms_.peer_is_behind_nat ? doubt(now) : liveness_.on_refused(round_trip_.timeout(), now);
}

void Connection::forget_path() {
  meter_.discard_count();
  rate_ = RateControl(kPaceShare * bytes_per_second(terms_.mbps));
}

Duration Connection::longest_ack_delay(Instant now) const {
  if (is_troubled(now)) return 4 * kPromptTick;
  return 2 * (now < expects_brisk_until_ ? kBriskTick : kLazyTick);
}

Duration Connection::patience() const {
  // The round trip is that of small datagrams. A whole one takes longer to cross, and the answer may be behind another.
  const double seconds =
      kEthernetBytes / bytes_per_second(terms_.mbps) + kEthernetBytes / bytes_per_second(terms_.incoming_mbps);
  return round_trip_.patience() + from_seconds(seconds);
}

double Connection::burst_for(uint64_t waiting_bytes) const {
  return std::min(static_cast<double>(waiting_bytes), 2 * burst_bytes() / 3);
}

size_t Connection::datagram_bytes() const {
  // On a slow link, a huge one would take so long as to look like a queue.
  return std::min(mtu_.datagram_bytes(), static_cast<size_t>(burst_bytes()));
}

size_t Connection::room_bytes() const {
  if (ending_ || out_.frames() >= terms_.peer_window_bytes / kFrameRecordBytes) return 0;
  const double least = std::min(kLeastUnsentBytes, bytes_per_second(terms_.mbps) * to_seconds(kLongestUnsentTime));
  const auto most =
      static_cast<uint64_t>(std::ceil(std::max(least, rate_.rate() * to_seconds(kUnsentTime) + pacer_.late_bytes())));
  return most - std::min(most, out_.unsent_bytes());
}

bool Connection::is_sound(Instant now) const {
  return !ending_ && !asked_to_move_ && !silent(now) && !outage_.lasts() && !mtu_.in_doubt() && mtu_.segments();
}

void Connection::send(wire::Frame frame) {
  if (ending_) return;
  const double rented = bytes_per_second(terms_.mbps);
  const double most_unsent = kMostBytesPastRoom + rented * to_seconds(kUnsentTime) + pacer_.most_late_bytes(rented);
  if (static_cast<double>(out_.unsent_bytes()) > most_unsent ||
      out_.frames() > (terms_.peer_window_bytes + kMostBytesPastRoom) / kFrameRecordBytes) {
    return end("it stopped reading");
  }
  const bool saves = thrift_.may_save(out_.unsent_bytes());
  thrift_.on_frame_sent(frame.size());
  heads_out_.abridge(frame, saves);
  out_.push(std::move(frame));
}

double Connection::kept_from(const std::optional<SendWindow::Repair>& repair) const {
  // The earliest bytes find out when an outage has ended.
  if (repair && static_cast<double>(repair->range.begin - out_.whole()) < kLeastFlightBytes) return 0;
  // Time alone must be able to bring more than this.
  return std::min(reserved_bytes_, account_.repairs.most() - kLeastFlightBytes);
}

uint64_t Connection::flight_bytes() const {
  // What the path holds, and half of the socket's buffer. So a receiver that is paused loses little.
  const double path = 1.25 * rate_.rate() * to_seconds(round_trip_.without_queues());
  const uint64_t usual = static_cast<uint64_t>(path) + terms_.buffer_bytes / 2;
  // No more than it could repair several times over. Short bursts into a shared queue give no rate, but this finds
  // their size.
  const double left = spare_repair_bytes({}) / account_.repairs.most();
  if (left >= kShortOfRepairs) return usual;
  const double repairable = std::max(spare_repair_bytes({}) * std::max(left, 0.0), kLeastFlightBytes);
  // Savings that an earlier spell used up say nothing of the path now. This grows by half in each round trip, and so
  // overshoots by less than it has earned.
  const uint64_t proven = (out_.whole() - std::min(out_.whole(), clean_from_)) / 2;
  return std::min(usual, std::max(static_cast<uint64_t>(repairable), proven));
}

// A path that freezes drops the same share at any rate, unless the sender stops when the acknowledgements do.
bool Connection::waits_out_silence() const {
  if (spare_repair_bytes({}) >= kWaryOfSilence * account_.repairs.most() || out_.seen() < lazy_end_) return false;
  return checked_ > out_.unseen_since().value_or(checked_) + round_trip_.smoothed() + 2 * kPromptTick;
}

uint64_t Connection::sendable_bytes() const {
  if (waits_out_silence()) return 0;
  const uint64_t limit =
      std::min(out_.seen() - peer_backlog_bytes_ + flight_bytes(), taken() + terms_.peer_window_bytes);
  return std::min(out_.unsent_bytes(), limit - std::min(limit, out_.next()));
}

double Connection::loss() const {
  return recent_repair_bytes_ / std::max(recent_fresh_bytes_ + recent_repair_bytes_, 1.0);
}

bool Connection::is_troubled(Instant now) const {
  return rate_.share() < 1 || loss() > kLossWorthPromptness || account_.repairs.share_left(now) < kShortOfRepairs;
}

uint8_t Connection::prompt_flag(Instant now) const {
  return static_cast<double>(out_.unsent_bytes()) > pacer_.level(now) || is_troubled(now) ? kPromptFlag : 0;
}

Instant Connection::ask_at() const {
  const Instant due = in_.ask_at();
  return due == Instant::max() ? due : std::max(due + ask_grace_, account_.controls.holds_at(kAnswerReserveBytes));
}

Instant Connection::control_at() const {
  const Instant wanted = std::min({ack_at_, ask_at(), liveness_.ping_at()});
  return std::max({wanted, control_sent_ + kLeastControlGap, account_.controls.holds_at(0)});
}

Instant Connection::path_clears_at() const {
  return pacer_.holds_at(burst_bytes() - bytes_per_second(terms_.mbps) * to_seconds(kLongestBurst));
}

Instant Connection::outage_probe_at() const {
  return std::max({outage_.probe_at(), pacer_.holds_at(0), account_.repairs.holds_at(0)});
}

Instant Connection::wake_at() const {
  if (ending_) return Instant::max();
  Instant when = control_at();
  if (outage_.lasts()) return std::max(std::min(when, outage_probe_at()), path_clears_at());
  const auto paced = [&](uint64_t bytes) { return pacer_.holds_at(burst_for(bytes)); };
  const std::optional<SendWindow::Repair> repair = out_.next_repair();
  const uint64_t repair_bytes = repair ? repair->range.size() : 0;
  if (repair) when = std::min(when, std::max(paced(repair_bytes), account_.repairs.holds_at(kept_from(repair))));
  if (const uint64_t bytes = sendable_bytes(); bytes > 0) when = std::min(when, paced(std::max(bytes, repair_bytes)));
  return std::max(when, path_clears_at());
}

Instant Connection::needs_input_at() const {
  const double seconds = static_cast<double>(in_.awaited_bytes()) / bytes_per_second(terms_.incoming_mbps);
  if (seconds == 0) return {};
  // A sender with a backlog steers by acknowledgements, and a hole is found only by reading.
  return std::min(data_arrived_ + from_seconds(seconds), next_tick(data_arrived_, kPromptTick, terms_.phase));
}

Duration Connection::longest_unread() const {
  return from_seconds(static_cast<double>(terms_.buffer_bytes) / 8 / bytes_per_second(terms_.incoming_mbps));
}

std::optional<Datagrams> Connection::poll(Instant now, const Buffer& room) {
  check_progress(now);
  if (ending_) return std::nullopt;
  ask_grace_ = 2 * liveness_.unread_for(now);
  pacer_.update(now, {.rate = rate_.rate(), .has_backlog = sendable_bytes() > 0, .is_troubled = is_troubled(now)});
  if (now < path_clears_at()) return std::nullopt;
  const std::optional<SendWindow::Repair> repair = outage_.lasts() ? std::nullopt : out_.next_repair();
  const bool are_dear = account_.repairs.share_left(now) < kShortOfRepairs || now - progressed_ > kLongestStarvation;
  if (repair && are_dear && liveness_.silent_for(now) < 1s) rate_.on_dear_repairs(now);
  // An acknowledgement cannot say which sending of a repair came, so it takes pings to count their loss.
  const bool counts = repair && repair_bytes_since_ping_ >= Count::full_bytes(datagram_bytes()) &&
                      now >= control_sent_ + kLeastControlGap &&
                      (pings_.empty() || now >= pings_.back().time + kPromptTick);
  if (counts && account_.controls.level(now) > 0) return ping(now);
  if (control_at() <= now) {
    const bool measures = !round_trip_.measured() || now - round_trip_.measured_at() > kMeasureEvery;
    return liveness_.ping_at() <= now || (measures && pings_.empty()) ? ping(now) : make_control(now, {});
  }
  if (outage_.lasts()) {
    if (now < outage_probe_at()) return std::nullopt;
    outage_.on_probe(round_trip_.smoothed() + liveness_.silent_for(now), now);
    return make_probe({kLeastDatagramBytes}, now);
  }
  const bool may_repair = account_.repairs.level(now) > kept_from(repair);
  if (repair && account_.repairs.level(now) <= 0 && !starved_since_) starved_since_ = now;
  if (!repair || account_.repairs.level(now) > static_cast<double>(out_.asked_bytes())) starved_since_.reset();
  const bool has_data = (repair && may_repair) || sendable_bytes() > 0;
  // Larger probes would take the whole of a slow link's rate, and leave it no data by which to find a higher one.
  const auto most = std::max(kEthernetBytes, static_cast<size_t>(rate_.rate() * to_seconds(kLongestBurst)));
  if (const auto probe = may_repair ? mtu_.take_probe(has_data, most, now) : std::nullopt)
    return make_probe(*probe, now);
  if (!has_data) return std::nullopt;
  // One send takes long enough to earn a datagram or two, so a link that spent all it had would spin on tiny trains.
  const uint64_t wanted = repair && may_repair ? repair->range.size() : sendable_bytes();
  if (pacer_.level(now) < burst_for(std::min<uint64_t>(wanted, kMaxDatagramBytes))) return std::nullopt;
  return repair && may_repair ? make_repair(*repair, room, now) : make_fresh(room, now);
}

void Connection::check_progress(Instant now) {
  if (const auto verdict = liveness_.verdict(now)) end(std::string(*verdict));
  if (starved_since_ && now - *starved_since_ > kLongestStarvation + 4 * round_trip_.smoothed()) {
    end("it asks for more repairs than a link may send");
  }
  // Keepalives alone bring it here more often than this.
  const bool was_paused = now - std::exchange(checked_, now) > kLongestStall / 2;
  if (was_paused || taken() == out_.next() || liveness_.silent_for(now) > 1s) progressed_ = now;
  if (now - progressed_ > kLongestStall) end("it answers, and takes nothing");
}

void Connection::end(std::string reason, bool malformed) {
  if (!ending_) ending_ = Ending{std::move(reason), malformed};
}

Control Connection::with_acknowledgement(Control control) const {
  control.whole = in_.whole();
  control.newest = in_.newest();
  control.backlog_bytes = in_.backlog_bytes();
  control.received_bytes = received_bytes_;
  return control;
}

void Connection::seal_control(ByteView text, MutableBytes datagram) {
  sealer_.seal({kControlPacket, controls_sent_++}, {&text, 1}, datagram);
}

Bytes Connection::report(Instant now, Control control) {
  // Each size is reported twice, in case one report is lost.
  control.largest = std::max(std::exchange(largest_reported_, largest_received_), largest_received_);
  largest_received_ = 0;
  if (account_.controls.level(now) > kAnswerReserveBytes) control.holes = in_.ask(now, round_trip_, ask_grace_);
  if (!control.holes.empty()) acks_brisk_until_ = now + 2 * kBriskFor;
  if (const auto arrived = std::exchange(newest_arrived_, std::nullopt)) {
    control.timing = {static_cast<uint32_t>(arrived->time_since_epoch().count()), now - *arrived};
  }
  if (const auto ping = std::exchange(owed_answer_, std::nullopt))
    control.answer = {ping->number, now - ping->time, static_cast<uint32_t>(ping->ip_bytes)};
  reported_backlog_bytes_ = in_.backlog_bytes();
  acknowledged_bytes_ = received_bytes_;
  ack_at_ = Instant::max();
  control_sent_ = now;
  if (control.ping) {
    if (pings_.size() == kMostPings) pings_.pop_front();
    pings_.push_back({controls_sent_, now, sent_bytes_, loaded_});
    repair_bytes_since_ping_ = 0;
    liveness_.on_ping(patience(), now);
    if (liveness_.silent_for(now) > patience() + kLongestOverflow) meter_.discard_count();
  }
  return with_acknowledgement(std::move(control)).encode();
}

Datagrams Connection::make_control(Instant now, Control control) {
  const Bytes text = report(now, std::move(control));
  Datagrams made = Datagrams::one(Buffer::allocate(text.size() + kPacketOverheadBytes));
  seal_control(text, made.bytes.writable());
  account_.controls.spend(now, static_cast<double>(count_sent(made, now)));
  return made;
}

// It may well be lost, so it carries nothing that is said only once.
Datagrams Connection::make_probe(PathMtu::Probe probe, Instant now) {
  const Bytes text = with_acknowledgement({.ping = out_.next()}).encode(probe.bytes - kPacketOverheadBytes);
  const size_t each = text.size() + kPacketOverheadBytes;
  loaded_ = now;
  Datagrams made{Buffer::allocate(probe.count * each), each};
  for (size_t i = 0; i < probe.count; ++i) seal_control(text, made.bytes.writable().subspan(i * each, each));
  account_.repairs.spend(now, static_cast<double>(count_sent(made, now)));
  return made;
}

Datagrams Connection::make_repair(const SendWindow::Repair& repair, const Buffer& room, Instant now) {
  Range range = repair.range;
  // After a deep cut, it would be long before any repair had its second turn.
  if (repair.lost_before || policed())
    mtu_.on_lost_twice(std::min(datagram_bytes(), range.size() + kPacketOverheadBytes), now);
  // New bytes may be waiting for the window to pass the hole.
  const uint8_t prompt = out_.unsent_bytes() > 0 ? kPromptFlag : prompt_flag(now);
  Datagrams made = make_train(range, kRepairFlag | prompt, repair.lost_before || mtu_.in_doubt(), room, now);
  out_.note_repaired(range.end, now);
  repair_bytes_since_ping_ += made.bytes.size();
  const size_t ip_bytes = count_sent(made, now);
  account_.repairs.spend(now, static_cast<double>(ip_bytes));
  account_.repair_ip_bytes += ip_bytes;
  recent_repair_bytes_ += static_cast<double>(range.size());
  return made;
}

Datagrams Connection::make_fresh(const Buffer& room, Instant now) {
  Range range{out_.next(), out_.next() + sendable_bytes()};
  const uint8_t prompt = prompt_flag(now);
  const bool is_light = prompt == 0 && !mtu_.in_doubt() && thrift_.may_save(out_.unsent_bytes());
  Datagrams made = is_light && may_piggyback(now) ? make_piggyback(range, now)
                                                  : make_train(range, prompt, mtu_.in_doubt(), room, now);
  count_sent(made, now);
  out_.note_sent({range, now, sent_bytes_});
  if (prompt == 0) lazy_end_ = range.end;
  liveness_.expect(now + patience() + (prompt != 0 ? kPromptTick : longest_ack_delay(now)));

  // Both ends are awake for the data, so an acknowledgement that goes with it wakes neither.
  if (!is_light && ack_at_ != Instant::max() && now - control_sent_ >= kBriskTick) ack_at_ = std::min(ack_at_, now);

  const auto bytes = static_cast<double>(range.size());
  // Even if its savings are full, a flight that is lost whole needs what it has earned.
  account_.repairs.earn(kRepairShare * bytes, 1 + kRepairShare);
  const double kept = 1 - bytes / kLossMemoryBytes;
  recent_fresh_bytes_ = recent_fresh_bytes_ * kept + bytes;
  recent_repair_bytes_ *= kept;
  return made;
}

Datagrams Connection::make_train(Range& range, uint8_t kind, bool cautious, const Buffer& room, Instant now) {
  const size_t each = cautious ? mtu_.safe_bytes() : datagram_bytes();
  const size_t payload = each - kPacketOverheadBytes;
  const auto affordable =
      static_cast<size_t>(std::ceil(pacer_.level(now) / static_cast<double>(each + terms_.ip_udp_bytes)));
  const size_t most = !cautious && mtu_.segments() ? std::min(kMostSegments, kMaxDatagramBytes / each) : 1;
  const size_t count = std::min({(range.size() + payload - 1) / payload, affordable, most});
  range.end = std::min(range.end, range.begin + count * payload);

  const size_t size = range.size() + count * kPacketOverheadBytes;
  Buffer bytes = size <= room.size() ? room.slice(0, size) : Buffer::allocate(size);
  views_.clear();
  out_.gather(range, views_);
  sealer_.seal_train({kind, range.begin}, views_, each, bytes.writable());
  loaded_ = now;
  return {std::move(bytes), each};
}

size_t Connection::count_sent(const Datagrams& datagrams, Instant now) {
  const size_t bytes = datagrams.bytes.size() + datagrams.count() * terms_.ip_udp_bytes;
  // A pacer that has not had time to fill is what holds the link back.
  if (pacer_.level(now) < 0.75 * burst_bytes() || static_cast<double>(out_.unsent_bytes()) > burst_bytes()) {
    meter_.on_paced(bytes);
  }
  pacer_.spend(now, static_cast<double>(bytes));
  sent_bytes_ += bytes;
  thrift_.on_ip_bytes(bytes, out_.unsent_bytes() > bytes);
  account_.sent_ip_bytes += bytes;
  return bytes;
}

Connection::Holdup Connection::holdup(Instant now) const {
  const auto cause = [&]() -> std::string_view {
    if (outage_.lasts()) return "outage";
    if (waits_out_silence()) return "silence";
    if (sendable_bytes() > 0 || out_.unsent_bytes() == 0) return rate_.share() < 1 ? "rate" : "own_processor";
    if (out_.next() >= taken() + terms_.peer_window_bytes) return "holes";
    return peer_backlog_bytes_ > flight_bytes() / 2 ? "neighbour" : "window";
  };
  return {.cause = cause(),
          .flying_bytes = out_.next() - out_.seen(),
          .window_bytes = flight_bytes(),
          .missing_bytes = out_.asked_bytes(),
          .unread_bytes = peer_backlog_bytes_,
          .repairs_left = account_.repairs.share_left(now)};
}

wire::LinkMeasures Connection::measures(Instant now) const {
  wire::LinkMeasures measures{.mbps = rate_.rate() / kPaceShare * 8 / 1e6,
                              .silent_for = liveness_.silent_for(now),
                              .sent_ip_bytes = account_.sent_ip_bytes,
                              .repair_ip_bytes = account_.repair_ip_bytes,
                              .held_bytes = out_.next() + out_.unsent_bytes() - taken(),
                              .taken_bytes = taken(),
                              .arrived_bytes = in_.whole(),
                              .awaited_bytes = in_.newest() - in_.whole()};
  if (round_trip_.measured()) measures.round_trip = round_trip_.smoothed();
  if (recent_fresh_bytes_ > 0) measures.loss = loss();
  return measures;
}

}  // namespace relaymesh::io
