#pragma once

#include "field/kernels.h"

#define RM_UNROLL _Pragma("GCC unroll 16")

namespace relaymesh::field {

extern const Kernels kPortableKernels;
#if defined(__x86_64__)
extern const Kernels kAvx2Kernels;
extern const Kernels kAvx512Kernels;
extern const Kernels kGfniKernels;

void weigh_blocks_in_planes(std::span<const BlockKey* const> keys, std::span<const std::span<const uint8_t>> blocks,
                            uint8_t* sums);

/// As a truth table for AVX-512.
inline constexpr int kThreeWayXor = 0x96;
#endif

/// A node's symbols have mostly left its cache by the time they are combined, and the processor does not foresee
/// dozens of rows that are each read a little at a time.
[[gnu::always_inline]] inline void fetch_ahead_of(const uint8_t* byte) {
  constexpr size_t kAheadBytes = 256;
  __builtin_prefetch(byte + kAheadBytes);
}

/// The sum of a word's eight bytes.
constexpr uint8_t sum_bytes(uint64_t word) {
  word ^= word >> 32;
  word ^= word >> 16;
  return static_cast<uint8_t>(word ^ (word >> 8));
}

}  // namespace relaymesh::field
