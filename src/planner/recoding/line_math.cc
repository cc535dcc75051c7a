#include "planner/recoding/line_math.h"

#include <cmath>

#include "planner/recoding/full_width.h"

namespace relaymesh::planner::recoding {
namespace {

using Lanes = double __attribute__((vector_size(kLineStep * sizeof(double)), aligned(8), may_alias));

Lanes* lanes(double* at) { return reinterpret_cast<Lanes*>(at); }
const Lanes* lanes(const double* at) { return reinterpret_cast<const Lanes*>(at); }

void add(double* to, const double* from, size_t count, double factor) {
  for (size_t at = 0; at < count; at += kLineStep) *lanes(to + at) += *lanes(from + at) * factor;
}

}  // namespace

void add_multiple(std::span<double> to, const double* from, double factor) {
  at_full_width([=] { add(to.data(), from, to.size(), factor); });
}

size_t substitute(std::span<double> lines, size_t stride, std::span<const double> solved, size_t place, double noise) {
  return at_full_width([=] {
    size_t count = 0;
    for (double* line = lines.data(); line < lines.data() + lines.size(); line += stride) {
      const double factor = line[place];
      if (std::abs(factor) < noise || line == solved.data()) continue;
      add(line, solved.data(), solved.size(), factor);
      line[place] = solved[place] * factor;
      ++count;
    }
    return count;
  });
}

void add_squares(std::span<double> to, const double* from) {
  at_full_width([=] {
    for (size_t at = 0; at < to.size(); at += kLineStep) *lanes(&to[at]) += *lanes(from + at) * *lanes(from + at);
  });
}

double sum_of_squares(std::span<const double> line) {
  return at_full_width([=] {
    Lanes sums{};
    for (size_t at = 0; at < line.size(); at += kLineStep) sums += *lanes(&line[at]) * *lanes(&line[at]);
    return (sums[0] + sums[4]) + (sums[1] + sums[5]) + (sums[2] + sums[6]) + (sums[3] + sums[7]);
  });
}

}  // namespace relaymesh::planner::recoding
