#include "protocol/receiving/reassembly.h"

namespace relaymesh::protocol {
namespace {

constexpr size_t kMaxWaitingPieces = 65536;

/// A small part is copied, or it would keep far more than the window in memory.
Buffer part_of(const Buffer& whole, size_t offset, size_t size) {
  return size < whole.size() / 2 ? Buffer::copy_of(whole.view().subspan(offset, size)) : whole.slice(offset, size);
}

}  // namespace

std::vector<Buffer> Reassembly::add(wire::Segment segment) {
  if (waiting_.size() >= kMaxWaitingPieces && segment.offset > received_) return {};
  const uint64_t end = segment.offset + segment.bytes.size();
  uint64_t at = std::max(segment.offset, received_);
  auto next = waiting_.upper_bound(at);
  if (next != waiting_.begin()) at = std::max(at, std::prev(next)->first + std::prev(next)->second.size());
  while (at < end) {
    const uint64_t gap_end = next == waiting_.end() ? end : std::min(end, next->first);
    if (at < gap_end) waiting_.emplace(at, part_of(segment.bytes, at - segment.offset, gap_end - at));
    distinct_bytes_ += gap_end - std::min(at, gap_end);
    if (next == waiting_.end()) break;
    at = next->first + next->second.size();
    ++next;
  }

  std::vector<Buffer> ready;
  while (!waiting_.empty() && waiting_.begin()->first == received_)
    release(std::move(waiting_.extract(waiting_.begin()).mapped()), ready);
  return ready;
}

void Reassembly::release(Buffer next, std::vector<Buffer>& ready) {
  while (!passed_.empty() && passed_.begin()->first < received_ + next.size() && !next.empty()) {
    const auto [begin, end] = *passed_.begin();
    const size_t size = std::min<uint64_t>(next.size(), (received_ < begin ? begin : end) - received_);
    received_ < begin ? ready.push_back(next.slice(0, size)) : void(passed_bytes_ -= size);
    received_ += size;
    next = next.slice(size);
    if (received_ == end) passed_.erase(passed_.begin());
  }
  received_ += next.size();
  if (!next.empty()) ready.push_back(std::move(next));
}

void Reassembly::pass_gap(const wire::Segment& segment, const std::function<bool(const Buffer&)>& take) {
  if (!segment.instant || std::max(waiting_.size(), passed_.size()) >= kMaxWaitingPieces) return;
  const auto& [offset, usual_end, instant_end] = *segment.instant;
  const uint64_t delivered = passed_.empty() ? received_ : passed_.rbegin()->second;
  if (offset < delivered || usual_end > received_ || instant_end > delivered) return;
  const Buffer frames = segment.bytes.slice(offset - segment.offset);
  // They count first, since the taker may consume them at once.
  passed_[offset] = offset + frames.size();
  passed_bytes_ += frames.size();
  if (take(frames)) return;
  passed_.erase(offset);
  passed_bytes_ -= frames.size();
}

std::vector<wire::Range> Reassembly::beyond() const {
  std::vector<wire::Range> ranges;
  for (const auto& [offset, bytes] : waiting_) {
    if (ranges.empty() || ranges.back().end != offset) {
      if (ranges.size() == wire::kMaxAckRanges) break;
      ranges.push_back({offset});
    }
    ranges.back().end = offset + bytes.size();
  }
  return ranges;
}

}  // namespace relaymesh::protocol
