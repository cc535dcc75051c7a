#pragma once

#include "base/random.h"
#include "coding/symbols.h"
#include "field/matrix.h"

/// How the encoder, recoder and decoder see symbols: as rows of GF(2^8) to combine. A wide symbol, which is over
/// GF(2^16), is two rows with half of its payload each. The second row's coefficients and tags are the first's times w,
/// the element that extends GF(2^8) to GF(2^16). See docs/contributors/coding.md.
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

/// Returns the rows of every input symbol, the uncoded ones first. The result is empty unless all the inputs are well
/// formed and share one geometry.
Rows rows_of(std::span<const Symbols> inputs);

/// Like `rows_of`, but drops each row that is a linear combination of earlier ones. The rows of a wide symbol stay or
/// go together.
Rows basis(std::span<const Symbols> inputs);

/// Splits `bytes` into `count` rows of equal length, and appends a pointer to each to `rows`.
template <typename Byte>
void append_rows(RowList<Byte>& rows, std::span<Byte> bytes, size_t count) {
  const size_t row_bytes = count == 0 ? 0 : bytes.size() / count;
  for (size_t r = 0; r < count; ++r) rows.push_back(bytes.data() + r * row_bytes);
}

/// Takes the coefficients, or the tags, of `count` symbols, and inserts each wide symbol's second row after its first.
/// Returns `first_rows` itself if the symbols are not wide.
Buffer all_rows(const Buffer& first_rows, size_t count, Geometry geometry);

inline constexpr size_t kCauchyRows = 256;
/// Writes the coefficients of symbol `index` of a systematic Cauchy code. Any `geometry.source_symbols` of that code's
/// rows are linearly independent.
void write_cauchy_row(size_t index, MutableBytes row, Geometry geometry);
/// Like `write_cauchy_row`, but writes a random non-zero row if `index` is `kCauchyRows` or more.
void write_code_row(size_t index, MutableBytes row, Geometry geometry, Random& random);

/// Makes the payloads that the results' coefficients call for, in one pass over the source.
void write_payloads(const Buffer& source, Geometry geometry, std::span<Symbols> results);

/// Picks the tags at `places` from each of `count` rows of `row_tags` tags.
Buffer select_tags(const uint8_t* rows, size_t count, size_t row_tags, std::span<const uint16_t> places);

}  // namespace relaymesh::coding
