#include <algorithm>

#include "field/instruction_sets.h"
#include "field/scalar.h"

namespace relaymesh::field {
namespace {

void add_multiple(uint8_t* sum, uint8_t weight, const uint8_t* row, size_t bytes) {
  if (weight == 0) return;
  for (size_t i = 0; i < bytes; ++i) sum[i] ^= multiply(weight, row[i]);
}

void combine(Weights weights, InputRows in, OutputRows out, size_t bytes) {
  for (size_t r = 0; r < out.size(); ++r) {
    weights.addends == nullptr ? std::fill_n(out[r], bytes, 0) : std::copy_n(weights.addends[r], bytes, out[r]);
    for (size_t c = 0; c < in.size(); ++c) add_multiple(out[r], weights.row(r)[c], in[c], bytes);
  }
}

void eliminate(uint8_t* rows, size_t count, uint8_t* pivot, size_t column, size_t bytes) {
  const uint8_t scale = inverse(pivot[column]);
  for (size_t i = 0; i < bytes; ++i) pivot[i] = multiply(scale, pivot[i]);
  for (size_t r = 0; r < count; ++r, rows += bytes) {
    if (rows != pivot) add_multiple(rows, rows[column], pivot, bytes);
  }
}

uint8_t dot(const uint8_t* a, const uint8_t* b, size_t bytes) {
  uint8_t sum = 0;
  for (size_t i = 0; i < bytes; ++i) sum ^= multiply(a[i], b[i]);
  return sum;
}

}  // namespace

const Kernels kPortableKernels{"portable", combine, eliminate, dot};

}  // namespace relaymesh::field
