#include "coding/recoder.h"

#include "coding/rows.h"

namespace relaymesh::coding {
namespace {

/// Fills `count` rows from `first` on with weights that are uniformly random, given that they are independent.
void draw_weights(field::Matrix& weights, size_t first, size_t count, Random& random) {
  Bytes drawn(count * weights.columns());
  std::vector<const uint8_t*> rows;
  append_rows(rows, ByteView(drawn), count);
  do {
    random.fill(drawn);
  } while (field::Matrix(rows, weights.columns()).independent_rows().size() < count);
  for (size_t r = 0; r < count; ++r) std::copy_n(rows[r], weights.columns(), weights.row(first + r).begin());
}

}  // namespace

std::vector<Symbols> recode(std::span<const Symbols> inputs, std::span<const Output> outputs, Random& random) {
  std::vector<Symbols> results(outputs.size());
  const Rows in = basis(inputs);
  if (in.size() == 0) return results;
  const Geometry geometry = inputs.front().geometry;
  const uint32_t row_tags = inputs.front().tags_per_symbol;
  if (std::ranges::any_of(inputs, [&](const Symbols& input) { return input.tags_per_symbol != row_tags; })) {
    return results;
  }

  std::vector<uint8_t*> coefficients;
  std::vector<uint8_t*> payloads;
  for (size_t o = 0; o < outputs.size(); ++o) {
    const size_t count = std::min<size_t>(outputs[o].count, in.size());
    results[o] = {.geometry = geometry,
                  .count = static_cast<uint32_t>(count),
                  .tags_per_symbol = static_cast<uint32_t>(outputs[o].tags.size()),
                  .coefficients = Buffer::allocate(count * geometry.source_symbols),
                  .payload = Buffer::allocate(count * geometry.symbol_bytes)};
    append_rows(coefficients, results[o].coefficients.writable(), count);
    append_rows(payloads, results[o].payload.writable(), count);
  }
  Bytes all_tags(payloads.size() * row_tags * kTagBytes);
  std::vector<uint8_t*> tags;
  append_rows(tags, MutableBytes(all_tags), payloads.size());

  field::Matrix weights(payloads.size(), in.size());
  for (size_t o = 0, first = 0; o < outputs.size(); first += results[o++].count) {
    draw_weights(weights, first, results[o].count, random);
  }
  const auto combine = field::kernels().combine;
  combine(weights.weights(), in.coefficients, coefficients, geometry.source_symbols);
  combine(weights.weights(), in.tags, tags, row_tags * kTagBytes);
  combine(weights.weights(), in.payloads, payloads, geometry.symbol_bytes);
  for (size_t o = 0, first = 0; o < outputs.size(); first += results[o++].count) {
    results[o].tags =
        select_tags(all_tags.data() + first * row_tags * kTagBytes, results[o].count, row_tags, outputs[o].tags);
  }
  return results;
}

}  // namespace relaymesh::coding
