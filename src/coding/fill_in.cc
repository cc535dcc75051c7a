#include "coding/fill_in.h"

#include "coding/rows.h"

namespace relaymesh::coding {
namespace {

Symbols last_rows(Geometry geometry, uint32_t count) {
  const size_t width = geometry.coefficient_bytes();
  Symbols symbols{.geometry = geometry, .count = count, .coefficients = Buffer::allocate(count * width)};
  for (size_t r = 0; r < count; ++r)
    write_cauchy_row(kCauchyRows - 1 - r, symbols.coefficients.writable().subspan(r * width, width), geometry);
  return symbols;
}

}  // namespace

Buffer fill_in_payloads(const Buffer& source, Geometry geometry, uint32_t count) {
  RM_CHECK(count > 0 && count <= geometry.source_symbols && source.size() == geometry.source_bytes());
  Symbols symbols = last_rows(geometry, count);
  write_payloads(source, geometry, {&symbols, 1});
  return symbols.payload;
}

std::optional<Symbols> fill_in_symbols(Geometry geometry, Buffer payloads) {
  if (payloads.empty() || payloads.size() > geometry.source_bytes() || payloads.size() % geometry.symbol_bytes != 0)
    return std::nullopt;
  Symbols symbols = last_rows(geometry, static_cast<uint32_t>(payloads.size() / geometry.symbol_bytes));
  symbols.payload = std::move(payloads);
  return symbols;
}

}  // namespace relaymesh::coding
