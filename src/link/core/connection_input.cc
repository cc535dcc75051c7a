// What a connection does with the datagrams that it receives.

#include "link/core/connection.h"
#include "link/core/timing.h"

namespace relaymesh::io {
namespace {

/// Each byte that is delivered earns this much acknowledgement.
constexpr double kControlShare = 0.02;
/// For each byte of a hole. So a link with nothing else left sends half as many repairs again in each round trip.
constexpr double kReserveForAByte = 1.5;
/// The rest is for the first try.
constexpr double kMostReservedShare = 0.75;
/// A ping is kept this long, to time its answer.
constexpr Duration kPingMemory = 2s;

}  // namespace

bool Connection::receive(ByteView datagram, Instant arrived) {
  Arrival alone{datagram, datagram.size(), arrived};
  return receive_from(alone);
}

bool Connection::receive_from(Arrival& train) {
  const ByteView datagram = train.take_first();
  const std::optional<PacketHead> head = read_packet_head(datagram, in_.whole(), next_control_);
  if (!head || ending_) return false;
  if (head->kind == kPiggybackPacket) return receive_piggyback(*head, datagram, train.time);
  return head->is_data() ? receive_data(*head, datagram, train) : receive_control(*head, datagram, train.time);
}

Buffer Connection::take_frame() {
  Buffer frame = in_.take_frame();
  if (in_.malformed()) end("a frame is empty or too long", true);
  if (!frame.empty()) {
    frame = ending_ && ending_->malformed ? Buffer() : heads_in_.restore(frame);
    if (frame.empty()) end("a frame is wrongly abridged", true);
    thrift_.on_frame_taken();
  }
  // The sender may be waiting for this room.
  if (in_.backlog_bytes() + terms_.buffer_bytes / 8 < reported_backlog_bytes_) ack_at_ = {};
  return frame;
}

bool Connection::recognises(ByteView datagram) {
  const std::optional<PacketHead> head = read_packet_head(datagram, in_.whole(), next_control_);
  return head && opener_.open(*head, datagram, Buffer::allocate(datagram.size() - kPacketOverheadBytes).writable());
}

bool Connection::open(PacketHead head, ByteView datagram, MutableBytes out) {
  const bool is_true = opener_.open(head, datagram, out);
  if (!is_true) ++account_.false_datagrams;
  return is_true;
}

bool Connection::receive_data(PacketHead head, ByteView datagram, Arrival& followers) {
  const Instant arrived = followers.time;
  const size_t payload = datagram.size() - kPacketOverheadBytes;
  Range range{head.number, head.number + payload};
  // A replay is not worth opening, and gets no answer.
  if (!in_.wants(range)) return false;
  const MutableBytes room = in_.room_for(range);
  Buffer bytes = room.empty() ? Buffer::allocate(range.size()) : Buffer();
  if (!open(head, datagram, room.empty() ? bytes.writable() : room.first(payload))) return false;
  const size_t more =
      room.empty() ? 0 : opener_.open_followers(head, followers.bytes, datagram.size(), room.subspan(payload));
  followers.bytes = followers.bytes.subspan(more * datagram.size());
  range.end += more * payload;

  received_bytes_ += (1 + more) * (datagram.size() + terms_.ip_udp_bytes);
  return take_data(head.kind, range, bytes, arrived);
}

Duration Connection::ack_tick(Instant now) const { return now < acks_brisk_until_ ? kBriskTick : kLazyTick; }

bool Connection::take_data(uint8_t flags, Range range, const Buffer& bytes, Instant arrived) {
  data_arrived_ = arrived;
  liveness_.on_heard(arrived);
  const bool is_repair = (flags & kRepairFlag) != 0;
  const bool is_newest = range.end > in_.newest();
  if (is_newest) newest_arrived_ = is_repair ? std::nullopt : std::optional(arrived);
  const uint64_t whole_before = in_.whole();
  in_.add(range, bytes, is_repair, arrived);
  account_.controls.earn(kControlShare * static_cast<double>(in_.whole() - whole_before));
  if (in_.malformed()) end("a frame is empty or too long", true);

  const Duration tick = ack_tick(arrived);
  ack_at_ = std::min(ack_at_, (flags & kPromptFlag) != 0 ? next_tick(arrived, kPromptTick, terms_.phase)
                                                         : next_tick(arrived, tick, terms_.phase) + tick);
  // The sender stops at half of the buffer.
  if (received_bytes_ - acknowledged_bytes_ > terms_.buffer_bytes / 8) ack_at_ = std::min(ack_at_, arrived);
  return is_newest;
}

bool Connection::receive_control(PacketHead head, ByteView datagram, Instant arrived) {
  // A later one has said all that matters.
  if (head.number < next_control_) return false;
  Buffer bytes = Buffer::allocate(datagram.size() - kPacketOverheadBytes);
  if (!open(head, datagram, bytes.writable()) || controls_heard_.level(arrived) < 1) return false;
  const uint32_t received_before =
      std::exchange(received_bytes_, received_bytes_ + datagram.size() + terms_.ip_udp_bytes);
  largest_received_ = std::max(largest_received_, datagram.size());
  liveness_.on_heard(arrived);
  return take_control(head.number, bytes.view(), received_before, arrived);
}

bool Connection::take_control(uint64_t number, ByteView text, uint32_t received_before, Instant arrived) {
  controls_heard_.spend(arrived, 1);
  next_control_ = number + 1;
  const std::optional<Control> control = Control::decode(text);
  if (!control || control->newest > out_.next()) {
    end(control ? "it acknowledges what was never sent" : "an acknowledgement is malformed", true);
    return false;
  }
  if (control->close) ending_ = Ending{.reason = "closed by the other side", .close = control->close};
  asked_to_move_ = asked_to_move_ || control->move;
  if (control->ping) {
    if (*control->ping > in_.newest()) newest_arrived_.reset();
    in_.expect(*control->ping, arrived);
    owed_answer_ = {number, arrived, received_before};
    ack_at_ = std::min(ack_at_, arrived);
  }
  on_acknowledgement(*control, arrived);
  return true;
}

void Connection::on_acknowledgement(const Control& control, Instant arrived) {
  const uint32_t news = control.received_bytes - static_cast<uint32_t>(peer_received_bytes_);
  peer_received_bytes_ += news;
  const uint64_t taken_before = taken();
  uint64_t asked_before = out_.asked_bytes();
  const std::optional<SendWindow::Train> train = out_.acknowledge(control.whole, control.newest);
  reserve_repairs(std::exchange(asked_before, out_.asked_bytes()), arrived);
  peer_backlog_bytes_ = std::min(control.backlog_bytes, out_.whole());
  if (taken() > taken_before) progressed_ = std::max(progressed_, arrived);
  const bool has_new_hole = out_.request(control.holes, arrived - round_trip_.timeout());
  reserve_repairs(asked_before, arrived);
  meter_.on_holes(out_.asked_bytes(), has_new_hole);
  if (control.answer) on_answer(*control.answer, arrived);
  if (train && control.timing) on_timing(control, *train, arrived);
  if (!control.holes.empty()) {
    expects_brisk_until_ = arrived + kBriskFor;
    clean_from_ = out_.next();
  }
  const size_t size_before = mtu_.datagram_bytes();
  const bool was_in_doubt = mtu_.in_doubt();
  mtu_.on_acknowledged(control.largest, round_trip_.timeout(), arrived);
  // It was their size that lost the datagrams, and not their rate.
  if (mtu_.datagram_bytes() < size_before) forget_path();
  follow_outage(control, arrived);
  // A link of small frames loses few bytes to an outage, and would blame their size.
  if (mtu_.in_doubt() && !was_in_doubt && !outage_.lasts()) begin_outage(arrived);
  if (news == 0) return;
  while (!pings_.empty() && (control.answer ? pings_.front().number <= control.answer->ping
                                            : arrived - pings_.front().time > kPingMemory)) {
    pings_.pop_front();
  }
  liveness_.on_answer(answer_overdue_at(arrived), arrived);
}

void Connection::begin_outage(Instant arrived) { outage_.begin({rate_, mtu_}, std::max(arrived, checked_)); }

void Connection::follow_outage(const Control& control, Instant arrived) {
  const bool probe_passed = control.largest >= kLeastDatagramBytes;
  if (!outage_.lasts() || (!probe_passed && out_.whole() < out_.next())) return;
  if (std::optional<Outage::Lessons> before = outage_.end(arrived)) {
    meter_.discard_count();
    rate_ = before->rate;
    rate_.resume(arrived);
    mtu_ = std::move(before->mtu);
  }
}

void Connection::reserve_repairs(uint64_t asked_before, Instant now) {
  const double change =
      kReserveForAByte * (static_cast<double>(out_.asked_bytes()) - static_cast<double>(asked_before));
  reserved_bytes_ += std::clamp(change, -reserved_bytes_, std::max(kMostReservedShare * spare_repair_bytes(now), 0.0));
}

std::optional<Instant> Connection::answer_overdue_at(Instant now) const {
  if (taken() == out_.next()) return mtu_.testing() ? std::optional(now) : std::nullopt;
  // With nothing unseen there are holes, whose repairs have only now left, or a backlog.
  return out_.unseen_since().value_or(now) + patience() + longest_ack_delay(now);
}

void Connection::on_answer(const Control::Answer& answer, Instant arrived) {
  const auto ping = std::ranges::find(pings_, answer.ping, &Ping::number);
  if (ping == pings_.end()) return;
  const uint32_t since = static_cast<uint32_t>(peer_received_bytes_) - answer.received_bytes;
  on_sample({.sent = ping->time,
             .loaded = ping->loaded,
             .round_trip = arrived - ping->time - answer.held,
             .held = answer.held,
             .sent_bytes = ping->ip_bytes,
             .received_bytes = peer_received_bytes_ - since},
            arrived);
}

void Connection::on_sample(const PathMeter::Sample& sample, Instant arrived) {
  round_trip_.add(sample.round_trip, arrived);
  const std::optional<Count> count = meter_.add(sample, datagram_bytes());
  if (outage_.has_begun(sample, meter_.delay() > kQueue, datagram_bytes())) begin_outage(arrived);
  if (count) {
    // A cut acts on what leaves from now on, however long the acknowledgement has waited to be read.
    rate_.on_count(*count, account_.repairs.share_left(arrived) >= kShortOfRepairs, std::max(arrived, checked_));
  }
}

void Connection::on_timing(const Control& control, const SendWindow::Train& train, Instant arrived) {
  const Control::Timing timing = control.timing.value_or(Control::Timing{});
  const Duration round_trip = arrived - train.sent - timing.held;
  const Duration clock = peer_clock_.value_or(Duration(timing.arrived_us));
  peer_clock_ = clock + Duration(static_cast<int32_t>(timing.arrived_us - static_cast<uint32_t>(clock.count())));
  const uint64_t rest = train.range.end - control.newest;
  const size_t payload = datagram_bytes() - kPacketOverheadBytes;
  const uint64_t headers = (rest + payload - 1) / payload * (kPacketOverheadBytes + terms_.ip_udp_bytes);
  on_sample({.sent = train.sent,
             .loaded = train.sent,
             .arrived = peer_clock_,
             .round_trip = round_trip,
             .held = timing.held,
             .sent_bytes = train.total_ip_bytes - std::min(rest + headers, train.total_ip_bytes),
             .received_bytes = peer_received_bytes_},
            arrived);
}

}  // namespace relaymesh::io
