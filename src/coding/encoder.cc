#include "coding/encoder.h"

#include <cstring>
#include <numeric>

#include "coding/rows.h"

namespace relaymesh::coding {
namespace {

/// `count` rows of the code from `first` on, with no payload or tags yet.
Symbols code_rows(Geometry geometry, size_t first, uint32_t count, Random& random) {
  const size_t width = geometry.coefficient_bytes();
  Symbols symbols{.geometry = geometry, .count = count, .coefficients = Buffer::allocate(count * width)};
  for (size_t r = 0; r < count; ++r)
    write_code_row(first + r, symbols.coefficients.writable().subspan(r * width, width), geometry, random);
  return symbols;
}

/// Computes a table of tags, with a row for each symbol and a column for each checker. Only the `wanted` columns are
/// filled. `wanted` must ascend, and must include every checker that one of its checkers covers.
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
  // All keys hash one symbol before the next, so that the symbol stays in the CPU's cache.
  for (size_t r = 0; r < symbols.count; ++r) {
    uint8_t* row = &table[r * checkers.size() * kTagBytes];
    for (size_t w = wanted.size(); w-- > 0;) {
      const Checker& checker = checkers[wanted[w]];
      for (size_t c = 0; c < checker.covers.size(); ++c) {
        std::memcpy(&covered[c * kTagBytes], row + checker.covers[c] * kTagBytes, kTagBytes);
      }
      uint8_t* tag = row + wanted[w] * kTagBytes;
      std::memcpy(tag, &pads[w * pad_bytes + r * kTagBytes], kTagBytes);
      checker.key.add_hash(symbols.geometry, symbols.payload.view().subspan(r * symbol_bytes, symbol_bytes),
                           ByteView(covered).first(checker.covers.size() * kTagBytes), tag);
    }
  }
  return table;
}

/// Computes the coded symbols' tag table with no hashing. Tags are linear, so the coefficients that combine the source
/// symbols also combine the rows of their table.
Bytes combine_tables(const Symbols& symbols, ByteView source_table) {
  const size_t width = symbols.geometry.coefficient_bytes();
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
  RM_CHECK(geometry.well_formed() && source.size() == geometry.source_bytes());
  write_payloads(source, geometry, results);

  // Hashing dominates the cost, so tag whichever needs fewer hashes. For stripes, whose outputs share few checkers,
  // that is the coded symbols. For recoded plans, whose outputs share most, it is the source symbols.
  Buffer source_table;
  if (geometry.source_symbols * checkers.size() < tags) {
    Symbols uncoded = code_rows(geometry, 0, geometry.source_symbols, random);
    uncoded.payload = source;
    std::vector<uint16_t> all(checkers.size());
    std::iota(all.begin(), all.end(), 0);
    source_table = all_rows(Buffer::copy_of(tag_table(uncoded, header, checkers, all)), uncoded.count, geometry);
  }
  for (size_t o = 0; o < outputs.size(); ++o) {
    const Bytes table = source_table.empty() ? tag_table(results[o], header, checkers, outputs[o].tags)
                                             : combine_tables(results[o], source_table.view());
    results[o].tags_per_symbol = static_cast<uint32_t>(outputs[o].tags.size());
    results[o].tags = select_tags(table.data(), results[o].count, checkers.size(), outputs[o].tags);
  }
  return results;
}

}  // namespace relaymesh::coding
