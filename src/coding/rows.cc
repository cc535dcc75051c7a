#include "coding/rows.h"

#include <cstring>

namespace relaymesh::coding {

Rows basis(std::span<const Symbols> inputs) {
  size_t total = 0;
  for (const Symbols& input : inputs) {
    if (!input.well_formed() || input.geometry != inputs.front().geometry) return {};
    total += input.count;
  }
  if (total == 0) return {};
  const Geometry geometry = inputs.front().geometry;
  Rows rows;
  for (auto* part : {&rows.coefficients, &rows.tags, &rows.payloads}) part->reserve(total);
  for (const bool uncoded : {true, false}) {
    for (const Symbols& input : inputs) {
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
  const std::vector<size_t> kept = field::Matrix(rows.coefficients, geometry.source_symbols).independent_rows();
  for (auto* part : {&rows.coefficients, &rows.tags, &rows.payloads}) {
    for (size_t r = 0; r < kept.size(); ++r) (*part)[r] = (*part)[kept[r]];
    part->resize(kept.size());
  }
  return rows;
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
