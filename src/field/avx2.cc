#if defined(__x86_64__)

#include <immintrin.h>

#include <algorithm>

#include "field/instruction_sets.h"
#include "field/scalar.h"

#define RM_AVX2 __attribute__((target("avx2")))

namespace relaymesh::field {
namespace {

constexpr size_t kVectorBytes = 32;
constexpr size_t kTileRows = 4;
constexpr size_t kTileVectors = 2;
constexpr size_t kTileBytes = kTileVectors * kVectorBytes;
/// How much of each input serves every output before the next part is read.
constexpr size_t kBandBytes = 2048;

/// A vector's low and high nibbles, or a weight's products with every low and high nibble.
struct Nibbles {
  __m256i low;
  __m256i high;
};

RM_AVX2 inline __m256i load(const uint8_t* from) { return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from)); }
RM_AVX2 inline void store(uint8_t* to, __m256i value) { _mm256_storeu_si256(reinterpret_cast<__m256i*>(to), value); }

RM_AVX2 inline Nibbles split(__m256i bytes) {
  const __m256i mask = _mm256_set1_epi8(15);
  return {bytes & mask, _mm256_srli_epi16(bytes, 4) & mask};
}

RM_AVX2 inline Nibbles products_of(uint8_t weight) {
  const auto* halves = reinterpret_cast<const __m128i*>(&kNibbleProducts[weight]);
  return {_mm256_broadcastsi128_si256(halves[0]), _mm256_broadcastsi128_si256(halves[1])};
}

RM_AVX2 inline __m256i look_up(const Nibbles& products, const Nibbles& bytes) {
  return _mm256_shuffle_epi8(products.low, bytes.low) ^ _mm256_shuffle_epi8(products.high, bytes.high);
}

template <size_t kRows, size_t kVectors>
[[gnu::always_inline]] RM_AVX2 inline void combine_tile(Weights weights, InputRows in, uint8_t* const* out, size_t at) {
  __m256i sums[kRows * kVectors] = {};
  for (size_t c = 0; c < in.size(); ++c) {
    Nibbles bytes[kVectors];
#pragma GCC unroll 2
    for (size_t v = 0; v < kVectors; ++v) bytes[v] = split(load(in[c] + at + v * kVectorBytes));
#pragma GCC unroll 4
    for (size_t r = 0; r < kRows; ++r) {
      const Nibbles products = products_of(weights.row(r)[c]);
#pragma GCC unroll 2
      for (size_t v = 0; v < kVectors; ++v) sums[r * kVectors + v] ^= look_up(products, bytes[v]);
    }
  }
#pragma GCC unroll 8
  for (size_t i = 0; i < kRows * kVectors; ++i) {
    const size_t r = i / kVectors;
    const size_t place = at + i % kVectors * kVectorBytes;
    store(out[r] + place, weights.addends == nullptr ? sums[i] : sums[i] ^ load(weights.addends[r] + place));
  }
}

template <size_t kRows>
RM_AVX2 void combine_band(Weights weights, InputRows in, uint8_t* const* out, size_t at, size_t end) {
  for (; at + kTileBytes <= end; at += kTileBytes) combine_tile<kRows, kTileVectors>(weights, in, out, at);
  // The last vector overlaps the one before it, and writes the same bytes there.
  for (; at < end; at += kVectorBytes) combine_tile<kRows, 1>(weights, in, out, std::min(at, end - kVectorBytes));
}

void combine(Weights weights, InputRows in, OutputRows out, size_t bytes) {
  static constexpr std::array kBands{combine_band<1>, combine_band<2>, combine_band<3>, combine_band<kTileRows>};
  if (bytes < kVectorBytes) return kPortableKernels.combine(weights, in, out, bytes);
  for (size_t at = 0; at < bytes; at += kBandBytes) {
    const size_t end = std::min(bytes, at + kBandBytes);
    for (size_t r = 0; r < out.size(); r += kTileRows) {
      kBands[std::min(kTileRows, out.size() - r) - 1](weights.from_row(r), in, &out[r], at, end);
    }
  }
}

RM_AVX2 void eliminate(uint8_t* rows, size_t count, uint8_t* pivot, size_t column, size_t bytes) {
  const Nibbles scale = products_of(inverse(pivot[column]));
  for (size_t at = 0; at < bytes; at += kVectorBytes) store(pivot + at, look_up(scale, split(load(pivot + at))));
  for (size_t r = 0; r < count; ++r, rows += bytes) {
    if (rows == pivot) continue;
    const Nibbles products = products_of(rows[column]);
    for (size_t at = 0; at < bytes; at += kVectorBytes) {
      store(rows + at, load(rows + at) ^ look_up(products, split(load(pivot + at))));
    }
  }
}

/// Horner's rule over the bits of `b`, from the top.
RM_AVX2 uint8_t dot(const uint8_t* a, const uint8_t* b, size_t bytes) {
  const __m256i zero = _mm256_setzero_si256();
  __m256i sum = zero;
  for (int bit = 0; bit < 8; ++bit) {
    sum = _mm256_add_epi8(sum, sum) ^ (_mm256_cmpgt_epi8(zero, sum) & _mm256_set1_epi8(kReduction));
    for (size_t at = 0; at < bytes; at += kVectorBytes) {
      sum ^= load(a + at) & _mm256_cmpgt_epi8(zero, _mm256_slli_epi16(load(b + at), bit));
    }
  }
  return sum_bytes(static_cast<uint64_t>(sum[0] ^ sum[1] ^ sum[2] ^ sum[3]));
}

}  // namespace

const Kernels kAvx2Kernels{"avx2", combine, eliminate, dot};

}  // namespace relaymesh::field

#endif
