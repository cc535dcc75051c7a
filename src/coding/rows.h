#pragma once

#include "base/random.h"
#include "coding/symbols.h"
#include "field/matrix.h"

/// How the encoder, recoder and decoder see symbols: as rows to combine.
namespace relaymesh::coding {

static_assert(kMaxSourceSymbols <= field::kMaxInputRows);

template <typename Byte>
using RowList = field::ShortList<Byte*>;

/// Where the parts of some symbols begin.
struct Rows {
  RowList<const uint8_t> coefficients;
  RowList<const uint8_t> tags;
  RowList<const uint8_t> payloads;

  [[nodiscard]] size_t size() const { return payloads.size(); }
};

/// Every symbol, the uncoded ones first. Empty unless all the inputs are well formed and share one geometry.
Rows rows_of(std::span<const Symbols> inputs);

/// Those of `rows_of` that no earlier ones add up to.
Rows basis(std::span<const Symbols> inputs);

/// Adds the start of each of the `count` equal rows that fill `bytes`.
template <typename Byte>
void append_rows(RowList<Byte>& rows, std::span<Byte> bytes, size_t count) {
  const size_t row_bytes = count == 0 ? 0 : bytes.size() / count;
  for (size_t r = 0; r < count; ++r) rows.push_back(bytes.data() + r * row_bytes);
}

/// One row of a systematic Cauchy code. Of the first 256 rows, any `row.size()` are independent. Later ones are random.
void write_code_row(size_t index, MutableBytes row, Random& random);

/// Picks the tags at `places` from each of `count` rows of `row_tags` tags.
Buffer select_tags(const uint8_t* rows, size_t count, size_t row_tags, std::span<const uint16_t> places);

}  // namespace relaymesh::coding
