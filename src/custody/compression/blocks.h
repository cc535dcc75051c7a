#pragma once

#include <bit>
#include <cstring>

#if defined(__SSE2__)
#include <emmintrin.h>
#endif

#include "base/bytes.h"

// Sixteen bytes at a time, which every 64-bit processor can do. All of these may touch `kSlackBytes` past an end.

namespace relaymesh::custody::markup {

static_assert(std::endian::native == std::endian::little);

using Block = uint8_t __attribute__((vector_size(16)));
inline constexpr size_t kSlackBytes = 128;

inline Block block_at(const uint8_t* bytes) {
  Block block;
  std::memcpy(&block, bytes, sizeof block);
  return block;
}

inline auto within(Block block, uint8_t least, uint8_t most) {
  return block - least <= static_cast<uint8_t>(most - least);
}

/// One bit for each byte of a comparison.
inline uint32_t bits_of(auto truths) {
#if defined(__SSE2__)
  return _mm_movemask_epi8(std::bit_cast<__m128i>(truths));
#else
  uint32_t bits = 0;
  for (size_t i = 0; i < sizeof(Block); ++i) bits |= (truths[i] & 1U) << i;
  return bits;
#endif
}

/// Calls `visit` with the place of each such byte, for as long as it returns true. Says whether it always did.
[[gnu::always_inline]] inline bool for_each_byte(const uint8_t* begin, const uint8_t* end, uint8_t byte, auto visit) {
  for (const uint8_t* at = begin; at < end; at += 64) {
    const auto bits_at = [&](size_t offset) { return uint64_t{bits_of(block_at(at + offset) == byte)} << offset; };
    uint64_t bits = bits_at(0) | bits_at(16) | bits_at(32) | bits_at(48);
    if (end - at < 64) bits &= (uint64_t{1} << (end - at)) - 1;
    for (; bits != 0; bits &= bits - 1) {
      if (!visit(at + std::countr_zero(bits))) return false;
    }
  }
  return true;
}

/// Most pieces take one step, so the branch is foreseen.
template <size_t kStepBytes>
inline void append(uint8_t*& to, const uint8_t* from, size_t bytes) {
  size_t done = 0;
  do {
    std::memcpy(to + done, from + done, kStepBytes);
    done += kStepBytes;
  } while (done < bytes);
  to += bytes;
}

}  // namespace relaymesh::custody::markup
