#include "coding/symbols.h"

namespace relaymesh::coding {

Geometry Geometry::holding(size_t bytes, uint32_t source_symbols, bool wide) {
  Geometry geometry{source_symbols, 0, wide};
  const size_t step = geometry.coefficient_bytes();
  geometry.symbol_bytes = static_cast<uint32_t>((bytes + step - 1) / step) * geometry.element_bytes();
  return geometry;
}

bool Geometry::well_formed() const {
  return source_symbols > 0 && coefficient_bytes() <= kMaxSourceSymbols && symbol_bytes > 0 &&
         symbol_bytes <= kMaxSymbolBytes && symbol_bytes % element_bytes() == 0;
}

bool Symbols::well_formed() const {
  const size_t rows = count;
  return rows > 0 && geometry.well_formed() && tags_per_symbol <= kMaxTagsPerSymbol &&
         coefficients.size() == rows * geometry.coefficient_bytes() &&
         tags.size() == rows * tags_per_symbol * kTagBytes && payload.size() == rows * geometry.symbol_bytes;
}

}  // namespace relaymesh::coding
