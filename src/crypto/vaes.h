#pragma once

// The parts of AES and GHASH on 256-bit vectors. Nothing here branches on a key, or looks one up.

#if defined(__x86_64__)

#include <immintrin.h>

#include "crypto/gcm.h"
#include "crypto/x86.h"

#define RM_TARGET __attribute__((target("avx2,aes,pclmul,vaes,vpclmulqdq")))
#define RM_INLINE [[gnu::always_inline]] RM_TARGET inline

namespace relaymesh::crypto::vaes {

inline constexpr size_t kBlockBytes = 16;
inline constexpr size_t kPairBytes = 2 * kBlockBytes;
inline constexpr size_t kPairsInAStep = 8;
inline constexpr size_t kStepBytes = kPairsInAStep * kPairBytes;

RM_INLINE __m128i load_block(const uint8_t* from) { return _mm_loadu_si128(reinterpret_cast<const __m128i*>(from)); }
RM_INLINE __m256i load_pair(const uint8_t* from) { return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from)); }
RM_INLINE __m256i twice(__m128i block) { return _mm256_broadcastsi128_si256(block); }
RM_INLINE __m256i alone(__m128i block) { return _mm256_zextsi128_si256(block); }
RM_INLINE __m256i swap_halves(__m256i pair) { return _mm256_shuffle_epi32(pair, 0x4e); }
RM_INLINE __m256i reverse_bytes(__m256i pair) {
  return _mm256_shuffle_epi8(pair, twice(_mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)));
}

template <size_t kKeys, size_t kPairs>
RM_INLINE void encrypt(const std::array<Ctr::Block, kKeys>& keys, __m256i (&pairs)[kPairs]) {
#pragma GCC unroll 16
  for (size_t round = 0; round < kKeys; ++round) {
    const __m256i key = twice(load_block(keys[round].data()));
#pragma GCC unroll 16
    for (__m256i& pair : pairs) {
      pair = round == 0          ? pair ^ key
             : round + 1 < kKeys ? _mm256_aesenc_epi128(pair, key)
                                 : _mm256_aesenclast_epi128(pair, key);
    }
  }
}

template <size_t kKeys>
RM_INLINE __m128i encrypt_block(const std::array<Ctr::Block, kKeys>& keys, __m128i block) {
  block ^= load_block(keys.front().data());
#pragma GCC unroll 16
  for (size_t round = 1; round + 1 < kKeys; ++round) {
    block = _mm_aesenc_si128(block, load_block(keys[round].data()));
  }
  return _mm_aesenclast_si128(block, load_block(keys.back().data()));
}

/// A sum of products in POLYVAL's field, which is GHASH's with the bytes reversed: RFC 8452, appendix A.
class Products {
 public:
  RM_TARGET Products() : low_(_mm256_setzero_si256()), middle_(low_), high_(low_) {}

  /// Karatsuba's three multiplications. `b_sums` is `b ^ swap_halves(b)`.
  [[gnu::always_inline]] RM_TARGET void add(__m256i a, __m256i b, __m256i b_sums) {
    // On AMD's processors a multiplication is slower if it reads memory itself.
    asm("" : "+x"(b), "+x"(b_sums));
    low_ ^= _mm256_clmulepi64_epi128(a, b, 0x00);
    high_ ^= _mm256_clmulepi64_epi128(a, b, 0x11);
    middle_ ^= _mm256_clmulepi64_epi128(a ^ swap_halves(a), b_sums, 0x00);
    // Or the compiler sums them as a tree, and runs out of registers.
    asm("" : "+x"(low_), "+x"(middle_), "+x"(high_));
  }
  [[gnu::always_inline]] RM_TARGET void add(__m256i a, __m256i b) { add(a, b, b ^ swap_halves(b)); }

  [[nodiscard, gnu::always_inline]] RM_TARGET __m128i reduced() const {
    const __m256i both = high_ ^ fold(middle_ ^ low_ ^ high_ ^ fold(low_));
    return _mm256_castsi256_si128(both) ^ _mm256_extracti128_si256(both, 1);
  }

 private:
  /// Divides by x^64, modulo the field's polynomial.
  RM_TARGET static __m256i fold(__m256i value) {
    return swap_halves(value) ^ _mm256_clmulepi64_epi128(value, _mm256_set1_epi64x(0xc2LL << 56), 0x00);
  }

  __m256i low_;
  __m256i middle_;
  __m256i high_;
};

/// The powers of GHASH's key.
class HashKey {
 public:
  HashKey() = default;
  RM_TARGET explicit HashKey(__m128i key) {
    const __m256i h = reverse_bytes(alone(key));
    const __m256i carries = swap_halves(_mm256_cmpgt_epi64(_mm256_setzero_si256(), h));
    const __m256i h_times_x = _mm256_add_epi64(h, h) ^ (carries & _mm256_setr_epi64x(1, 1, 0, 0)) ^
                              _mm256_slli_si256(carries & _mm256_setr_epi64x(0xc2LL << 56, 0, 0, 0), 8);
    __m256i power = h_times_x;
    for (size_t at = kMostBytes; at > 0; at -= kBlockBytes) {
      _mm_storeu_si128(reinterpret_cast<__m128i*>(&powers_[at - kBlockBytes]), _mm256_castsi256_si128(power));
      _mm_storeu_si128(reinterpret_cast<__m128i*>(&sums_[at - kBlockBytes]),
                       _mm256_castsi256_si128(power ^ swap_halves(power)));
      Products next;
      next.add(power, h_times_x);
      power = alone(next.reduced());
    }
  }

  /// Adds two blocks, whose bytes are reversed. The first begins `bytes_left` before the end of what `sum` takes.
  RM_INLINE void add_to(Products& sum, __m256i pair, size_t bytes_left) const {
    sum.add(pair, load_pair(&powers_[kMostBytes - bytes_left]), load_pair(&sums_[kMostBytes - bytes_left]));
  }

  /// Takes from one whole block up to a step, with one reduction. The first goes last, as only it waits for `hash`.
  [[nodiscard]] RM_INLINE __m128i absorb(__m128i hash, const uint8_t* in, size_t bytes) const {
    const size_t first_bytes = bytes % kPairBytes == 0 ? kPairBytes : kBlockBytes;
    Products sum;
#pragma GCC unroll 16
    for (size_t at = first_bytes; at + kPairBytes <= bytes; at += kPairBytes) {
      add_to(sum, reverse_bytes(load_pair(in + at)), bytes - at);
    }
    add_to(sum, reverse_bytes(first_bytes == kPairBytes ? load_pair(in) : alone(load_block(in))) ^ alone(hash), bytes);
    return sum.reduced();
  }

 private:
  /// Room for a step and the block of lengths, in whole pairs.
  static constexpr size_t kMostBytes = kStepBytes + kPairBytes;

  /// From the highest down, and then a block of zeros.
  alignas(kPairBytes) std::array<uint8_t, kMostBytes + kBlockBytes> powers_{};
  alignas(kPairBytes) std::array<uint8_t, kMostBytes + kBlockBytes> sums_{};
};

}  // namespace relaymesh::crypto::vaes

#endif
