#pragma once

#include <algorithm>
#include <utility>

#include "field/instruction_sets.h"
#include "field/scalar.h"

// Products by looking up each byte's two nibbles, for vectors of any width. A function's instruction set cannot be a
// template's parameter, so the file that includes this names it in RM_TARGET.
#ifndef RM_TARGET
#define RM_TARGET
#endif
#define RM_TARGET_INLINE __attribute__((always_inline)) RM_TARGET

namespace relaymesh::field {

/// `Set` gives the vector, a few instructions on it, and what fits its registers.
template <typename Set>
class NibbleTiles {
 public:
  static void combine(Weights weights, InputRows in, OutputRows out, size_t bytes) {
    static constexpr auto kBands = list_bands<kAnyInputs>(std::make_index_sequence<Set::kTileRows>());
    if (bytes < kVectorBytes) return Set::kNarrower.combine(weights, in, out, bytes);
    if (out.empty()) return;
    if constexpr (Set::kHasRegistersForFewWeights) {
      constexpr std::make_index_sequence<kFewRows> kFew;
      static constexpr std::array kSmall{list_bands<1>(kFew), list_bands<2>(kFew), list_bands<3>(kFew),
                                         list_bands<kFewRows>(kFew)};
      if (!in.empty() && in.size() <= kFewRows && out.size() <= kFewRows) {
        return kSmall[in.size() - 1][out.size() - 1](weights, in, out.data(), 0, bytes);
      }
    }
    // Tiles of about one height, since a short one splits as many bytes for less work.
    const size_t tiles = (out.size() + Set::kTileRows - 1) / Set::kTileRows;
    const size_t height = (out.size() + tiles - 1) / tiles;
    const size_t band_bytes = tiles == 1 ? bytes : kBandBytes;
    for (size_t at = 0; at < bytes; at += band_bytes) {
      for (size_t r = 0; r < out.size(); r += height) {
        kBands[std::min(height, out.size() - r) - 1](weights.from_row(r), in, &out[r], at,
                                                     std::min(bytes, at + band_bytes));
      }
    }
  }

  RM_TARGET static void eliminate(uint8_t* rows, size_t count, uint8_t* pivot, size_t column, size_t bytes) {
    const Nibbles scale = products_of(inverse(pivot[column]));
    for (size_t at = 0; at < bytes; at += kVectorBytes) {
      Set::store(pivot + at, add_product(Vector{}, scale, split(Set::load(pivot + at))));
    }
    for (size_t r = 0; r < count; ++r, rows += bytes) {
      if (rows == pivot) continue;
      const Nibbles products = products_of(rows[column]);
      for (size_t at = 0; at < bytes; at += kVectorBytes) {
        Set::store(rows + at, add_product(Set::load(rows + at), products, split(Set::load(pivot + at))));
      }
    }
  }

 private:
  using Vector = decltype(Set::load(nullptr));
  static constexpr size_t kVectorBytes = sizeof(Vector);
  /// With this few inputs and outputs, every weight is looked up once.
  static constexpr size_t kFewRows = 4;
  static constexpr size_t kAnyInputs = 0;
  static constexpr size_t kTileVectors = 2;
  /// How much of each input serves every output before the next part is read.
  static constexpr size_t kBandBytes = 2048;

  /// A vector's low and high nibbles, or a weight's products with every low and high nibble.
  struct Nibbles {
    Vector low;
    Vector high;
  };

  RM_TARGET_INLINE static Vector read(const uint8_t* tile, size_t vector) {
    constexpr size_t kCacheLineBytes = 64;
    if (vector * kVectorBytes % kCacheLineBytes == 0) fetch_ahead_of(tile + vector * kVectorBytes);
    return Set::load(tile + vector * kVectorBytes);
  }

  RM_TARGET_INLINE static Nibbles split(Vector bytes) {
    constexpr long long kLowNibbles = 0x0f0f0f0f0f0f0f0f;
    return {bytes & kLowNibbles, Set::shift_down_a_nibble(bytes) & kLowNibbles};
  }

