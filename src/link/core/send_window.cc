#include "link/core/send_window.h"

namespace relaymesh::io {
namespace {

/// A receiver that lies could otherwise cut the window into single bytes, and have them walked for every request.
constexpr size_t kMostLosses = 32 * 1024;
constexpr int kMostStepsForARequest = 1024;
constexpr Duration kLongestBackOff = 200ms;

}  // namespace

void SendWindow::push(wire::Frame frame) {
  Piece& piece = pieces_.emplace_back();
  for (size_t left = frame.size(); left > 0; left >>= 7)
    piece.length.at(piece.length_bytes++) = static_cast<uint8_t>(left < 0x80 ? left : left | 0x80);
  piece.end = end_ += piece.length_bytes + frame.size();
  piece.head = std::move(frame.head);
  piece.body = std::move(frame.body);
}

void SendWindow::gather(Range range, std::vector<ByteView>& views) const {
  // Most frames leave as they come, and a search would wait for memory at each step.
  const bool is_in_last = pieces_.size() == 1 || pieces_.end()[-2].end <= range.begin;
  auto piece = is_in_last ? pieces_.end() - 1 : std::ranges::upper_bound(pieces_, range.begin, {}, &Piece::end);
  for (; range.size() > 0; ++piece) {
    uint64_t end = piece->end - piece->length_bytes - piece->head.size() - piece->body.size();
    for (const ByteView part : piece->parts()) {
      end += part.size();
      if (end <= range.begin || range.size() == 0) continue;
      const ByteView rest = part.last(end - range.begin);
      range.begin += views.emplace_back(rest.first(std::min(rest.size(), range.size()))).size();
    }
  }
}

std::optional<Instant> SendWindow::unseen_since() const {
  return unseen_.empty() ? std::nullopt : std::optional(unseen_.front().sent);
}

void SendWindow::note_sent(const Train& train) {
  next_ = train.range.end;
  unseen_.push_back(train);
}

std::optional<SendWindow::Train> SendWindow::acknowledge(uint64_t whole, uint64_t newest) {
  whole_ = std::max(whole_, whole);
  while (!pieces_.empty() && pieces_.front().end <= whole_) pieces_.pop_front();
  for (; !losses_.empty() && losses_.begin()->second.end <= whole_; losses_.erase(losses_.begin())) {
    asked_bytes_ -= losses_.begin()->second.end - losses_.begin()->first;
  }
  drop_stale_repairs();
  if (newest <= seen_) return std::nullopt;
  seen_ = newest;
  while (unseen_.front().range.end < newest) unseen_.pop_front();
  const Train train = unseen_.front();
  if (train.range.end == newest) unseen_.pop_front();
  return train;
}

SendWindow::Losses::iterator SendWindow::split(Losses::iterator loss, uint64_t at) {
  const auto second = losses_.emplace_hint(std::next(loss), at, loss->second);
  loss->second.end = at;
  return second;
}

bool SendWindow::request(std::span<const Range> holes, Instant overdue) {
  const uint64_t asked_before = asked_bytes_;
  int steps = 0;
  for (const Range& hole : holes) {
    uint64_t at = std::max(hole.begin, whole_);
    while (at < hole.end && ++steps <= kMostStepsForARequest) {
      // The first missing byte is always repaired, so the stream moves on.
      if (losses_.size() >= kMostLosses && at != whole_) return asked_bytes_ > asked_before;
      auto loss = losses_.upper_bound(at);
      if (loss != losses_.begin() && std::prev(loss)->second.end > at) {
        --loss;
      } else {
        loss = losses_.emplace_hint(loss, at, Loss{loss == losses_.end() ? hole.end : std::min(hole.end, loss->first)});
        asked_bytes_ += loss->second.end - at;
      }
      // Repairs that keep failing slow down, or a path that drops all data for a second would use up the allowance.
      const std::optional<Instant> repaired = loss->second.repaired;
      const bool is_due =
          !repaired || *repaired + std::min((*repaired - loss->second.first_repaired) / 2, kLongestBackOff) <= overdue;
      if (!loss->second.queued && is_due) {
        if (loss->first < at) loss = split(loss, at);
        if (loss->second.end > hole.end) split(loss, hole.end);
        loss->second.queued = true;
        queue_.push(loss->second.end);
      }
      at = loss->second.end;
    }
  }
  return asked_bytes_ > asked_before;
}

std::optional<SendWindow::Repair> SendWindow::next_repair() const {
  if (queue_.empty()) return std::nullopt;
  const auto& [begin, loss] = *std::prev(losses_.lower_bound(queue_.top()));
  return Repair{{std::max(begin, whole_), loss.end}, loss.repaired.has_value()};
}

void SendWindow::note_repaired(uint64_t end, Instant now) {
  const auto loss = std::prev(losses_.lower_bound(queue_.top()));
  if (end < loss->second.end) {
    split(loss, end);
  } else {
    queue_.pop();
    drop_stale_repairs();
  }
  loss->second.queued = false;
  if (!std::exchange(loss->second.repaired, now)) loss->second.first_repaired = now;
}

void SendWindow::drop_stale_repairs() {
  while (!queue_.empty() && queue_.top() <= whole_) queue_.pop();
}

}  // namespace relaymesh::io
