#include "coding/rows.h"

#include <cstring>
#include <utility>

#include "field/wide.h"

namespace relaymesh::coding {
namespace {

/// The part of the source that the symbols are, if they are uncoded and in order.
std::optional<Buffer> as_source_slice(const Symbols& symbols, const Buffer& source) {
  const Geometry geometry = symbols.geometry;
  const size_t width = geometry.coefficient_bytes();
  size_t first = 0;
  for (size_t r = 0; r < symbols.count; ++r) {
    const auto column = field::unit_column(symbols.coefficients.view().subspan(r * width, width));
    if (column && r == 0) first = *column / geometry.element_bytes();
    if (column != (first + r) * geometry.element_bytes()) return std::nullopt;
  }
  return source.slice(first * geometry.symbol_bytes, size_t{symbols.count} * geometry.symbol_bytes);
}

/// Whether every element of some wide coefficients lies in GF(2^8), as those of the Cauchy code do.
bool is_narrow(ByteView coefficients) {
  for (size_t at = 1; at < coefficients.size(); at += 2) {
    if (coefficients[at] != 0) return false;
  }
  return true;
}

/// Coefficients that lie in GF(2^8), a byte each.
Buffer narrowed(const Symbols& symbols) {
  if (!symbols.geometry.wide) return symbols.coefficients;
  Buffer narrow = Buffer::allocate(symbols.coefficients.size() / 2);
  const MutableBytes bytes = narrow.writable();
  for (size_t at = 0; at < bytes.size(); ++at) bytes[at] = symbols.coefficients.view()[2 * at];
  return narrow;
}

}  // namespace

Rows rows_of(std::span<const Symbols> inputs) {
  Rows rows;
  size_t derived_bytes = 0;
  for (const Symbols& input : inputs) {
    if (!input.well_formed() || input.geometry != inputs.front().geometry) return rows;
    if (input.geometry.wide) derived_bytes += input.coefficients.size() + input.tags.size();
  }
  if (derived_bytes > 0) rows.derived = Buffer::allocate(derived_bytes);
  uint8_t* next = derived_bytes > 0 ? rows.derived.writable().data() : nullptr;
  const auto derive = [&next](ByteView first_row) {
    field::times_w(first_row, next);
    return std::exchange(next, next + first_row.size());
  };
  for (const bool uncoded : {true, false}) {
    for (const Symbols& input : inputs) {
      const Geometry geometry = input.geometry;
      const size_t tag_bytes = input.tags_per_symbol * kTagBytes;
      for (size_t r = 0; r < input.count; ++r) {
        const ByteView coefficients =
            input.coefficients.view().subspan(r * geometry.coefficient_bytes(), geometry.coefficient_bytes());
        if (field::unit_column(coefficients).has_value() != uncoded) continue;
        const ByteView tags = input.tags.view().subspan(r * tag_bytes, tag_bytes);
        const uint8_t* payload = input.payload.data() + r * geometry.symbol_bytes;
        rows.coefficients.push_back(coefficients.data());
        rows.tags.push_back(tags.data());
        rows.payloads.push_back(payload);
        if (!geometry.wide) continue;
        rows.coefficients.push_back(derive(coefficients));
        rows.tags.push_back(derive(tags));
        rows.payloads.push_back(payload + geometry.symbol_bytes / 2);
      }
    }
  }
  return rows;
}

Rows basis(std::span<const Symbols> inputs) {
  Rows rows = rows_of(inputs);
  if (rows.size() == 0) return rows;
  const auto kept = field::Matrix(rows.coefficients, inputs.front().geometry.coefficient_bytes()).independent_rows();
  for (auto* part : {&rows.coefficients, &rows.tags, &rows.payloads}) {
    for (size_t r = 0; r < kept.size(); ++r) (*part)[r] = (*part)[kept[r]];
    part->resize(kept.size());
  }
  return rows;
}

Buffer all_rows(const Buffer& first_rows, size_t count, Geometry geometry) {
  if (!geometry.wide || count == 0) return first_rows;
  const size_t row_bytes = first_rows.size() / count;
  Buffer rows = Buffer::allocate(2 * first_rows.size());
  for (size_t r = 0; r < count; ++r) {
    const ByteView first = first_rows.view().subspan(r * row_bytes, row_bytes);
    field::times_w(first, std::copy_n(first.data(), row_bytes, rows.writable().data() + 2 * r * row_bytes));
  }
  return rows;
}

void write_cauchy_row(size_t index, MutableBytes row, Geometry geometry) {
  const size_t step = geometry.element_bytes();
  std::ranges::fill(row, 0);
  if (index < row.size() / step) {
    row[index * step] = 1;
    return;
  }
  // Scaled to start with 1, so that the code of a single symbol is plain copies. What is independent in GF(2^8) is so
  // in GF(2^16).
  const auto x = static_cast<uint8_t>(index);
  for (size_t y = 0; y < row.size() / step; ++y)
    row[y * step] = field::multiply(x, field::inverse(static_cast<uint8_t>(x ^ y)));
}

void write_code_row(size_t index, MutableBytes row, Geometry geometry, Random& random) {
  if (index < kCauchyRows) return write_cauchy_row(index, row, geometry);
  do {
    random.fill(row);
  } while (field::is_zero(row));
}

void write_payloads(const Buffer& source, Geometry geometry, std::span<Symbols> results) {
  // A weight in GF(2^8) acts alike on both halves of a wide symbol, which is then one row and takes half the products.
  const bool in_halves = geometry.wide && !std::ranges::all_of(results, [](const Symbols& symbols) {
                           return is_narrow(symbols.coefficients.view());
                         });
  const size_t parts = in_halves ? 2 : 1;
  field::ShortList<Buffer> weights;
  RowList<const uint8_t> coefficients;
  RowList<uint8_t> out;
  for (Symbols& symbols : results) {
    if (auto slice = as_source_slice(symbols, source)) {
      symbols.payload = std::move(*slice);
      continue;
    }
    symbols.payload = Buffer::allocate(size_t{symbols.count} * geometry.symbol_bytes);
    weights.push_back(in_halves ? all_rows(symbols.coefficients, symbols.count, geometry) : narrowed(symbols));
    append_rows(coefficients, weights.back().view(), symbols.count * parts);
    append_rows(out, symbols.payload.writable(), symbols.count * parts);
  }
  if (out.empty()) return;
  RowList<const uint8_t> in;
  append_rows(in, source.view(), geometry.source_symbols * parts);
  field::Matrix(coefficients, in.size()).apply(in, out, geometry.symbol_bytes / parts);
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
