#include "coding/encoder.h"

#include <cstring>
#include <numeric>

#include "coding/rows.h"

namespace relaymesh::coding {
namespace {

/// `count` rows of the code from `first` on, with no payload or tags yet.
Symbols code_rows(Geometry geometry, size_t first, uint32_t count, Random& random) {
  const size_t width = geometry.source_symbols;
  Symbols symbols{.geometry = geometry, .count = count, .coefficients = Buffer::allocate(count * width)};
  for (size_t r = 0; r < count; ++r)
    write_code_row(first + r, symbols.coefficients.writable().subspan(r * width, width), random);
  return symbols;
}

/// The part of the source that the symbols are, if they are uncoded and in order.
std::optional<Buffer> as_source_slice(const Symbols& symbols, const Buffer& source) {
  const auto [width, symbol_bytes] = symbols.geometry;
  size_t first = 0;
  for (size_t r = 0; r < symbols.count; ++r) {
    const auto column = field::unit_column(symbols.coefficients.view().subspan(r * width, width));
    if (!column || (r > 0 && *column != first + r)) return std::nullopt;
    if (r == 0) first = *column;
  }
  return source.slice(first * symbol_bytes, size_t{symbols.count} * symbol_bytes);
}

/// Makes every payload in one pass over the source.
void write_payloads(const Buffer& source, Geometry geometry, std::span<Symbols> results) {
  RowList<const uint8_t> coefficients;
  RowList<uint8_t> out;
  for (Symbols& symbols : results) {
    if (auto slice = as_source_slice(symbols, source)) {
      symbols.payload = std::move(*slice);
      continue;
    }
    symbols.payload = Buffer::allocate(size_t{symbols.count} * geometry.symbol_bytes);
    append_rows(coefficients, symbols.coefficients.view(), symbols.count);
    append_rows(out, symbols.payload.writable(), symbols.count);
  }
  if (out.empty()) return;
  RowList<const uint8_t> in;
  append_rows(in, source.view(), geometry.source_symbols);
  field::Matrix(coefficients, geometry.source_symbols).apply(in, out, geometry.symbol_bytes);
}

/// For each symbol, a row with a place for every checker's tag. Only the `wanted` places are filled. They ascend,
/// and include all that they cover.
Bytes tag_table(const Symbols& symbols, ByteView header, std::span<const Checker> checkers,
                std::span<const uint16_t> wanted) {
  const size_t pad_bytes = symbols.count * kTagBytes;
  Bytes pads(wanted.size() * pad_bytes);
  for (size_t w = 0; w < wanted.size(); ++w) {
    const Checker& checker = checkers[wanted[w]];
    checker.key.write_pads(header, symbols.geometry, checker.covers.size(), symbols.coefficients.view(),
                           MutableBytes(pads).subspan(w * pad_bytes, pad_bytes));
  }
  const size_t symbol_bytes = symbols.geometry.symbol_bytes;
  Bytes table(checkers.size() * pad_bytes);
  Bytes covered(checkers.size() * kTagBytes);
  // Every key in turn for one symbol, which then stays in the cache.
  for (size_t r = 0; r < symbols.count; ++r) {
    uint8_t* row = &table[r * checkers.size() * kTagBytes];
    for (size_t w = wanted.size(); w-- > 0;) {
      const Checker& checker = checkers[wanted[w]];
      for (size_t c = 0; c < checker.covers.size(); ++c) {
        std::memcpy(&covered[c * kTagBytes], row + checker.covers[c] * kTagBytes, kTagBytes);
      }
      uint8_t* tag = row + wanted[w] * kTagBytes;
      std::memcpy(tag, &pads[w * pad_bytes + r * kTagBytes], kTagBytes);
      checker.key.add_hash(symbols.payload.view().subspan(r * symbol_bytes, symbol_bytes),
                           ByteView(covered).first(checker.covers.size() * kTagBytes), tag);
    }
  }
  return table;
}

/// The tag table of coded symbols, from that of the source symbols.
Bytes combine_tables(const Symbols& symbols, ByteView source_table) {
  const size_t width = symbols.geometry.source_symbols;
  const size_t row_bytes = source_table.size() / width;
  Bytes table(symbols.count * row_bytes);
  RowList<const uint8_t> in;
  RowList<uint8_t> out;
  append_rows(in, source_table, width);
  append_rows(out, MutableBytes(table), symbols.count);
  field::kernels().combine({symbols.coefficients.data(), width}, in, out, row_bytes);
  return table;
}

}  // namespace

std::vector<Symbols> encode(const Buffer& source, Geometry geometry, ByteView header, std::span<const Checker> checkers,
                            std::span<const Output> outputs, Random& random) {
  std::vector<Symbols> results;
  results.reserve(outputs.size());
  size_t rows = 0;
  size_t tags = 0;
  for (const Output& output : outputs) {
    results.push_back(code_rows(geometry, rows, output.count, random));
    rows += output.count;
    tags += output.count * output.tags.size();
  }
  RM_CHECK(geometry.source_symbols > 0 && source.size() == size_t{geometry.source_symbols} * geometry.symbol_bytes);
  write_payloads(source, geometry, results);

  // Hashing is the cost. Stripes share few checkers, so it is less on the coded symbols. Recoded plans share most.
  Bytes source_table;
  if (geometry.source_symbols * checkers.size() < tags) {
    Symbols uncoded = code_rows(geometry, 0, geometry.source_symbols, random);
    uncoded.payload = source;
    std::vector<uint16_t> all(checkers.size());
    std::iota(all.begin(), all.end(), 0);
    source_table = tag_table(uncoded, header, checkers, all);
  }
  for (size_t o = 0; o < outputs.size(); ++o) {
    const Bytes table = source_table.empty() ? tag_table(results[o], header, checkers, outputs[o].tags)
                                             : combine_tables(results[o], source_table);
    results[o].tags_per_symbol = static_cast<uint32_t>(outputs[o].tags.size());
    results[o].tags = select_tags(table.data(), results[o].count, checkers.size(), outputs[o].tags);
  }
  return results;
}

}  // namespace relaymesh::coding
