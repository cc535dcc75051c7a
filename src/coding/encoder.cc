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
/// filled, and they are as `TagKey::add_hashes` needs.
Bytes tag_table(const Symbols& symbols, ByteView header, std::span<const Checker> checkers,
                std::span<const uint16_t> wanted) {
  Bytes pads(symbols.count * kTagBytes);
  Bytes table(checkers.size() * pads.size());
  for (const uint16_t place : wanted) {
    const Checker& checker = checkers[place];
    checker.key.write_pads(header, symbols.geometry, checker.covers.size(), symbols.coefficients.view(), pads);
    for (size_t r = 0; r < symbols.count; ++r) {
      std::memcpy(&table[(r * checkers.size() + place) * kTagBytes], &pads[r * kTagBytes], kTagBytes);
    }
  }
  TagKey::add_hashes(symbols, checkers, wanted, table);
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
