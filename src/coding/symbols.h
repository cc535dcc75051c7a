#pragma once

#include <cstdint>
#include <vector>

#include "base/buffer.h"

namespace relaymesh::coding {

/// The size of a *tag*, the homomorphic MAC by which a node checks a symbol. A forgery passes one check about once in
/// 35 million tries, and each failed try reveals which link it came by.
inline constexpr size_t kTagBytes = 4;
inline constexpr size_t kMaxSourceSymbols = 128;
inline constexpr size_t kMaxSymbolBytes = 256 * 1024;
inline constexpr size_t kMaxTagsPerSymbol = 1024;

/// How a *generation*, a stretch of the stream that is coded together, is split into source symbols. Symbols have any
/// length from 1 to `kMaxSymbolBytes`.
struct Geometry {
  uint32_t source_symbols = 0;
  uint32_t symbol_bytes = 0;
  /// Whether the code is over GF(2^16) instead of GF(2^8). Random combinations are then almost never linearly
  /// dependent, so a plan needs no spare symbol. A wide generation has at most half of `kMaxSourceSymbols`, and its
  /// symbols' length is even.
  bool wide = false;

  /// The geometry with the shortest symbols that together hold `bytes`.
  static Geometry holding(size_t bytes, uint32_t source_symbols, bool wide);

  [[nodiscard]] uint32_t element_bytes() const { return wide ? 2 : 1; }
  /// The size of one symbol's coefficient vector.
  [[nodiscard]] size_t coefficient_bytes() const { return size_t{source_symbols} * element_bytes(); }
  [[nodiscard]] size_t source_bytes() const { return size_t{source_symbols} * symbol_bytes; }
  [[nodiscard]] bool well_formed() const;
  bool operator==(const Geometry&) const = default;
};

/// The symbols of one generation that cross one link. Each buffer holds `count` rows, back to back.
struct Symbols {
  Geometry geometry;
  uint32_t count = 0;
  uint32_t tags_per_symbol = 0;
  Buffer coefficients;  ///< Rows of `source_symbols` elements.
  Buffer tags;          ///< Rows of `tags_per_symbol` tags. The first is for the node that receives them.
  Buffer payload;       ///< Rows of `symbol_bytes`. A wide row has its elements' first bytes, then their second bytes.

  /// Whether there is a symbol, the geometry is within its limits, and the buffers are as long as they should be.
  [[nodiscard]] bool well_formed() const;
};

/// What to send on one link: how many symbols, and which tags each carries. `tags` lists them by index, in the order in
/// which they are sent.
struct Output {
  uint32_t count = 0;
  std::vector<uint16_t> tags;
};

}  // namespace relaymesh::coding
