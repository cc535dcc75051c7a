#pragma once

#include <deque>
#include <optional>

#include "base/buffer.h"

namespace relaymesh::io {

/// Cuts a stream into its frames: a length, then that many bytes. It is of no use once it is `malformed()`.
class FrameCutter {
 public:
  /// Whether a frame may keep the bytes that it came in alive. If so, they are most of their allocation.
  enum class Sharing : uint8_t { kAllowed, kNever };

  explicit FrameCutter(size_t most_frame_bytes) : most_frame_bytes_(most_frame_bytes) {}

  /// Where the rest of the frame that has begun belongs.
  [[nodiscard]] MutableBytes room() { return frame_.writable().subspan(filled_); }
  /// So much of that room has been filled.
  void add_in_place(size_t size);
  void add(const Buffer& bytes, Sharing sharing);
  /// The oldest whole frame. Empty if there is none.
  Buffer take();

  /// The memory that the whole frames take.
  [[nodiscard]] size_t waiting_bytes() const { return waiting_bytes_; }
  /// What the frame that has begun still lacks.
  [[nodiscard]] size_t missing_bytes() const { return frame_.size() - filled_; }
  [[nodiscard]] bool malformed() const { return malformed_; }

 private:
  /// Returns the length once it is whole.
  std::optional<size_t> add_length_byte(uint8_t byte);
  void finish(Buffer frame);

  size_t most_frame_bytes_;
  size_t length_ = 0;
  int length_bits_ = 0;
  Buffer frame_;
  size_t filled_ = 0;
  bool malformed_ = false;
  std::deque<Buffer> waiting_;
  size_t waiting_bytes_ = 0;
};

}  // namespace relaymesh::io
