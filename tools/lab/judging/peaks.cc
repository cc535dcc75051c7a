#include "lab/judging/peaks.h"

#include <algorithm>
#include <bit>
#include <limits>

namespace relaymesh::lab {
namespace {

constexpr double kNone = -std::numeric_limits<double>::infinity();

}  // namespace

Peaks::Peaks(std::span<const double> values) : leaves_(std::bit_ceil(values.size())), tree_(2 * leaves_, kNone) {
  std::ranges::copy(values, tree_.begin() + leaves_);
  for (size_t node = leaves_ - 1; node > 0; --node) tree_[node] = std::max(tree_[2 * node], tree_[2 * node + 1]);
}

double Peaks::highest(size_t first, size_t end) const {
  double peak = kNone;
  for (first += leaves_, end += leaves_; first < end; first /= 2, end /= 2) {
    if (first % 2 == 1) peak = std::max(peak, tree_[first++]);
    if (end % 2 == 1) peak = std::max(peak, tree_[--end]);
  }
  return peak;
}

bool Peaks::any_reaching(double least, size_t end, const std::function<bool(size_t)>& test) const {
  const auto search = [&](const auto& again, size_t node, size_t first, size_t width) -> bool {
    if (first >= end || tree_[node] < least) return false;
    if (width == 1) return test(first);
    return again(again, 2 * node, first, width / 2) || again(again, 2 * node + 1, first + width / 2, width / 2);
  };
  return search(search, 1, 0, leaves_);
}

}  // namespace relaymesh::lab
