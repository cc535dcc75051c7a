#pragma once

#include <algorithm>
#include <memory>

#include "base/bytes.h"
#include "base/check.h"

namespace relaymesh {

/// A slice of shared bytes. Copies are cheap and may cross threads. Whoever allocates it fills it, and
/// nobody writes to it once it is shared.
class Buffer {
 public:
  Buffer() = default;

  /// The bytes are not initialised.
  static Buffer allocate(size_t size);

  static Buffer copy_of(ByteView bytes) {
    Buffer buffer = allocate(bytes.size());
    std::copy(bytes.begin(), bytes.end(), buffer.data_);
    return buffer;
  }

  [[nodiscard]] const uint8_t* data() const { return data_; }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] ByteView view() const { return {data_, size_}; }
  [[nodiscard]] MutableBytes writable() { return {data_, size_}; }

  [[nodiscard]] Buffer slice(size_t offset, size_t size) const {
    RM_CHECK(offset <= size_ && size <= size_ - offset);
    return {owner_, data_ + offset, size};
  }
  [[nodiscard]] Buffer slice(size_t offset) const { return slice(offset, size_ - offset); }

 private:
  Buffer(std::shared_ptr<uint8_t[]> owner, uint8_t* data, size_t size)
      : owner_(std::move(owner)), data_(data), size_(size) {}

  std::shared_ptr<uint8_t[]> owner_;
  uint8_t* data_ = nullptr;
  size_t size_ = 0;
};

inline size_t size_of(std::span<const Buffer> pieces) {
  size_t size = 0;
  for (const Buffer& piece : pieces) size += piece.size();
  return size;
}

/// The pieces end to end. A lone piece is not copied.
inline Buffer flatten(std::span<const Buffer> pieces) {
  if (pieces.size() == 1) return pieces.front();
  Buffer whole = Buffer::allocate(size_of(pieces));
  auto out = whole.writable().begin();
  for (const Buffer& piece : pieces) out = std::copy_n(piece.data(), piece.size(), out);
  return whole;
}

}  // namespace relaymesh
