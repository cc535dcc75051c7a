#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <vector>

namespace relaymesh::lab {

/// A fixed list of numbers, in which the high ones are found without walking past the low ones.
class Peaks {
 public:
  explicit Peaks(std::span<const double> values = {});

  /// Of the places from `first` up to `end`. Minus infinity if there are none.
  [[nodiscard]] double highest(size_t first, size_t end) const;
  /// Whether the test holds for a place before `end` whose value is `least` or more. Asks in order of place.
  bool any_reaching(double least, size_t end, const std::function<bool(size_t place)>& test) const;

 private:
  size_t leaves_;
  /// A complete binary tree with its root at 1, in which each node is the higher of its two children.
  std::vector<double> tree_;
};

}  // namespace relaymesh::lab
