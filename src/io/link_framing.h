#pragma once

#include <optional>
#include <vector>

#include "io/stream.h"
#include "wire/link.h"

namespace relaymesh::io {

void write_frame(Stream& stream, wire::Frame frame);

/// Cuts a stream into frames, each in a buffer of its own size.
class FrameReader {
 public:
  /// Reads once, and adds the frames that are now whole. Returns whether more bytes may be waiting.
  Result<bool> read(Stream& stream, std::vector<Buffer>& frames);

  /// Whether the last error was a fault in the bytes, and not the end of the stream.
  [[nodiscard]] bool malformed() const { return malformed_; }
  /// How much has come of a frame that is not yet whole.
  [[nodiscard]] size_t partial_bytes() const { return header_.size() + filled_; }

 private:
  Status cut(ByteView bytes, std::vector<Buffer>& frames);

  Bytes header_;
  std::optional<Buffer> frame_;
  size_t filled_ = 0;
  bool malformed_ = false;
};

}  // namespace relaymesh::io
