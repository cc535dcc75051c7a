#include "link/core/frame_cutter.h"

#include <utility>

namespace relaymesh::io {
namespace {

/// What even the shortest frame takes.
constexpr size_t kLeastFrameBytes = 128;

}  // namespace

void FrameCutter::add_in_place(size_t size) {
  filled_ += size;
  if (filled_ < frame_.size()) return;
  finish(std::exchange(frame_, {}));
  filled_ = 0;
}

void FrameCutter::add(const Buffer& bytes, Sharing sharing) {
  for (size_t at = 0; at < bytes.size() && !malformed_;) {
    if (!frame_.empty()) {
      const size_t size = std::min(bytes.size() - at, frame_.size() - filled_);
      std::copy_n(bytes.data() + at, size, frame_.writable().data() + filled_);
      add_in_place(size);
      at += size;
    } else if (const std::optional<size_t> length = add_length_byte(bytes.data()[at++])) {
      // A frame is shared and not copied only if it keeps little else alive.
      if (sharing == Sharing::kAllowed && *length <= bytes.size() - at && *length >= bytes.size() - bytes.size() / 4) {
        finish(bytes.slice(at, *length));
        at += *length;
      } else {
        frame_ = Buffer::allocate(*length);
      }
    }
  }
}

void FrameCutter::finish(Buffer frame) {
  waiting_bytes_ += std::max(frame.size(), kLeastFrameBytes);
  waiting_.push_back(std::move(frame));
}

Buffer FrameCutter::take() {
  if (waiting_.empty()) return {};
  Buffer frame = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= std::max(frame.size(), kLeastFrameBytes);
  return frame;
}

std::optional<size_t> FrameCutter::add_length_byte(uint8_t byte) {
  length_ |= static_cast<size_t>(byte & 0x7f) << length_bits_;
  length_bits_ += 7;
  const bool whole = byte < 0x80;
  malformed_ = whole ? length_ == 0 || length_ > most_frame_bytes_ : most_frame_bytes_ >> length_bits_ == 0;
  if (!whole || malformed_) return std::nullopt;
  length_bits_ = 0;
  return std::exchange(length_, 0);
}

}  // namespace relaymesh::io
