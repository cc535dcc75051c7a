#if defined(__x86_64__)

#include <immintrin.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "field/instruction_sets.h"
#include "field/scalar.h"

#define RM_GFNI __attribute__((target("avx512f,avx512bw,avx512vl,gfni")))
#define RM_GFNI_INLINE __attribute__((always_inline)) RM_GFNI

namespace relaymesh::field {
namespace {

constexpr size_t kVectorBytes = 64;
/// A tile's sums leave just enough registers for two inputs at a time.
constexpr size_t kTileRows = 12;
/// With this few inputs and outputs, every weight stays in a register.
constexpr size_t kFewRows = 4;
constexpr size_t kAnyInputs = 0;
/// How much of each input serves every output before the next part is read.
constexpr size_t kBandBytes = 4096;
constexpr uint32_t kFourTimes = 0x01010101;

/// Selects as many bytes of a vector at `from` as come before `end`.
constexpr __mmask64 mask_until(size_t from, size_t end) {
  return end - from >= kVectorBytes ? ~__mmask64{0} : (__mmask64{1} << (end - from)) - 1;
}

/// Or GCC repeats the load in every product that uses it.
RM_GFNI_INLINE inline __m512i in_register(__m512i value) {
  asm("" : "+v"(value));
  return value;
}

struct WholeVectors {
  RM_GFNI static __m512i load(const uint8_t* from) { return _mm512_loadu_si512(from); }
  RM_GFNI static void store(uint8_t* to, __m512i value) { _mm512_storeu_si512(to, value); }
};

struct PartOfAVector {
  RM_GFNI __m512i load(const uint8_t* from) const { return _mm512_maskz_loadu_epi8(mask, from); }
  RM_GFNI void store(uint8_t* to, __m512i value) const { _mm512_mask_storeu_epi8(to, mask, value); }

  __mmask64 mask;
};

/// Makes `kRows` outputs. It copies what it needs, or each store would oblige the compiler to read it all again.
template <size_t kRows, size_t kInputs>
class Combiner {
 public:
  RM_GFNI_INLINE Combiner(Weights weights, InputRows in, uint8_t* const* out) : in_(in), addends_(weights.addends) {
    RM_UNROLL for (size_t c = 0; c < kInputs; ++c) few_in_[c] = in[c];
    RM_UNROLL for (size_t r = 0; r < kRows; ++r) {
      out_[r] = out[r];
      RM_UNROLL for (size_t c = 0; c < kInputs; ++c) weights_[r][c] = weights.row(r)[c] * kFourTimes;
      if constexpr (kInputs == kAnyInputs) spread(weights.row(r), in.size(), weights_[r]);
    }
  }

  template <size_t kVectors, typename Access>
  RM_GFNI_INLINE void make_tile(size_t at, Access access) const {
    __m512i sums[kRows][kVectors];
    RM_UNROLL for (size_t r = 0; r < kRows; ++r) {
      RM_UNROLL for (size_t v = 0; v < kVectors; ++v) sums[r][v] = _mm512_setzero_si512();
    }
    if constexpr (kInputs == kAnyInputs) {
      if (in_.size() % 2 == 1) add<1>(sums, in_.data(), 0, at, access);
      for (size_t c = in_.size() % 2; c < in_.size(); c += 2) add<2>(sums, &in_[c], c, at, access);
    } else {
      if (kInputs % 2 == 1) add<1>(sums, few_in_.data(), 0, at, access);
      RM_UNROLL for (size_t c = kInputs % 2; c < kInputs; c += 2) add<2>(sums, &few_in_[c], c, at, access);
    }
    if (addends_ != nullptr) {
      RM_UNROLL for (size_t r = 0; r < kRows; ++r) {
        RM_UNROLL for (size_t v = 0; v < kVectors; ++v) sums[r][v] ^= read(addends_[r] + at + v * kVectorBytes, access);
      }
    }
    RM_UNROLL for (size_t r = 0; r < kRows; ++r) {
      RM_UNROLL for (size_t v = 0; v < kVectors; ++v) access.store(out_[r] + at + v * kVectorBytes, sums[r][v]);
    }
  }

 private:
  RM_GFNI_INLINE static void spread(const uint8_t* weights, size_t count, uint32_t* to) {
    const __m512i places = _mm512_set4_epi32(0x0c0c0c0c, 0x08080808, 0x04040404, 0);
    for (size_t c = 0; c < count; c += sizeof(__m128i)) {
      const __m128i some = _mm_maskz_loadu_epi8(static_cast<__mmask16>(mask_until(c, count)), weights + c);
      _mm512_storeu_si512(to + c, _mm512_shuffle_epi8(_mm512_maskz_cvtepu8_epi32(0xffff, some), places));
    }
  }

  template <typename Access>
  RM_GFNI_INLINE static __m512i read(const uint8_t* from, Access access) {
    if (kInputs == kAnyInputs) fetch_ahead_of(from);
    return access.load(from);
  }

