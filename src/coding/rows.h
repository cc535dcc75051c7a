#pragma once

#include "base/random.h"
#include "coding/symbols.h"
#include "field/matrix.h"

/// How the encoder, recoder and decoder see symbols: as rows of GF(2^8) to combine. A wide symbol is two rows. Its
/// payload gives a half to each, and the second has w times the coefficients and tags of the first.
namespace relaymesh::coding {

static_assert(kMaxSourceSymbols <= field::kMaxInputRows);

template <typename Byte>
using RowList = field::ShortList<Byte*>;

/// Where the rows of some symbols begin.
struct Rows {
  RowList<const uint8_t> coefficients;
  RowList<const uint8_t> tags;
  RowList<const uint8_t> payloads;
  /// The coefficients and tags of second rows.
  Buffer derived;

  [[nodiscard]] size_t size() const { return payloads.size(); }
};

/// Of every symbol, the uncoded ones first. Empty unless all the inputs are well formed and share one geometry.
Rows rows_of(std::span<const Symbols> inputs);

/// Those of `rows_of` that no earlier ones add up to. The rows of a wide symbol stay or go together.
Rows basis(std::span<const Symbols> inputs);

/// Adds the start of each of the `count` equal rows that fill `bytes`.
template <typename Byte>
void append_rows(RowList<Byte>& rows, std::span<Byte> bytes, size_t count) {
  const size_t row_bytes = count == 0 ? 0 : bytes.size() / count;
  for (size_t r = 0; r < count; ++r) rows.push_back(bytes.data() + r * row_bytes);
}

/// All the rows of `count` symbols, back to back, from their first rows of coefficients or of tags.
Buffer all_rows(const Buffer& first_rows, size_t count, Geometry geometry);

inline constexpr size_t kCauchyRows = 256;
/// One symbol's coefficients in a systematic Cauchy code, of which as many as there are source symbols are always
/// independent.
void write_cauchy_row(size_t index, MutableBytes row, Geometry geometry);
/// The same, and random past the end of that code.
void write_code_row(size_t index, MutableBytes row, Geometry geometry, Random& random);

/// Makes the payloads that the results' coefficients call for, in one pass over the source.
void write_payloads(const Buffer& source, Geometry geometry, std::span<Symbols> results);

/// Picks the tags at `places` from each of `count` rows of `row_tags` tags.
Buffer select_tags(const uint8_t* rows, size_t count, size_t row_tags, std::span<const uint16_t> places);

}  // namespace relaymesh::coding
