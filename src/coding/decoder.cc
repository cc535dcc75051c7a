#include "coding/decoder.h"

#include "coding/rows.h"

namespace relaymesh::coding {

uint32_t rank(std::span<const Symbols> inputs) { return static_cast<uint32_t>(basis(inputs).size()); }

std::optional<Buffer> decode(std::span<const Symbols> inputs) {
  const Rows rows = basis(inputs);
  if (rows.size() == 0 || rows.size() < inputs.front().geometry.source_symbols) return std::nullopt;
  const size_t symbol_bytes = inputs.front().geometry.symbol_bytes;
  const std::optional<field::Matrix> inverse = field::Matrix(rows.coefficients, rows.size()).inverted();
  RM_CHECK(inverse.has_value());

  Buffer source = Buffer::allocate(rows.size() * symbol_bytes);
  std::vector<uint8_t*> out;
  append_rows(out, source.writable(), rows.size());
  inverse->apply(rows.payloads, out, symbol_bytes);
  return source;
}

}  // namespace relaymesh::coding
