#include "link/core/recent_heads.h"

#include <algorithm>
#include <bit>

#include "base/codec.h"

namespace relaymesh::io {
namespace {

constexpr size_t kSlots = 128;
/// A longer frame would gain under a thousandth, which is not worth copying it.
constexpr size_t kLongestRememberedBytes = 16 << 10;
/// A mask has a bit for each of so many bytes, and one to say that another mask follows.
constexpr size_t kMaskedBytes = 7;
constexpr uint8_t kAnotherMask = 1 << kMaskedBytes;

/// Which bytes are the same, as far as it pays to say so. There is at least one mask.
Bytes masks_of(ByteView bytes, ByteView earlier) {
  Bytes masks(bytes.size() / kMaskedBytes + 1);
  for (size_t at = 0; at < bytes.size(); ++at) {
    if (bytes[at] == earlier[at]) masks[at / kMaskedBytes] |= 1U << (at % kMaskedBytes);
  }
  size_t worth_sending = 1;
  int gain = 0;
  for (size_t at = 1; at < masks.size(); ++at) {
    gain += std::popcount(masks[at]) - 1;
    if (gain <= 0) continue;
    worth_sending = at + 1;
    gain = 0;
  }
  masks.resize(worth_sending);
  for (size_t at = 0; at + 1 < masks.size(); ++at) masks[at] |= kAnotherMask;
  return masks;
}

bool is_left_out(ByteView masks, size_t at) {
  return at / kMaskedBytes < masks.size() && (masks[at / kMaskedBytes] >> (at % kMaskedBytes) & 1) != 0;
}

}  // namespace

RecentHeads::Head RecentHeads::head_of(ByteView first, ByteView rest) {
  Head head{};
  const size_t taken = std::min(first.size(), head.size());
  std::copy_n(first.begin(), taken, head.begin());
  std::copy_n(rest.begin(), std::min(rest.size(), head.size() - taken), head.begin() + taken);
  return head;
}

void RecentHeads::remember(const Head& head) {
  heads_.resize(std::max(heads_.size(), next_slot_ + 1));
  keys_.resize(heads_.size());
  heads_[next_slot_] = head;
  std::copy_n(head.begin(), sizeof(Key), keys_[next_slot_].begin());
  next_slot_ = (next_slot_ + 1) % kSlots;
}

uint8_t RecentHeads::slot_most_like(const Head& head) const {
  size_t best = 0;
  uint8_t most_same = 0;
  // The newest first, since its counters are the nearest.
  for (size_t age = 1; age <= keys_.size() && most_same < sizeof(Key); ++age) {
    const size_t slot = (next_slot_ + kSlots - age) % kSlots;
    uint8_t same = 0;
    for (size_t at = 0; at < sizeof(Key); ++at) same += keys_[slot][at] == head[at] ? 1 : 0;
    if (same <= most_same) continue;
    best = slot;
    most_same = same;
  }
  return static_cast<uint8_t>(best);
}

void RecentHeads::abridge(wire::Frame& frame, bool saves) {
  if (frame.size() > kLongestRememberedBytes) return void(frame.head.insert(frame.head.begin(), kMostAddedBytes, 0));
  const Head head = head_of(frame.head, frame.body.view());
  const uint8_t slot = slot_most_like(head);
  const size_t covered = saves ? std::min(frame.head.size(), head.size()) : 0;
  const Bytes masks = masks_of(ByteView(head).first(covered), head_in(slot));
  Writer out;
  out.fixed(slot).raw(masks);
  for (size_t at = 0; at < covered; ++at) {
    if (!is_left_out(masks, at)) out.fixed(head[at]);
  }
  frame.head = out.raw(ByteView(frame.head).subspan(covered)).take();
  remember(head);
}

Buffer RecentHeads::restore(const Buffer& abridged) {
  const ByteView bytes = abridged.view();
  size_t kept_from = 1;
  size_t left_out = 0;
  size_t covered = 0;
  for (bool has_mask = true; has_mask; ++kept_from) {
    if (kept_from >= bytes.size() || kept_from > sizeof(Head) / kMaskedBytes) return {};
    has_mask = (bytes[kept_from] & kAnotherMask) != 0;
    const auto mask = static_cast<uint8_t>(bytes[kept_from] & ~kAnotherMask);
    left_out += std::popcount(mask);
    if (mask != 0) covered = (kept_from - 1) * kMaskedBytes + std::bit_width(mask);
  }
  Buffer frame = abridged.slice(kept_from, bytes.size() - kept_from);
  const size_t size = frame.size() + left_out;
  if (size < covered || size > wire::kMaxFrameBytes) return {};
  if (left_out > 0) {
    const ByteView masks = bytes.subspan(1, kept_from - 1);
    const Head earlier = head_in(bytes.front());
    frame = Buffer::allocate(size);
    const MutableBytes out = frame.writable();
    for (size_t at = 0; at < covered; ++at) out[at] = is_left_out(masks, at) ? earlier[at] : bytes[kept_from++];
    std::ranges::copy(bytes.subspan(kept_from), out.subspan(covered).begin());
  }
  if (size <= kLongestRememberedBytes) remember(head_of(frame.view()));
  return frame;
}

}  // namespace relaymesh::io
