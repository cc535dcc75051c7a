#include "planner/recoding/line_math.h"

#include <array>
#include <cmath>

#include "planner/recoding/full_width.h"

namespace relaymesh::planner::recoding {
namespace {

/// In steps of a fixed length, which the compiler turns into vectors of any width. No two lines may overlap.
template <typename Work>
void for_each_entry(size_t count, Work work) {
  for (size_t at = 0; at < count; at += kLineStep) {
#ifndef __clang__
#pragma GCC ivdep
#endif
    for (size_t lane = 0; lane < kLineStep; ++lane) work(at + lane, lane);
  }
}

void add(double* to, const double* from, size_t count, double factor) {
  for_each_entry(count, [=](size_t at, size_t) { to[at] += from[at] * factor; });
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
  at_full_width([=] { for_each_entry(to.size(), [=](size_t at, size_t) { to[at] += from[at] * from[at]; }); });
}

double sum_of_squares(std::span<const double> line) {
  return at_full_width([=] {
    std::array<double, kLineStep> sums{};
    for_each_entry(line.size(), [&](size_t at, size_t lane) { sums[lane] += line[at] * line[at]; });
    return (sums[0] + sums[4]) + (sums[1] + sums[5]) + (sums[2] + sums[6]) + (sums[3] + sums[7]);
  });
}

}  // namespace relaymesh::planner::recoding
