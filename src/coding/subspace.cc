#include "coding/subspace.h"

#include "coding/rows.h"

namespace relaymesh::coding {

uint32_t Subspace::add(const Symbols& symbols) {
  const size_t width = symbols.geometry.coefficient_bytes();
  const size_t known = rows_.size() / width;
  const Rows added = rows_of({&symbols, 1});
  RowList<const uint8_t> all;
  append_rows(all, ByteView(rows_), known);
  all.insert(all.end(), added.coefficients.begin(), added.coefficients.end());
  Bytes kept;
  for (const size_t row : field::Matrix(all, width).independent_rows())
    kept.insert(kept.end(), all[row], all[row] + width);
  rows_ = std::move(kept);
  return (rows_.size() / width - known) / symbols.geometry.element_bytes();
}

}  // namespace relaymesh::coding
