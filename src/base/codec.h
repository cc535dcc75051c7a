#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <concepts>
#include <limits>

#include "base/bytes.h"

namespace relaymesh {

/// Builds the binary form of every wire and stored format: little-endian integers and LEB128 varints.
class Writer {
 public:
  Writer() { bytes_.reserve(128); }

  template <std::unsigned_integral T>
  Writer& fixed(T value) {
    for (size_t i = 0; i < sizeof(T); ++i) bytes_.push_back(static_cast<uint8_t>(value >> (8 * i)));
    return *this;
  }
  Writer& varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) bytes_.push_back(static_cast<uint8_t>(value | 0x80));
    bytes_.push_back(static_cast<uint8_t>(value));
    return *this;
  }
  Writer& real(double value) { return fixed(std::bit_cast<uint64_t>(value)); }
  Writer& raw(ByteView bytes) {
    bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
    return *this;
  }
  /// The length, then the bytes.
  Writer& blob(ByteView bytes) { return varint(bytes.size()).raw(bytes); }
  Writer& text(std::string_view text) { return blob(as_bytes(text)); }

  [[nodiscard]] ByteView view() const { return bytes_; }
  [[nodiscard]] Bytes take() { return std::move(bytes_); }

 private:
  Bytes bytes_;
};

/// Reads what Writer wrote from untrusted bytes. After the first fault every read gives zero or nothing, so
/// a parser checks `ok()` or `finished()` once at its end.
class Reader {
 public:
  explicit Reader(ByteView bytes) : rest_(bytes) {}

  template <std::unsigned_integral T>
  T fixed() {
    T value = 0;
    size_t shift = 0;
    for (uint8_t byte : raw(sizeof(T))) value |= static_cast<T>(static_cast<T>(byte) << (8 * shift++));
    return value;
  }
  /// A value over `most` is a fault.
  uint64_t varint(uint64_t most = std::numeric_limits<uint64_t>::max()) {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = fixed<uint8_t>();
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return require(value <= most && (shift < 63 || byte < 2)) ? value : 0;
    }
    require(false);
    return 0;
  }
  /// The length of a list whose items take a byte or more each, so it is safe to allocate.
  size_t count(size_t most) { return varint(std::min(most, rest_.size())); }
  double real() { return std::bit_cast<double>(fixed<uint64_t>()); }
  ByteView raw(size_t size) {
    if (!require(size <= rest_.size())) return {};
    const ByteView bytes = rest_.first(size);
    rest_ = rest_.subspan(size);
    return bytes;
  }
  template <size_t N>
  std::array<uint8_t, N> array() {
    std::array<uint8_t, N> bytes{};
    std::ranges::copy(raw(N), bytes.begin());
    return bytes;
  }
  ByteView blob(size_t most) { return raw(varint(most)); }
  std::string_view text(size_t most) { return as_text(blob(most)); }
  ByteView rest() { return raw(rest_.size()); }

  /// Records a fault unless the condition holds. Returns `ok()`.
  bool require(bool condition) {
    if (!condition) {
      ok_ = false;
      rest_ = {};
    }
    return ok_;
  }

  [[nodiscard]] size_t remaining() const { return rest_.size(); }
  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] bool finished() const { return ok_ && rest_.empty(); }

 private:
  ByteView rest_;
  bool ok_ = true;
};

}  // namespace relaymesh
