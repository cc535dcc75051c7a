#include "coding/decoder.h"

#include "coding/rows.h"

namespace relaymesh::coding {

uint32_t rank(std::span<const Symbols> inputs) {
  return inputs.empty() ? 0 : static_cast<uint32_t>(basis(inputs).size()) / inputs.front().geometry.element_bytes();
}

std::optional<Buffer> decode(std::span<const Symbols> inputs) {
  size_t count = 0;
  for (const Symbols& input : inputs) count += input.count;
  if (count == 0) return std::nullopt;
  const Geometry geometry = inputs.front().geometry;
  // With none to spare there is nothing to choose, and the inversion tells whether they are independent.
  const Rows rows = count == geometry.source_symbols ? rows_of(inputs) : basis(inputs);
  if (rows.size() == 0 || rows.size() < geometry.coefficient_bytes()) return std::nullopt;
  const std::optional<field::Matrix> inverse = field::Matrix(rows.coefficients, rows.size()).inverted();
  if (!inverse) return std::nullopt;

  Buffer source = Buffer::allocate(geometry.source_bytes());
  RowList<uint8_t> out;
  append_rows(out, source.writable(), rows.size());
  inverse->apply(rows.payloads, out, geometry.symbol_bytes / geometry.element_bytes());
  return source;
}

}  // namespace relaymesh::coding
