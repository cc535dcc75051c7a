#include "lab/links/shaper.h"

#include "link/core/packet.h"

namespace relaymesh::lab {
namespace {

/// What is held is released on these, so that one wake-up serves every link with something due.
using Tick = std::chrono::milliseconds;

/// A node may run this far ahead of its own capacity, so that only a node that is really full pays for a wake-up.
constexpr Duration kNodeBurst = 2ms;

/// The most by which a relay gets a datagram early.
constexpr Duration kLead = 2ms;

constexpr size_t kPacketHeaderBytes = io::kIpv4UdpBytes + io::kPacketOverheadBytes;
constexpr size_t kPacketPayloadBytes = kEthernetMtu - kPacketHeaderBytes;

size_t bytes_on_the_wire(const io::Datagrams& datagrams) {
  const size_t rest = datagrams.bytes.size() % datagrams.each;
  return datagrams.bytes.size() / datagrams.each * lab::bytes_on_the_wire(datagrams.each) +
         (rest == 0 ? 0 : lab::bytes_on_the_wire(rest));
}

}  // namespace

bool is_perfect(const RealLink& link) {
  return link.loss_percent == 0 && link.jitter_ms == 0 && link.reorder_percent == 0;
}

Duration lead_of(const Board& board, const network::Network& network, NodeId node) {
  return network.is_relay(node) && board.header().has_every_node ? kLead : 0s;
}

Instant tick_for(Instant due, Duration lead) { return std::chrono::ceil<Tick>(due - lead / 2); }

size_t bytes_on_the_wire(size_t datagram_bytes) {
  if (datagram_bytes + io::kIpv4UdpBytes <= kEthernetMtu) return datagram_bytes + io::kIpv4UdpBytes;
  const size_t payload = datagram_bytes - io::kPacketOverheadBytes;
  return payload + (payload + kPacketPayloadBytes - 1) / kPacketPayloadBytes * kPacketHeaderBytes;
}

Shaper::Shaper(Runtime& runtime, const Board& board, const network::Network& network, NodeId self,
               std::optional<NodeId> slot, Doorbell* doorbell)
    : runtime_(runtime),
      self_(board.node(slot.value_or(self))),
      doorbell_(doorbell),
      is_site_(!network.is_relay(self)),
      lead_(lead_of(board, network, self)),
      uplink_(std::make_shared<Uplink>(board.node(self).real_mbps)) {
  for (const NodeId neighbour : network.neighbours(self)) {
    const auto outgoing = network.link_between(self, neighbour);
    const auto incoming = network.link_between(neighbour, self);
    if (!outgoing || !incoming) continue;
    const LinkSlot& in = board.link(*incoming);
    paths_.obtain(neighbour, Path{neighbour, board.node(neighbour), board.link(*outgoing), in,
                                  Line(in.real, !network.is_relay(neighbour))});
  }
}

Shaper::Shaper(Runtime& thread, const Shaper& original)
    : runtime_(thread),
      self_(original.self_),
      doorbell_(nullptr),
      is_site_(true),
      lead_(0s),
      uplink_(original.uplink_) {
  for (const NodeId id : original.paths_.nodes()) {
    const Path& path = *original.paths_.find(id);
    paths_.obtain(id, Path{id, path.neighbour, path.outgoing, path.incoming, Line(path.incoming.real)});
  }
}

// A relay rings its neighbours' bells, and plays its attacks, from its loop.
std::unique_ptr<io::DatagramShaper> Shaper::for_thread(Runtime& thread) {
  return std::unique_ptr<Shaper>(is_site_ ? new Shaper(thread, *this) : nullptr);
}

std::optional<Instant> Shaper::Uplink::carry(Instant now, size_t ip_bytes, Random& random) {
  const std::lock_guard lock(mutex);
  return line.carry(now, ip_bytes, random);
}

std::optional<adversary::Misbehaviour> Shaper::tampering(const Path& path) const {
  if (path.writing_stalled) return adversary::Misbehaviour::kStall;
  if (const auto misbehaviour = path.outgoing.misbehaviour()) return misbehaviour;
  const auto own = self_.misbehaviour();
  return is_site_ && own && !adversary::is_of_a_bank(*own) ? own : std::nullopt;
}

void Shaper::send(NodeId neighbour, const io::Datagrams& datagrams, const Deliver& deliver) {
  Path* path = paths_.find(neighbour);
  if (path == nullptr || datagrams.bytes.empty()) return deliver(datagrams);
  // The sender pays for what a link swallows.
  path->outgoing.wire_bytes += bytes_on_the_wire(datagrams);
  if (self_.cut || path->neighbour.cut || path->outgoing.cut) return;
  path->outgoing.written_bytes += datagrams.bytes.size();
  if (lead_ > 0s) path->outgoing.departure = ahead_until_;
  const auto misbehaviour = tampering(*path);
  if (!misbehaviour) return leave(*path, datagrams, deliver);
  for (size_t i = 0; i < datagrams.count(); ++i) tamper(*path, *misbehaviour, datagrams.at(i), deliver);
}

void Shaper::tamper(Path& path, adversary::Misbehaviour misbehaviour, Buffer datagram, const Deliver& deliver) {
  const BadLink::Outcome outcome = path.bad_link.tamper(misbehaviour, std::move(datagram), runtime_.random());
  if (outcome.delay > 0s) {
    hold(runtime_.now() + outcome.delay,
         [this, &path, deliver, late = io::Datagrams::one(Buffer::copy_of(outcome.passed.view()))] {
           emit(path, late, deliver);
         });
  } else if (!outcome.passed.empty()) {
    leave(path, io::Datagrams::one(outcome.passed), deliver);
  }
  if (outcome.injected.bytes.empty()) return;
  for (auto* meter : {&path.outgoing.written_bytes, &path.outgoing.unplanned_bytes}) {
    *meter += outcome.injected.bytes.size();
  }
  for (auto* meter : {&path.outgoing.wire_bytes, &path.outgoing.unplanned_wire_bytes}) {
    *meter += bytes_on_the_wire(outcome.injected);
  }
  emit(path, outcome.injected, deliver);
}

void Shaper::leave(const Path& path, const io::Datagrams& datagrams, const Deliver& deliver) {
  const Instant now = runtime_.now();
  const size_t ip_bytes = datagrams.bytes.size() + datagrams.count() * io::kIpv4UdpBytes;
  const std::optional<Instant> gone = uplink_->carry(now, ip_bytes, runtime_.random());
  if (!gone) return;
  if (const Instant due = *gone - kNodeBurst; due > now || (!held_.empty() && held_.begin()->first <= due)) {
    const io::Datagrams copy{Buffer::copy_of(datagrams.bytes.view()), datagrams.each};
    return hold(due, [this, &path, deliver, copy] { emit(path, copy, deliver); });
  }
  emit(path, datagrams, deliver);
}

void Shaper::emit(const Path& path, const io::Datagrams& datagrams, const Deliver& deliver) {
  deliver(datagrams);
  if (doorbell_ != nullptr) doorbell_->ring(path.id, datagrams.bytes.size(), ahead_until_);
}

bool Shaper::calls_to_read(NodeId neighbour, size_t buffer_bytes, Read read) {
  return doorbell_ != nullptr && doorbell_->listen(neighbour, buffer_bytes, std::move(read));
}

void Shaper::receive(NodeId neighbour, const io::Arrival& arrival, const Accept& accept) {
  Path* path = paths_.find(neighbour);
  if (path == nullptr || arrival.bytes.empty()) return accept(arrival);
  self_.received_bytes += arrival.bytes.size();
  // Another host may not know that this node is cut off.
  if (self_.cut) return;
  release();
  const uint8_t kind = arrival.bytes.front() & io::kKindBits;
  if (io::PacketHead{kind}.is_data()) path->streams = kind == io::kPromptFlag;

  // The latest departure may be that of a later datagram, which makes this one late but never early.
  const Instant first = path->incoming.first_unread_departure;
  const Instant departure = arrival.time <= first ? first : path->incoming.departure.load();
  const Instant entered = std::clamp(departure, arrival.time, arrival.time + kLead);
  // Datagrams that arrive in one tick stay together, as a network card would keep them.
  io::Arrival together{.each = arrival.each};
  for (size_t at = 0; at < arrival.bytes.size(); at += arrival.each) {
    const ByteView datagram = arrival.bytes.subspan(at, std::min(arrival.each, arrival.bytes.size() - at));
    std::optional<Instant> due = path->line_in.carry(entered, datagram.size() + io::kIpv4UdpBytes, runtime_.random());
    if (path->reading_stalled && datagram.size() > kLargestChatterBytes) due.reset();
    if (!due || std::chrono::ceil<Tick>(*due) != std::chrono::ceil<Tick>(together.time)) {
      arrive(*path, std::exchange(together, {.each = arrival.each}), accept);
    }
    if (!due) continue;
    together.bytes = arrival.bytes.subspan(at - together.bytes.size(), together.bytes.size() + datagram.size());
    together.time = *due;
  }
  arrive(*path, together, accept);
}

void Shaper::arrive(Path& path, const io::Arrival& arrival, const Accept& accept) {
  if (arrival.bytes.empty()) return;
  const Instant now = runtime_.now();
  // On a link that loses nothing, an acknowledgement brings no repair forward, and is timed by its stamp.
  const bool is_idle_talk = arrival.bytes.size() <= kLargestChatterBytes && is_perfect(path.incoming.real) &&
                            (arrival.bytes.front() & io::kKindBits) == io::kControlPacket;
  const Instant due = is_idle_talk ? std::max(now, path.held_until) : arrival.time;
  if (is_idle_talk ? due == now && (held_.empty() || held_.begin()->first > now)
                   : due <= now + lead_ && (held_.empty() || held_.begin()->first > due)) {
    ahead_until_ = std::max(ahead_until_, due);
    return accept(arrival);
  }
  path.held_until = std::max(path.held_until, due);
  Task hand_over = [accept, copy = Buffer::copy_of(arrival.bytes), each = arrival.each, time = arrival.time] {
    accept({copy.view(), each, time});
  };
  hold(due, std::move(hand_over), &path);
}

Instant Shaper::rest(NodeId neighbour, Instant until) {
  Path* path = paths_.find(neighbour);
  if (path == nullptr) return until;
  if (std::exchange(path->rests_until, until) != until) set_timer();
  // Unless it can overtake, what is still in the socket is due after all that is held.
  const bool is_behind = path->streams && path->incoming.real.reorder_percent == 0;
  return tick_for(is_behind ? std::max(until, path->held_until) : until, lead_);
}

void Shaper::hold(Instant until, Task task, const Path* arrives_by) {
  timer_.set_by(tick_for(needed_at(*held_.emplace(until, Held{std::move(task), arrives_by})), lead_));
}

Instant Shaper::needed_at(const std::pair<const Instant, Held>& entry) {
  const auto& [due, held] = entry;
  return held.arrives_by == nullptr ? due : std::max(due, held.arrives_by->rests_until);
}

void Shaper::set_timer() {
  if (held_.empty()) return timer_.cancel();
  Instant first = Instant::max();
  for (auto entry = held_.begin(); entry != held_.end() && entry->first < first; ++entry) {
    first = std::min(first, needed_at(*entry));
  }
  timer_.set(tick_for(first, lead_));
}

void Shaper::on_timer() {
  release();
  set_timer();
}

void Shaper::release() {
  const Instant until = runtime_.now() + lead_;
  if (held_.empty() || held_.begin()->first > until) return;
  while (!held_.empty() && held_.begin()->first <= until) {
    ahead_until_ = std::max(ahead_until_, held_.begin()->first);
    held_.extract(held_.begin()).mapped().task();
  }
  set_timer();
}

size_t Shaper::mtu(NodeId neighbour) const {
  const Path* path = paths_.find(neighbour);
  return path == nullptr ? kLargestMtu : path->outgoing.real.mtu;
}

LinkSlot* Shaper::meters(NodeId neighbour) {
  Path* path = paths_.find(neighbour);
  return path == nullptr ? nullptr : &path->outgoing;
}

void Shaper::stall_reading(NodeId neighbour, bool stalled) {
  if (Path* path = paths_.find(neighbour)) path->reading_stalled = stalled;
}

void Shaper::stall_writing(NodeId neighbour, bool stalled) {
  if (Path* path = paths_.find(neighbour)) path->writing_stalled = stalled;
}

void Shaper::note_unplanned(NodeId neighbour, size_t bytes) {
  unplanned_ = true;
  LinkSlot* slot = meters(neighbour);
  if (slot == nullptr) return;
  slot->unplanned_bytes += bytes;
  // The least that it can take, so that no honest byte is put down as junk.
  slot->unplanned_wire_bytes += bytes * kEthernetMtu / kPacketPayloadBytes;
}

}  // namespace relaymesh::lab
