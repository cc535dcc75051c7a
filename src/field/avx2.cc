#if defined(__x86_64__)

#include <immintrin.h>

#define RM_TARGET __attribute__((target("avx2")))
#include "field/nibble_tiles.h"

namespace relaymesh::field {
namespace {

struct Avx2 {
  static constexpr size_t kTileRows = 4;
  static constexpr bool kHasRegistersForFewWeights = false;
  static constexpr const Kernels& kNarrower = kPortableKernels;

  RM_TARGET_INLINE static __m256i load(const uint8_t* from) {
    return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from));
  }
  RM_TARGET_INLINE static void store(uint8_t* to, __m256i value) {
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(to), value);
  }
  RM_TARGET_INLINE static __m256i repeat(const uint8_t* table) {
    return _mm256_broadcastsi128_si256(*reinterpret_cast<const __m128i*>(table));
  }
  RM_TARGET_INLINE static __m256i shift_down_a_nibble(__m256i bytes) { return _mm256_srli_epi16(bytes, 4); }
  RM_TARGET_INLINE static __m256i look_up(__m256i table, __m256i places) { return _mm256_shuffle_epi8(table, places); }
  RM_TARGET_INLINE static __m256i add(__m256i a, __m256i b, __m256i c) { return a ^ b ^ c; }
};

/// Sums the bytes of `a` that each bit of `b` selects, and then takes those sums by Horner's rule, from the top.
RM_TARGET uint8_t dot(const uint8_t* a, const uint8_t* b, size_t bytes) {
  const __m256i zero = _mm256_setzero_si256();
  __m256i selected[8] = {};
  for (size_t at = 0; at < bytes; at += sizeof zero) {
    const __m256i values = Avx2::load(a + at);
    __m256i bits = Avx2::load(b + at);
    RM_UNROLL for (__m256i& sum : selected) {
      sum ^= _mm256_blendv_epi8(zero, values, bits);
      bits = _mm256_add_epi8(bits, bits);
    }
  }
  __m256i sum = zero;
  RM_UNROLL for (const __m256i& next : selected) {
    sum = _mm256_add_epi8(sum, sum) ^ _mm256_blendv_epi8(zero, _mm256_set1_epi8(kReduction), sum) ^ next;
  }
  return sum_bytes(static_cast<uint64_t>(sum[0] ^ sum[1] ^ sum[2] ^ sum[3]));
}

}  // namespace

const Kernels kAvx2Kernels{"avx2", NibbleTiles<Avx2>::combine, NibbleTiles<Avx2>::eliminate, dot,
                           weigh_blocks_in_planes};

}  // namespace relaymesh::field

#endif
