#pragma once

#include "coding/symbols.h"
#include "field/matrix.h"

/// How the encoder, recoder and decoder see symbols: as rows to combine.
namespace relaymesh::coding {

static_assert(kMaxSourceSymbols <= field::kMaxInputRows);

/// Where the parts of some symbols begin.
struct Rows {
  std::vector<const uint8_t*> coefficients;
  std::vector<const uint8_t*> tags;
  std::vector<const uint8_t*> payloads;

  [[nodiscard]] size_t size() const { return payloads.size(); }
};

/// As many independent symbols as there are, with uncoded ones preferred. Empty unless all the inputs are well
/// formed and share one geometry.
Rows basis(std::span<const Symbols> inputs);

/// Adds the start of each of the `count` equal rows that fill `bytes`.
template <typename Byte>
void append_rows(std::vector<Byte*>& rows, std::span<Byte> bytes, size_t count) {
  const size_t first = rows.size();
  rows.resize(first + count);
  for (size_t r = 0; r < count; ++r) rows[first + r] = bytes.data() + r * (bytes.size() / count);
}

/// Picks the tags at `places` from each of `count` rows of `row_tags` tags.
Buffer select_tags(const uint8_t* rows, size_t count, size_t row_tags, std::span<const uint16_t> places);

}  // namespace relaymesh::coding