  /// Adds the products of one input or two, whose weights begin at `column`.
  template <size_t kCount, size_t kVectors, typename Access>
  RM_GFNI_INLINE void add(__m512i (&sums)[kRows][kVectors], const uint8_t* const* in, size_t column, size_t at,
                          Access access) const {
    __m512i bytes[kCount][kVectors];
    RM_UNROLL for (size_t c = 0; c < kCount; ++c) {
      RM_UNROLL for (size_t v = 0; v < kVectors; ++v) {
        bytes[c][v] = in_register(read(in[c] + at + v * kVectorBytes, access));
      }
    }
    RM_UNROLL for (size_t r = 0; r < kRows; ++r) {
      const __m512i a = _mm512_set1_epi32(static_cast<int>(weights_[r][column]));
      const __m512i b = _mm512_set1_epi32(static_cast<int>(weights_[r][column + kCount - 1]));
      RM_UNROLL for (size_t v = 0; v < kVectors; ++v) {
        const __m512i first = _mm512_gf2p8mul_epi8(bytes[0][v], a);
        const __m512i last = _mm512_gf2p8mul_epi8(bytes[kCount - 1][v], b);
        sums[r][v] =
            kCount == 1 ? sums[r][v] ^ first : _mm512_ternarylogic_epi64(sums[r][v], first, last, kThreeWayXor);
      }
    }
  }

  InputRows in_;
  const uint8_t* const* addends_;
  std::array<const uint8_t*, kInputs> few_in_;
  std::array<uint8_t*, kRows> out_;
  /// Each four times over: a 32-bit broadcast from memory costs no shuffle, and an 8-bit one does.
  uint32_t weights_[kRows][kInputs == kAnyInputs ? kMaxInputRows : kInputs];
};

template <size_t kRows, size_t kInputs>
RM_GFNI void combine_band(Weights weights, InputRows in, uint8_t* const* out, size_t at, size_t end) {
  constexpr size_t kVectors = kRows <= kFewRows && kInputs == kAnyInputs ? 4 : 2;
  constexpr size_t kTileBytes = kVectors * kVectorBytes;
  const Combiner<kRows, kInputs> combiner(weights, in, out);
  for (; at + kTileBytes <= end; at += kTileBytes) combiner.template make_tile<kVectors>(at, WholeVectors{});
  for (; at < end; at += kVectorBytes) combiner.template make_tile<1>(at, PartOfAVector{mask_until(at, end)});
}

template <size_t kInputs, size_t... kIndex>
constexpr auto list_bands(std::index_sequence<kIndex...>) {
  return std::array{combine_band<kIndex + 1, kInputs>...};
}

/// One function for each number of outputs, from one up.
template <size_t kInputs, size_t kMostRows>
constexpr auto kBands = list_bands<kInputs>(std::make_index_sequence<kMostRows>());

void combine(Weights weights, InputRows in, OutputRows out, size_t bytes) {
  static constexpr std::array kSmall{kBands<1, kFewRows>, kBands<2, kFewRows>, kBands<3, kFewRows>,
                                     kBands<kFewRows, kFewRows>};
  RM_CHECK(in.size() <= kMaxInputRows);
  if (out.empty()) return;
  if (!in.empty() && in.size() <= kFewRows && out.size() <= kFewRows) {
    return kSmall[in.size() - 1][out.size() - 1](weights, in, out.data(), 0, bytes);
  }
  // Tiles of about one height, since a short one loads as much for less work.
  const size_t tiles = (out.size() + kTileRows - 1) / kTileRows;
  const size_t height = (out.size() + tiles - 1) / tiles;
  const size_t band_bytes = tiles == 1 ? bytes : kBandBytes;
  for (size_t at = 0; at < bytes; at += band_bytes) {
    for (size_t r = 0; r < out.size(); r += height) {
      kBands<kAnyInputs, kTileRows>[std::min(height, out.size() - r) - 1](weights.from_row(r), in, &out[r], at,
                                                                          std::min(bytes, at + band_bytes));
    }
  }
}

RM_GFNI void eliminate(uint8_t* rows, size_t count, uint8_t* pivot, size_t column, size_t bytes) {
  const __m512i scale = _mm512_set1_epi8(static_cast<char>(inverse(pivot[column])));
  for (size_t at = 0; at < bytes; at += kVectorBytes) {
    _mm512_storeu_si512(pivot + at, _mm512_gf2p8mul_epi8(_mm512_loadu_si512(pivot + at), scale));
  }
  for (size_t r = 0; r < count; ++r, rows += bytes) {
    if (rows == pivot) continue;
    const __m512i weight = _mm512_set1_epi8(static_cast<char>(rows[column]));
    for (size_t at = 0; at < bytes; at += kVectorBytes) {
      const __m512i product = _mm512_gf2p8mul_epi8(_mm512_loadu_si512(pivot + at), weight);
      _mm512_storeu_si512(rows + at, _mm512_loadu_si512(rows + at) ^ product);
    }
  }
}

RM_GFNI uint8_t dot(const uint8_t* a, const uint8_t* b, size_t bytes) {
  __m512i sum = _mm512_setzero_si512();
  for (size_t at = 0; at < bytes; at += kVectorBytes) {
    sum ^= _mm512_gf2p8mul_epi8(_mm512_loadu_si512(a + at), _mm512_loadu_si512(b + at));
  }
  const __m256i half = __builtin_shufflevector(sum, sum, 0, 1, 2, 3) ^ __builtin_shufflevector(sum, sum, 4, 5, 6, 7);
  const __m128i quarter = _mm256_castsi256_si128(half) ^ _mm256_extracti128_si256(half, 1);
  return sum_bytes(static_cast<uint64_t>(quarter[0] ^ quarter[1]));
}

}  // namespace

const Kernels kGfniKernels{"gfni", combine, eliminate, dot};

}  // namespace relaymesh::field

#endif
