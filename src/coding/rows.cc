#include "coding/rows.h"

#include <cstring>

#include "field/scalar.h"

namespace relaymesh::coding {

Rows rows_of(std::span<const Symbols> inputs) {
  Rows rows;
  for (const Symbols& input : inputs) {
    if (!input.well_formed() || input.geometry != inputs.front().geometry) return rows;
  }
  for (const bool uncoded : {true, false}) {
    for (const Symbols& input : inputs) {
      const Geometry geometry = input.geometry;
      for (size_t r = 0; r < input.count; ++r) {
        const ByteView coefficients =
            input.coefficients.view().subspan(r * geometry.source_symbols, geometry.source_symbols);
        if (field::unit_column(coefficients).has_value() != uncoded) continue;
        rows.coefficients.push_back(coefficients.data());
        rows.tags.push_back(input.tags.data() + r * input.tags_per_symbol * kTagBytes);
        rows.payloads.push_back(input.payload.data() + r * geometry.symbol_bytes);
      }
    }
  }
  return rows;
}

Rows basis(std::span<const Symbols> inputs) {
  Rows rows = rows_of(inputs);
  if (rows.size() == 0) return rows;
  const auto kept = field::Matrix(rows.coefficients, inputs.front().geometry.source_symbols).independent_rows();
  for (auto* part : {&rows.coefficients, &rows.tags, &rows.payloads}) {
    for (size_t r = 0; r < kept.size(); ++r) (*part)[r] = (*part)[kept[r]];
    part->resize(kept.size());
  }
  return rows;
}

void write_code_row(size_t index, MutableBytes row, Random& random) {
  constexpr size_t kFieldElements = 256;
  std::ranges::fill(row, 0);
  if (index < row.size()) {
    row[index] = 1;
  } else if (index < kFieldElements) {
    // Scaled to start with 1, so that the code of a single symbol is plain copies.
    const auto x = static_cast<uint8_t>(index);
    for (size_t y = 0; y < row.size(); ++y) row[y] = field::multiply(x, field::inverse(static_cast<uint8_t>(x ^ y)));
  } else {
    while (field::is_zero(row)) random.fill(row);
  }
}

Buffer select_tags(const uint8_t* rows, size_t count, size_t row_tags, std::span<const uint16_t> places) {
  Buffer tags = Buffer::allocate(count * places.size() * kTagBytes);
  uint8_t* next = tags.writable().data();
  for (size_t r = 0; r < count; ++r) {
    for (const uint16_t place : places) {
      RM_CHECK(place < row_tags);
      std::memcpy(next, rows + (r * row_tags + place) * kTagBytes, kTagBytes);
      next += kTagBytes;
    }
  }
  return tags;
}

}  // namespace relaymesh::coding
