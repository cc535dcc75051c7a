#include "io/links/core/receive_window.h"

namespace relaymesh::io {
namespace {

constexpr size_t kMostHoles = 16 * 1024;
constexpr Duration kLongUnanswered = 3s;
/// A piece that waits takes at least this much of the window, so tiny ones cannot take more memory than full ones.
constexpr size_t kLeastPieceBytes = 512;
/// Past this, bytes wait in the pieces that they came in. Cut up, they could be millions of tiny frames.
constexpr size_t kMostCutBytes = 8 << 20;
constexpr Duration kMostReordering = 20ms;
constexpr Duration kSecondAskAfter = 2ms;
/// An end that sends little may keep the round trip of a bad spell for long. The sender ignores what comes too soon.
constexpr Duration kLongestAskGap = 400ms;

}  // namespace

bool ReceiveWindow::wants(Range range) const {
  if (range.end <= whole() || range.end > cut_ + window_bytes_) return false;
  if (range.begin <= cut_ && whole() == cut_) return true;
  if (holes_.size() >= kMostHoles || early_.size() >= window_bytes_ / kLeastPieceBytes) return false;
  if (range.end > newest_) return true;
  return std::prev(holes_.lower_bound(range.end))->second.end > range.begin;
}

MutableBytes ReceiveWindow::room_for(Range range) {
  return range.begin == newest_ && may_cut(newest_) ? cutter_.room_for(range.size()) : MutableBytes();
}

void ReceiveWindow::expect(uint64_t end, Instant now) {
  if (end <= newest_ || end > cut_ + window_bytes_ || holes_.size() >= kMostHoles) return;
  ask_at_ = std::min(ask_at(), now + reordering_);
  holes_.emplace_hint(holes_.end(), newest_, Hole{end, now, now + reordering_});
  newest_ = end;
}

void ReceiveWindow::add(Range range, const Buffer& bytes, bool is_repair, Instant now) {
  if (bytes.empty()) {
    cut_ = newest_ = range.end;
    return cutter_.add_in_place(range.size());
  }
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
    if (!is_repair) reordering_ = std::clamp((now - hole.since) * 5 / 4 + 500us, reordering_, kMostReordering);
    keep(part, range, bytes);
  }
}

void ReceiveWindow::keep(Range part, Range range, const Buffer& bytes) {
  // A slice would keep the whole datagram in memory.
  Buffer piece = part == range ? bytes : Buffer::copy_of(bytes.view().subspan(part.begin - range.begin, part.size()));
  if (!may_cut(part.begin)) {
    early_.emplace_hint(early_.end(), part.begin, std::move(piece));
    return;
  }
  cutter_.add(piece);
  cut_ = part.end;
  cut_early();
}

bool ReceiveWindow::may_cut(uint64_t begin) const { return begin == cut_ && cutter_.waiting_bytes() < kMostCutBytes; }

void ReceiveWindow::cut_early() {
  for (; !early_.empty() && may_cut(early_.begin()->first); early_.erase(early_.begin())) {
    cutter_.add(early_.begin()->second);
    cut_ += early_.begin()->second.size();
  }
}

Buffer ReceiveWindow::take_frame() {
  Buffer frame = cutter_.take();
  cut_early();
  return frame;
}

std::vector<Range> ReceiveWindow::ask(Instant now, const RoundTrip& round_trip) {
  std::vector<Range> asked;
  if (ask_at() > now) return asked;
  ask_at_ = Instant::max();
  size_t most = kMostHolesInAnAck;
  for (auto& [begin, hole] : holes_) {
    // A request that goes unanswered for long may be too large for the path.
    if (hole.due <= now && now - hole.since > kLongUnanswered) most = kMostHolesInASmallAck;
    if (hole.due <= now && asked.size() < most) {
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
