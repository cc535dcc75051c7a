#include "coding/recoder.h"

#include "coding/rows.h"

namespace relaymesh::coding {
namespace {

/// `count` rows of random weights, of which any few are as independent as their number and width allow. Rows drawn
/// apart would lose a rank one time in 256 wherever a plan splits and joins again.
Buffer draw_weights(size_t count, size_t width, Random& random) {
  Buffer cells = Buffer::allocate(count * width);
  const size_t free = std::min(count, width);
  RowList<const uint8_t> drawn;
  append_rows(drawn, cells.view().first(free * width), free);
  do {
    random.fill(cells.writable().first(free * width));
  } while (field::Matrix(drawn, width).independent_rows().size() < free);
  if (count == free) return cells;

  field::Matrix code(count - free, free);
  for (size_t r = 0; r < code.rows(); ++r) write_code_row(free + r, code.row(r), random);
  RowList<uint8_t> coded;
  append_rows(coded, cells.writable().subspan(free * width), code.rows());
  code.apply(drawn, coded, width);
  return cells;
}

/// A link's symbols travel and are used together, so only their span matters. This makes its echelon basis: of n
/// inputs, each of m symbols then takes n - m products.
class Mixer {
 public:
  /// With no weights, the span is that of all the inputs.
  Mixer(field::InputRows weights, size_t inputs, Random& random) : weights_(weights, inputs) {
    // Only rows past the end of the Cauchy code can be dependent.
    while (!weights_.reduce(inputs, order_)) {
      for (size_t r = 0; r < weights_.rows(); ++r) random.fill(weights_.row(r));
    }
  }

  [[nodiscard]] size_t count() const { return weights_.rows() == 0 ? order_.size() : weights_.rows(); }

  [[nodiscard]] Buffer mix(field::InputRows inputs, size_t row_bytes) const {
    RowList<const uint8_t> in;
    for (const size_t input : order_) in.push_back(inputs[input]);
    Buffer mixed = Buffer::allocate(count() * row_bytes);
    RowList<uint8_t> out;
    append_rows(out, mixed.writable(), count());
    const field::Weights rest = weights_.rows() == 0
                                    ? field::Weights{nullptr, 0, in.data()}
                                    : field::Weights{&weights_.row(0)[count()], weights_.weights().stride, in.data()};
    field::kernels().combine(rest, field::InputRows(in).subspan(count()), out, row_bytes);
    return mixed;
  }

 private:
  field::Matrix weights_;
  field::ShortList<size_t> order_;
};

}  // namespace

std::vector<Symbols> recode(std::span<const Symbols> inputs, std::span<const Output> outputs, Random& random) {
  std::vector<Symbols> results(outputs.size());
  const Rows in = basis(inputs);
  if (in.size() == 0) return results;
  const uint32_t row_tags = inputs.front().tags_per_symbol;
  if (std::ranges::any_of(inputs, [&](const Symbols& input) { return input.tags_per_symbol != row_tags; })) {
    return results;
  }
  const Geometry geometry = inputs.front().geometry;
  const auto rows_to_draw = [&](const Output& output) { return output.count < in.size() ? output.count : 0; };
  size_t total = 0;
  for (const Output& output : outputs) total += rows_to_draw(output);
  const Buffer weights = draw_weights(total, in.size(), random);
  RowList<const uint8_t> rows;
  append_rows(rows, weights.view(), total);

  for (size_t o = 0, first = 0; o < outputs.size(); first += rows_to_draw(outputs[o++])) {
    if (outputs[o].count == 0) continue;
    const Mixer mixer(field::InputRows(rows).subspan(first, rows_to_draw(outputs[o])), in.size(), random);
    const Buffer all_tags = mixer.mix(in.tags, row_tags * kTagBytes);
    results[o] = {.geometry = geometry,
                  .count = static_cast<uint32_t>(mixer.count()),
                  .tags_per_symbol = static_cast<uint32_t>(outputs[o].tags.size()),
                  .coefficients = mixer.mix(in.coefficients, geometry.source_symbols),
                  .tags = select_tags(all_tags.data(), mixer.count(), row_tags, outputs[o].tags),
                  .payload = mixer.mix(in.payloads, geometry.symbol_bytes)};
  }
  return results;
}

}  // namespace relaymesh::coding
