#include "coding/recoder.h"

#include "coding/rows.h"

namespace relaymesh::coding {
namespace {

/// All the rows of weights for `count` symbols, from `inputs` rows.
Buffer draw_rows(size_t count, size_t inputs, Geometry geometry, Random& random) {
  Buffer first_rows = Buffer::allocate(count * inputs);
  random.fill(first_rows.writable());
  return all_rows(first_rows, count, geometry);
}

RowList<const uint8_t> listed(const Buffer& rows, size_t count) {
  RowList<const uint8_t> list;
  append_rows(list, rows.view(), count);
  return list;
}

/// The same, where any few of the symbols are as independent as their number and the inputs allow. Symbols drawn apart
/// would now and then lose a rank wherever a plan splits and joins again.
Buffer draw_weights(size_t count, size_t inputs, Geometry geometry, Random& random) {
  if (count == 0) return {};
  const size_t parts = geometry.element_bytes();
  const size_t free = std::min(count, inputs / parts);
  Buffer drawn;
  do {
    drawn = draw_rows(free, inputs, geometry, random);
  } while (field::Matrix(listed(drawn, free * parts), inputs).independent_rows().size() < free * parts);
  if (count == free) return drawn;

  Buffer first_rows = Buffer::allocate(count * inputs);
  RowList<uint8_t> out;
  append_rows(out, first_rows.writable(), count);
  field::Matrix code(count, inputs);
  for (size_t r = 0; r < count; ++r) write_code_row(r, code.row(r), geometry, random);
  code.apply(listed(drawn, inputs), out, inputs);
  return all_rows(first_rows, count, geometry);
}

/// A link's symbols travel and are used together, so only their span matters. This makes its echelon basis: of n
/// input rows, each of m then takes n - m products.
class Mixer {
 public:
  /// With no weights, the span is that of all the inputs.
  Mixer(field::InputRows weights, size_t inputs, Geometry geometry, Random& random)
      : parts_(geometry.element_bytes()), weights_(weights, inputs) {
    // Only rows past the end of the Cauchy code can be dependent.
    while (!weights_.reduce(inputs, order_)) {
      const Buffer drawn = draw_rows(weights.size() / parts_, inputs, geometry, random);
      weights_ = field::Matrix(listed(drawn, weights.size()), inputs);
    }
    // The two rows of a wide symbol find their pivots in the two of one input, but perhaps in the wrong order.
    for (size_t r = 0; geometry.wide && r < weights_.rows(); r += 2) {
      if (order_[r] < order_[r + 1]) continue;
      std::swap(order_[r], order_[r + 1]);
      std::ranges::swap_ranges(weights_.row(r), weights_.row(r + 1));
    }
  }

  [[nodiscard]] size_t symbols() const { return rows() / parts_; }
  [[nodiscard]] Buffer mix_all_rows(field::InputRows inputs, size_t row_bytes) const {
    return mix(inputs, row_bytes, 1);
  }
  [[nodiscard]] Buffer mix_first_rows(field::InputRows inputs, size_t row_bytes) const {
    return mix(inputs, row_bytes, parts_);
  }

 private:
  [[nodiscard]] size_t rows() const { return weights_.rows() == 0 ? order_.size() : weights_.rows(); }

  [[nodiscard]] Buffer mix(field::InputRows inputs, size_t row_bytes, size_t step) const {
    RowList<const uint8_t> pivots;
    RowList<const uint8_t> others;
    for (size_t r = 0; r < rows(); r += step) pivots.push_back(inputs[order_[r]]);
    for (size_t r = rows(); r < order_.size(); ++r) others.push_back(inputs[order_[r]]);
    Buffer mixed = Buffer::allocate(pivots.size() * row_bytes);
    RowList<uint8_t> out;
    append_rows(out, mixed.writable(), pivots.size());
    const field::Weights rest =
        others.empty() ? field::Weights{nullptr, 0, pivots.data()}
                       : field::Weights{&weights_.row(0)[rows()], weights_.weights().stride * step, pivots.data()};
    field::kernels().combine(rest, others, out, row_bytes);
    return mixed;
  }

  size_t parts_;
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
  const size_t parts = geometry.element_bytes();
  const auto rows_to_draw = [&](const Output& output) {
    return output.count * parts < in.size() ? output.count * parts : 0;
  };
  size_t total = 0;
  for (const Output& output : outputs) total += rows_to_draw(output);
  const Buffer weights = draw_weights(total / parts, in.size(), geometry, random);
  const RowList<const uint8_t> rows = listed(weights, total);

  for (size_t o = 0, first = 0; o < outputs.size(); first += rows_to_draw(outputs[o++])) {
    if (outputs[o].count == 0) continue;
    const Mixer mixer(field::InputRows(rows).subspan(first, rows_to_draw(outputs[o])), in.size(), geometry, random);
    const Buffer all_tags = mixer.mix_first_rows(in.tags, row_tags * kTagBytes);
    results[o] = {.geometry = geometry,
                  .count = static_cast<uint32_t>(mixer.symbols()),
                  .tags_per_symbol = static_cast<uint32_t>(outputs[o].tags.size()),
                  .coefficients = mixer.mix_first_rows(in.coefficients, geometry.coefficient_bytes()),
                  .tags = select_tags(all_tags.data(), mixer.symbols(), row_tags, outputs[o].tags),
                  .payload = mixer.mix_all_rows(in.payloads, geometry.symbol_bytes / parts)};
  }
  return results;
}

}  // namespace relaymesh::coding
