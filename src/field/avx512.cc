#if defined(__x86_64__)

#include <immintrin.h>

#define RM_TARGET __attribute__((target("avx512f,avx512bw")))
#include "field/nibble_tiles.h"

namespace relaymesh::field {
namespace {

struct Avx512 {
  static constexpr size_t kTileRows = 8;
  static constexpr bool kHasRegistersForFewWeights = true;
  static constexpr const Kernels& kNarrower = kAvx2Kernels;

  RM_TARGET_INLINE static __m512i load(const uint8_t* from) { return _mm512_loadu_si512(from); }
  RM_TARGET_INLINE static void store(uint8_t* to, __m512i value) { _mm512_storeu_si512(to, value); }
  RM_TARGET_INLINE static __m512i repeat(const uint8_t* table) {
    return _mm512_maskz_broadcast_i32x4(0xffff, *reinterpret_cast<const __m128i*>(table));
  }
  RM_TARGET_INLINE static __m512i shift_down_a_nibble(__m512i bytes) { return _mm512_srli_epi16(bytes, 4); }
  RM_TARGET_INLINE static __m512i look_up(__m512i table, __m512i places) { return _mm512_shuffle_epi8(table, places); }
  RM_TARGET_INLINE static __m512i add(__m512i a, __m512i b, __m512i c) {
    return _mm512_ternarylogic_epi64(a, b, c, kThreeWayXor);
  }
};

uint8_t dot(const uint8_t* a, const uint8_t* b, size_t bytes) { return kAvx2Kernels.dot(a, b, bytes); }

}  // namespace

const Kernels kAvx512Kernels{"avx512", NibbleTiles<Avx512>::combine, NibbleTiles<Avx512>::eliminate, dot};

}  // namespace relaymesh::field

#endif
