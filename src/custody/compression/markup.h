#pragma once

#include <optional>

#include "custody/compression/lexer.h"

struct ZSTD_CDict_s;

// Frames in which zstd sees only markup, and each value takes a size that follows from its length and class.
// docs/banks/compression.md gives the layout.

namespace relaymesh::custody::markup {

/// The markup of a batch of at most this size may join its stream's dictionary.
inline constexpr size_t kMostLessonBytes = 16 * 1024;
inline constexpr size_t kMostDictionaryBytes = 32 * 1024;

/// Packs the XML of one stream, whose frames must all be sent, and in order. One thread may use it at a time.
class Packer {
 public:
  /// Nothing if the frame would be no shorter than the chunk.
  std::optional<Buffer> pack(std::span<const Buffer> chunk, bool is_first);
  /// For a chunk that the receiver has already, since it may leave a comment or CDATA open.
  void pass(std::span<const Buffer> chunk, bool is_first) { split(chunk, is_first, carry_); }

 private:
  Carry carry_;
  Buffer dictionary_;
  std::shared_ptr<ZSTD_CDict_s> digested_;
};

/// Nothing unless the frame gives exactly `size` bytes, which is at most `store::kChunkBytes`. It never makes more.
/// If the frame is a lesson, `dictionary` is replaced with a longer one. Thread-safe.
std::optional<Buffer> unpack(std::span<const Buffer> frame, size_t size, Buffer& dictionary);

/// By its first byte, which is even in a frame of zstd's own.
inline bool is_frame(std::span<const Buffer> frame) { return frame.front().view().front() % 2 == 1; }

}  // namespace relaymesh::custody::markup
