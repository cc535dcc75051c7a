#include "link/core/receive_window.h"

namespace relaymesh::io {
namespace {

constexpr size_t kMostHoles = 16 * 1024;
constexpr Duration kLongUnanswered = 3s;
/// A piece that waits takes at least this much of the window, so tiny ones cannot take more memory than full ones.
constexpr size_t kLeastPieceBytes = 512;
/// Frames that wait narrow the window only past this, since tiny ones take more memory than their sender can know.
constexpr size_t kSpareFrameBytes = 8 << 20;
/// Datagrams that come in order behind a hole share allocations of this size.
constexpr size_t kSlabBytes = 64 * 1024;
constexpr Duration kMostReordering = 200ms;
constexpr Duration kReorderingMemory = 10s;
constexpr Duration kSecondAskAfter = 2ms;
/// A path that has carried so much since its last hole is unlikely to lose the request, and is asked only once.
constexpr uint64_t kCleanRunBytes = 300'000;
/// An end that sends little may keep the round trip of a bad spell for long. The sender ignores what comes too soon.
constexpr Duration kLongestAskGap = 400ms;

}  // namespace

uint64_t ReceiveWindow::limit() const {
  const uint64_t excess = std::max(cutter_.waiting_bytes(), kSpareFrameBytes) - kSpareFrameBytes;
  return std::max(newest_, cut_ + window_bytes_ - std::min(excess, window_bytes_));
}

bool ReceiveWindow::wants(Range range) const {
  if (range.end <= whole() || range.end > limit()) return false;
  if (range.begin <= cut_ && whole() == cut_) return true;
  if (holes_.size() >= kMostHoles || early_.size() >= window_bytes_ / kLeastPieceBytes) return false;
  if (range.end > newest_) return true;
  return std::prev(holes_.lower_bound(range.end))->second.end > range.begin;
}

MutableBytes ReceiveWindow::room_for(Range range) {
  if (range.begin != newest_) return {};
  const auto wanted = [&](MutableBytes room) { return room.first(std::min<uint64_t>(room.size(), limit() - newest_)); };
  if (may_cut(newest_)) return range.size() <= cutter_.missing_bytes() ? wanted(cutter_.room()) : MutableBytes();
  if (range.size() > kSlabBytes / 4) return {};
  if (slab_.size() - slab_used_ < range.size()) {
    slab_ = Buffer::allocate(kSlabBytes);
    slab_used_ = 0;
  }
  return wanted(slab_.writable().subspan(slab_used_));
}

void ReceiveWindow::add_in_place(Range range) {
  newest_ = range.end;
  if (may_cut(range.begin)) {
    cut_ = range.end;
    return cutter_.add_in_place(range.size());
  }
  size_t joined = 0;
  if (!early_.empty() && slab_used_ > 0) {
    const auto& [begin, last] = *early_.rbegin();
    if (begin + last.size() == range.begin && last.data() + last.size() == slab_.data() + slab_used_)
      joined = last.size();
  }
  early_.insert_or_assign(early_.end(), range.begin - joined, slab_.slice(slab_used_ - joined, joined + range.size()));
  slab_used_ += range.size();
}

void ReceiveWindow::expect(uint64_t end, Instant now) {
  if (end <= newest_ || end > limit() || holes_.size() >= kMostHoles) return;
  if (now - reordered_at_ > kReorderingMemory) reordering_ = {};
  ask_at_ = std::min(ask_at(), now + reordering_);
  const bool is_rare = newest_ - std::exchange(last_hole_, newest_) > kCleanRunBytes;
  holes_.emplace_hint(holes_.end(), newest_, Hole{end, now, now + reordering_, is_rare ? 1U : 0U});
  newest_ = end;
}

void ReceiveWindow::add(Range range, const Buffer& bytes, bool is_repair, Instant now) {
  if (bytes.empty()) return add_in_place(range);
  expect(range.begin, now);
  if (range.begin < newest_) fill_holes(range, bytes, is_repair, now);
  if (range.end > newest_) keep({std::exchange(newest_, range.end), range.end}, range, bytes);
}

void ReceiveWindow::fill_holes(Range range, const Buffer& bytes, bool is_repair, Instant now) {
  auto next = holes_.upper_bound(range.begin);
  if (next != holes_.begin() && std::prev(next)->second.end > range.begin) --next;
  while (next != holes_.end() && next->first < range.end) {
    const uint64_t begin = next->first;
    const Hole hole = next->second;
    const Range part{std::max(begin, range.begin), std::min(hole.end, range.end)};
    if (begin < part.begin) {
      (next++)->second.end = part.begin;
    } else {
      next = holes_.erase(next);
    }
    if (part.end < hole.end) holes_.emplace_hint(next, part.end, hole);
    if (!is_repair) note_late(now - hole.since, now);
    keep(part, range, bytes);
  }
}

void ReceiveWindow::note_late(Duration by, Instant now) {
  const Duration wait = by * 5 / 4 + 500us;
  if (2 * wait > reordering_) reordered_at_ = now;
  reordering_ = std::clamp(wait, reordering_, kMostReordering);
}

void ReceiveWindow::keep(Range part, Range range, const Buffer& bytes) {
  // A slice would keep the whole datagram in memory.
  Buffer piece = part == range ? bytes : Buffer::copy_of(bytes.view().subspan(part.begin - range.begin, part.size()));
  if (!may_cut(part.begin)) {
    early_.emplace_hint(early_.end(), part.begin, std::move(piece));
    return;
  }
  cutter_.add(piece, FrameCutter::Sharing::kAllowed);
  cut_ = part.end;
  cut_early();
}

bool ReceiveWindow::may_cut(uint64_t begin) const {
  return begin == cut_ && cutter_.waiting_bytes() < window_bytes_ + kSpareFrameBytes;
}

void ReceiveWindow::cut_early() {
  for (; !early_.empty() && may_cut(early_.begin()->first); early_.erase(early_.begin())) {
    cutter_.add(early_.begin()->second, FrameCutter::Sharing::kNever);
    cut_ += early_.begin()->second.size();
  }
  if (!early_.empty()) return;
  slab_ = {};
  slab_used_ = 0;
}

Buffer ReceiveWindow::take_frame() {
  Buffer frame = cutter_.take();
  cut_early();
  return frame;
}

std::vector<Range> ReceiveWindow::ask(Instant now, const RoundTrip& round_trip, Duration grace) {
  std::vector<Range> asked;
  if (ask_at() > now - grace) return asked;
  ask_at_ = Instant::max();
  size_t most = kMostHolesInAnAck;
  for (auto& [begin, hole] : holes_) {
    // A request that goes unanswered for long may be too large for the path.
    if (hole.due <= now && now - hole.since > kLongUnanswered) most = kMostHolesInASmallAck;
    if (hole.due <= now - grace && asked.size() < most) {
      asked.push_back({begin, hole.end});
      // Twice at once, in case one request is lost. Then often, once the repair is overdue.
      const Duration often = std::max({kSecondAskAfter, round_trip.smoothed() / 8, (now - hole.since) / 16});
      ++hole.asked;
      const Duration gap = hole.asked == 1 ? kSecondAskAfter : hole.asked == 2 ? round_trip.timeout() : often;
      hole.due = now + std::min(gap, kLongestAskGap);
    }
    ask_at_ = std::min(ask_at_, hole.due);
  }
  return asked;
}

}  // namespace relaymesh::io