  RM_TARGET_INLINE static Nibbles products_of(uint8_t weight) {
    return {Set::repeat(kNibbleProducts[weight].low.data()), Set::repeat(kNibbleProducts[weight].high.data())};
  }

  RM_TARGET_INLINE static Vector add_product(Vector sum, const Nibbles& products, const Nibbles& bytes) {
    return Set::add(sum, Set::look_up(products.low, bytes.low), Set::look_up(products.high, bytes.high));
  }

  /// Makes `kRows` outputs. It copies what it needs, or each store would oblige the compiler to read it all again.
  template <size_t kRows, size_t kInputs>
  class Combiner {
   public:
    RM_TARGET_INLINE Combiner(Weights weights, InputRows in, uint8_t* const* out) : weights_(weights), in_(in) {
      RM_UNROLL for (size_t c = 0; c < kInputs; ++c) few_in_[c] = in[c];
      RM_UNROLL for (size_t r = 0; r < kRows; ++r) {
        out_[r] = out[r];
        RM_UNROLL for (size_t c = 0; c < kInputs; ++c) few_products_[r][c] = products_of(weights.row(r)[c]);
      }
    }

    template <size_t kVectors>
    RM_TARGET_INLINE void make_tile(size_t at) const {
      Vector sums[kRows * kVectors] = {};
      if (weights_.addends != nullptr) {
        RM_UNROLL for (size_t i = 0; i < kRows * kVectors; ++i) {
          sums[i] = read(weights_.addends[i / kVectors] + at, i % kVectors);
        }
      }
      if constexpr (kInputs == kAnyInputs) {
        for (size_t c = 0; c < in_.size(); ++c) add<kVectors>(sums, in_[c] + at, c);
      } else {
        RM_UNROLL for (size_t c = 0; c < kInputs; ++c) add<kVectors>(sums, few_in_[c] + at, c);
      }
      RM_UNROLL for (size_t i = 0; i < kRows * kVectors; ++i) {
        Set::store(out_[i / kVectors] + at + i % kVectors * kVectorBytes, sums[i]);
      }
    }

   private:
    template <size_t kVectors>
    RM_TARGET_INLINE void add(Vector* sums, const uint8_t* input, size_t column) const {
      Nibbles bytes[kVectors];
      RM_UNROLL for (size_t v = 0; v < kVectors; ++v) bytes[v] = split(read(input, v));
      RM_UNROLL for (size_t r = 0; r < kRows; ++r) {
        const Nibbles products =
            kInputs == kAnyInputs ? products_of(weights_.row(r)[column]) : few_products_[r][column];
        RM_UNROLL for (size_t v = 0; v < kVectors; ++v) {
          sums[r * kVectors + v] = add_product(sums[r * kVectors + v], products, bytes[v]);
        }
      }
    }

    Weights weights_;
    InputRows in_;
    std::array<uint8_t*, kRows> out_;
    std::array<const uint8_t*, kInputs> few_in_;
    Nibbles few_products_[kRows][kFewRows];
  };

  template <size_t kRows, size_t kInputs>
  RM_TARGET static void combine_band(Weights weights, InputRows in, uint8_t* const* out, size_t at, size_t end) {
    constexpr size_t kTileBytes = kTileVectors * kVectorBytes;
    const Combiner<kRows, kInputs> combiner(weights, in, out);
    for (; at + kTileBytes <= end; at += kTileBytes) combiner.template make_tile<kTileVectors>(at);
    // The last vector overlaps the one before it, and writes the same bytes there.
    for (; at < end; at += kVectorBytes) combiner.template make_tile<1>(std::min(at, end - kVectorBytes));
  }

  /// One function for each number of outputs, from one up.
  template <size_t kInputs, size_t... kIndex>
  static constexpr auto list_bands(std::index_sequence<kIndex...>) {
    return std::array{combine_band<kIndex + 1, kInputs>...};
  }
};

}  // namespace relaymesh::field
