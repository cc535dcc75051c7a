#pragma once

#include <boost/container/static_vector.hpp>
#include <vector>

#include "crypto/aead.h"
#include "io/stream.h"
#include "wire/link.h"

// One direction of a link after its handshake. docs/links.md gives the layout.

namespace relaymesh::io {

class FrameWriter {
 public:
  explicit FrameWriter(const crypto::Key& key);

  void write(Stream& stream, wire::Frame frame);

 private:
  crypto::Aead aead_;
  uint64_t frames_ = 0;
};

/// Cuts a stream into frames, each in a buffer of its own size. It is of no use after an error.
class FrameReader {
 public:
  explicit FrameReader(const crypto::Key& key);

  /// Reads once, and adds the frames that are now whole. Returns whether more bytes may be waiting.
  Result<bool> read(Stream& stream, std::vector<Buffer>& frames);

  /// Whether the error was a fault in the bytes, and not the end of the stream.
  [[nodiscard]] bool malformed() const { return malformed_; }
  /// How much has come of a frame that is not yet whole.
  [[nodiscard]] size_t partial_bytes() const { return lengths_.size() + filled_; }

 private:
  static constexpr size_t kMaxLengthsBytes = 8;

  [[nodiscard]] ByteView lengths() const { return {lengths_.data(), lengths_.size()}; }
  Status cut(ByteView bytes, std::vector<Buffer>& frames);
  Status add_length_byte(uint8_t byte);
  Status open_head();

  crypto::Aead aead_;
  uint64_t frames_ = 0;
  boost::container::static_vector<uint8_t, kMaxLengthsBytes> lengths_;
  /// The sealed head, its tag and the body. Empty until the lengths are whole.
  Buffer record_;
  size_t head_bytes_ = 0;
  size_t filled_ = 0;
  bool head_open_ = false;
  bool last_was_large_ = false;
  bool malformed_ = false;
};

}  // namespace relaymesh::io
