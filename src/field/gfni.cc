#if defined(__x86_64__)

#include <immintrin.h>

#include <algorithm>

#include "field/instruction_sets.h"
#include "field/scalar.h"

#define RM_GFNI __attribute__((target("avx512f,avx512bw,gfni")))

namespace relaymesh::field {
namespace {

constexpr size_t kVectorBytes = 64;
/// A tile's sums fill half the registers, which leaves room for two inputs at a time.
constexpr size_t kTileRows = 8;
/// How much of each input serves every output before the next part is read.
constexpr size_t kBandBytes = 2048;
constexpr int kThreeWayXor = 0x96;

/// Each element four times over: a 32-bit broadcast from memory costs no shuffle, and an 8-bit one does.
constexpr std::array<uint32_t, 256> kRepeated = [] {
  std::array<uint32_t, 256> table{};
  for (uint32_t a = 0; a < table.size(); ++a) table[a] = a * 0x01010101;
  return table;
}();

RM_GFNI inline __m512i broadcast(uint8_t a) { return _mm512_set1_epi32(static_cast<int>(kRepeated[a])); }

/// Selects as many bytes of a vector at `from` as come before `end`.
constexpr __mmask64 mask_until(size_t from, size_t end) {
  if (end <= from) return 0;
  return end - from >= kVectorBytes ? ~__mmask64{0} : (__mmask64{1} << (end - from)) - 1;
}

template <bool kWhole>
RM_GFNI inline __m512i load(const uint8_t* from, __mmask64 mask) {
  return kWhole ? _mm512_loadu_si512(from) : _mm512_maskz_loadu_epi8(mask, from);
}

template <size_t kRows, size_t kVectors, bool kWhole>
[[gnu::always_inline]] RM_GFNI inline void combine_tile(Weights weights, InputRows in, uint8_t* const* out, size_t at,
                                                        size_t end) {
  __mmask64 masks[kVectors];
  __m512i sums[kRows][kVectors];
  __m512i first[kVectors];
  __m512i second[kVectors];
  size_t c = in.size() % 2;
#pragma GCC unroll 8
  for (size_t v = 0; v < kVectors; ++v) {
    masks[v] = kWhole ? ~__mmask64{0} : mask_until(at + v * kVectorBytes, end);
    first[v] = c == 1 ? load<kWhole>(in[0] + at + v * kVectorBytes, masks[v]) : _mm512_setzero_si512();
#pragma GCC unroll 8
    for (size_t r = 0; r < kRows; ++r) {
      sums[r][v] = c == 1 ? _mm512_gf2p8mul_epi8(first[v], broadcast(weights.row(r)[0])) : first[v];
    }
  }
  for (; c < in.size(); c += 2) {
#pragma GCC unroll 8
    for (size_t v = 0; v < kVectors; ++v) {
      first[v] = load<kWhole>(in[c] + at + v * kVectorBytes, masks[v]);
      second[v] = load<kWhole>(in[c + 1] + at + v * kVectorBytes, masks[v]);
    }
#pragma GCC unroll 8
    for (size_t r = 0; r < kRows; ++r) {
      const __m512i a = broadcast(weights.row(r)[c]);
      const __m512i b = broadcast(weights.row(r)[c + 1]);
#pragma GCC unroll 8
      for (size_t v = 0; v < kVectors; ++v) {
        sums[r][v] = _mm512_ternarylogic_epi64(sums[r][v], _mm512_gf2p8mul_epi8(first[v], a),
                                               _mm512_gf2p8mul_epi8(second[v], b), kThreeWayXor);
      }
    }
  }
#pragma GCC unroll 16
  for (size_t i = 0; i < kRows * kVectors; ++i) {
    const size_t r = i / kVectors;
    const size_t v = i % kVectors;
    _mm512_mask_storeu_epi8(out[r] + at + v * kVectorBytes, masks[v], sums[r][v]);
  }
}

template <size_t kRows>
RM_GFNI void combine_band(Weights weights, InputRows in, uint8_t* const* out, size_t at, size_t end) {
  constexpr size_t kVectors = kRows <= kTileRows / 2 ? 4 : 2;
  constexpr size_t kTileBytes = kVectors * kVectorBytes;
  for (; at + kTileBytes <= end; at += kTileBytes) combine_tile<kRows, kVectors, true>(weights, in, out, at, end);
  for (; at < end; at += kVectorBytes) combine_tile<kRows, 1, false>(weights, in, out, at, end);
}

void combine(Weights weights, InputRows in, OutputRows out, size_t bytes) {
  static constexpr std::array kBands{combine_band<1>, combine_band<2>, combine_band<3>, combine_band<4>,
                                     combine_band<5>, combine_band<6>, combine_band<7>, combine_band<kTileRows>};
  for (size_t at = 0; at < bytes; at += kBandBytes) {
    for (size_t r = 0; r < out.size(); r += kTileRows) {
      kBands[std::min(kTileRows, out.size() - r) - 1](weights.from_row(r), in, &out[r], at,
                                                      std::min(bytes, at + kBandBytes));
    }
  }
}

RM_GFNI void eliminate(uint8_t* rows, size_t count, const uint8_t* pivot, size_t column, size_t bytes) {
  for (size_t r = 0; r < count; ++r, rows += bytes) {
    const __m512i weight = broadcast(rows[column]);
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
