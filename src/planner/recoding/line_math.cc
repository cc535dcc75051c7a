#include "planner/recoding/line_math.h"

#include <cmath>

namespace relaymesh::planner::recoding {
namespace {

using Lanes = double __attribute__((vector_size(32), aligned(8), may_alias));

Lanes* lanes(double* at) { return reinterpret_cast<Lanes*>(at); }
const Lanes* lanes(const double* at) { return reinterpret_cast<const Lanes*>(at); }

#ifdef __x86_64__
/// Without FMA, which would round differently.
template <typename Loop>
__attribute__((target("avx2"), flatten)) auto with_avx2(Loop loop) {
  return loop();
}
#endif

template <typename Loop>
auto at_full_width(Loop loop) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return with_avx2(loop);
#endif
  return loop();
}

void add(double* to, const double* from, size_t count, double factor) {
  for (size_t at = 0; at < count; at += kLineStep) {
    lanes(to + at)[0] += lanes(from + at)[0] * factor;
    lanes(to + at)[1] += lanes(from + at)[1] * factor;
  }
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
    for (size_t at = 0; at < to.size(); at += kLineStep / 2) *lanes(&to[at]) += *lanes(from + at) * *lanes(from + at);
  });
}

double sum_of_squares(std::span<const double> line) {
  return at_full_width([=] {
    Lanes even{};
    Lanes odd{};
    for (size_t at = 0; at < line.size(); at += kLineStep) {
      even += lanes(&line[at])[0] * lanes(&line[at])[0];
      odd += lanes(&line[at])[1] * lanes(&line[at])[1];
    }
    even += odd;
    return even[0] + even[1] + even[2] + even[3];
  });
}

}  // namespace relaymesh::planner::recoding
