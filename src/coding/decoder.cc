#include "coding/decoder.h"

#include "coding/rows.h"

namespace relaymesh::coding {

uint32_t rank(std::span<const Symbols> inputs) { return static_cast<uint32_t>(basis(inputs).size()); }

std::optional<Buffer> decode(std::span<const Symbols> inputs) {
  size_t count = 0;
  for (const Symbols& input : inputs) count += input.count;
  if (count == 0) return std::nullopt;
  const auto [source_symbols, symbol_bytes] = inputs.front().geometry;
  // With none to spare there is nothing to choose, and the inversion tells whether they are independent.
  const Rows rows = count == source_symbols ? rows_of(inputs) : basis(inputs);
  if (rows.size() == 0 || rows.size() < source_symbols) return std::nullopt;
  const std::optional<field::Matrix> inverse = field::Matrix(rows.coefficients, rows.size()).inverted();
  if (!inverse) return std::nullopt;

  Buffer source = Buffer::allocate(rows.size() * symbol_bytes);
  RowList<uint8_t> out;
  append_rows(out, source.writable(), rows.size());
  inverse->apply(rows.payloads, out, symbol_bytes);
  return source;
}

}  // namespace relaymesh::coding
