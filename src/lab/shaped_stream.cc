#include "lab/shaped_stream.h"

namespace relaymesh::lab {
namespace {

/// Release times are rounded to this, so that one wake-up serves every link with something due.
using Tick = std::chrono::milliseconds;

/// The most by which a relay gets bytes early.
constexpr Duration kLead = 2ms;

constexpr size_t kSendBufferBytes = 128 * 1024;
/// Several ticks, or a fast link would run dry between wake-ups.
constexpr Duration kLeastBacklog = 4ms;
constexpr Duration kPollInterval = 20ms;

/// A bad link lets the handshake through, so that its attack reaches the data.
constexpr uint64_t kHandshakeBytes = 512;
/// A piece this small, followed this soon by another, is the head of that one's frame.
constexpr size_t kLargestHeadBytes = 16 * 1024;
constexpr Duration kSameFrame = 100us;

}  // namespace

ShapedStream::ShapedStream(Runtime& runtime, Path& path, std::unique_ptr<io::Stream> socket)
    : runtime_(runtime),
      path_(path),
      socket_(std::move(socket)),
      backlog_limit_(std::max(kLeastBacklog, from_ms(path.link_pacer.us_for(kSendBufferBytes) / 1e3))),
      lead_(path.neighbour_is_site ? 0s : kLead),
      release_timer_(runtime, [this] { release(); }),
      listen_timer_(runtime, [this] { socket_->set_reading(reading_); }) {
  socket_->set_listener(*this);
}

void ShapedStream::set_reading(bool on) {
  reading_ = on;
  socket_->set_reading(on);
}

void ShapedStream::on_readable() {
  // Not even the end of the stream gets through a cut.
  if (path_.reading_stalled || path_.self.cut || path_.neighbour.cut || path_.incoming.cut) {
    socket_->set_reading(false);
    listen_timer_.set_after(kPollInterval);
  } else if (listener_ != nullptr) {
    path_.node.caught_up_at = std::max(path_.node.caught_up_at, path_.incoming.arrival.load());
    take_up_offers();
    listener_->on_readable();
  }
}

Result<size_t> ShapedStream::read(std::span<const MutableBytes> pieces) { return socket_->read(pieces); }

std::optional<adversary::Misbehaviour> ShapedStream::tampering() const {
  if (const auto misbehaviour = path_.outgoing.misbehaviour()) return misbehaviour;
  return path_.self_is_site ? path_.self.misbehaviour() : std::nullopt;
}

void ShapedStream::write(Buffer bytes) {
  if (bytes.empty()) return;
  const size_t size = bytes.size();
  if (const auto misbehaviour = tampering(); misbehaviour && taken_bytes_ >= kHandshakeBytes) {
    BadLink::Outcome outcome = bad_link_.tamper(*misbehaviour, std::move(bytes), runtime_.random());
    // The sender pays for what a link swallows, and nobody for what it adds.
    path_.outgoing.written_bytes += size - outcome.passed.size();
    path_.outgoing.unplanned_bytes += outcome.injected.size();
    enqueue(std::move(outcome.passed), outcome.delay);
    enqueue(std::move(outcome.injected), outcome.delay);
  } else {
    enqueue(std::move(bytes), {});
  }
  taken_bytes_ += size;
}

void ShapedStream::enqueue(Buffer bytes, Duration extra_delay) {
  if (bytes.empty()) return;
  const Instant now = runtime_.now();
  const size_t size = bytes.size();
  const Instant start = std::max(now, path_.node.caught_up_at);
  last_departure_ = std::max(path_.link_pacer.take(start, size), path_.node.pacer.take(start, size));
  const Instant due = last_departure_ + path_.latency + extra_delay;
  // A frame is of no use until it is whole, so sending its head alone would only cost both ends a wake-up.
  const bool follows_head =
      !queue_.empty() && queue_.back().bytes.size() <= kLargestHeadBytes && now - last_write_ <= kSameFrame;
  if (follows_head) queue_.back().due = std::max(queue_.back().due, due);
  last_write_ = now;
  queue_.push_back({std::move(bytes), due});
  queued_bytes_ += size;
  if (queue_.size() <= 2) schedule();
}

bool ShapedStream::has_room(Instant now) const {
  return blocked_ ? queued_bytes_ < kSendBufferBytes
                  : last_departure_ - std::max(now, path_.node.caught_up_at) < backlog_limit_;
}

bool ShapedStream::writable() {
  if (has_room(runtime_.now())) return true;
  if (!std::exchange(owes_writable_, true)) schedule();
  return false;
}

void ShapedStream::schedule() {
  if (blocked_) return;
  Instant when = Instant::max();
  if (!queue_.empty()) {
    const Instant earliest = queue_.front().due - lead_;
    when = earliest;
    if (earliest > runtime_.now()) {
      when = std::max(std::chrono::ceil<Tick>(earliest), std::chrono::floor<Tick>(queue_.front().due));
      offer_from(earliest);
    }
  }
  if (owes_writable_) when = std::min<Instant>(when, std::chrono::ceil<Tick>(last_departure_ - backlog_limit_ / 2));
  if (when != Instant::max()) release_timer_.set(when);
}

void ShapedStream::offer_from(std::optional<Instant> earliest) {
  if (offered_from_) path_.node.on_offer.erase({*offered_from_, this});
  offered_from_ = earliest;
  if (earliest) path_.node.on_offer.emplace(*earliest, this);
}

void ShapedStream::take_up_offers() {
  const auto& offers = path_.node.on_offer;
  const Instant now = runtime_.now();
  while (!offers.empty() && offers.begin()->first <= now) {
    ShapedStream& stream = *offers.begin()->second;
    stream.offer_from({});
    stream.release_timer_.set(now);
  }
}

void ShapedStream::release() {
  offer_from({});
  take_up_offers();
  const Instant now = runtime_.now();
  blocked_ = false;
  if (!queue_.empty() && queue_.front().due <= now + lead_) pass_due_pieces(now);
  const bool notify = owes_writable_ && has_room(now);
  if (notify) owes_writable_ = false;
  schedule();
  if (notify && listener_ != nullptr) listener_->on_writable();
}

void ShapedStream::pass_due_pieces(Instant now) {
  if (path_.self.cut || path_.neighbour.cut || path_.outgoing.cut) {
    retransmit_after_ = std::clamp(retransmit_after_ * 2, kFirstRetransmit, kLongestRetransmit);
    hold(now + retransmit_after_);
    return;
  }
  retransmit_after_ = {};
  if (path_.writing_stalled || tampering() == adversary::Misbehaviour::kStall) {
    if (!std::exchange(frame_broken_, true)) {
      Buffer& next = queue_.front().bytes;
      pass(next.slice(0, next.size() / 2));
      next = next.slice(next.size() / 2);
    }
    hold(now + kPollInterval);
    return;
  }
  frame_broken_ = false;
  blocked_ = !socket_->writable();
  for (; !blocked_ && !queue_.empty() && queue_.front().due <= now + lead_; queue_.pop_front()) {
    path_.outgoing.arrival = queue_.front().due;
    pass(std::move(queue_.front().bytes));
  }
}

void ShapedStream::hold(Instant until) {
  blocked_ = true;
  release_timer_.set(until);
}

void ShapedStream::pass(Buffer bytes) {
  queued_bytes_ -= bytes.size();
  path_.outgoing.written_bytes += bytes.size();
  socket_->write(std::move(bytes));
}

Instant ShapedStream::abandon() {
  listener_ = nullptr;
  set_reading(false);
  return std::chrono::ceil<Tick>(runtime_.now() + path_.latency + kLeastBacklog);
}

}  // namespace relaymesh::lab
