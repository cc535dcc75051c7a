#include "coding/symbols.h"

namespace relaymesh::coding {

bool Symbols::well_formed() const {
  const size_t rows = count;
  return rows > 0 && geometry.source_symbols > 0 && geometry.source_symbols <= kMaxSourceSymbols &&
         geometry.symbol_bytes > 0 && geometry.symbol_bytes <= kMaxSymbolBytes &&
         tags_per_symbol <= kMaxTagsPerSymbol && coefficients.size() == rows * geometry.source_symbols &&
         tags.size() == rows * tags_per_symbol * kTagBytes && payload.size() == rows * geometry.symbol_bytes;
}

}  // namespace relaymesh::coding
