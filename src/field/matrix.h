#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "base/bytes.h"
#include "field/kernels.h"

namespace relaymesh::field {

/// One item for each row. For few rows, allocating would take longer than the arithmetic.
template <typename Item>
class ShortList : public boost::container::small_vector<Item, 32> {
 public:
  /// Boost's own iterators do not declare themselves contiguous.
  operator std::span<const Item>() const {
    return {this->data(), this->size()};
  }  // NOLINT(google-explicit-constructor)
};

/// A small dense matrix. It starts as zeros.
class Matrix {
 public:
  Matrix(size_t rows, size_t columns);
  /// Copies `columns` bytes from each row.
  Matrix(InputRows rows, size_t columns);

  [[nodiscard]] size_t rows() const { return rows_; }
  [[nodiscard]] size_t columns() const { return columns_; }
  [[nodiscard]] MutableBytes row(size_t index) { return {cells_.data() + index * stride_, columns_}; }
  [[nodiscard]] ByteView row(size_t index) const { return {cells_.data() + index * stride_, columns_}; }
  [[nodiscard]] Weights weights() const { return {cells_.data(), stride_}; }

  /// out = this * in, for rows of `bytes`. A unit row costs only a copy.
  void apply(InputRows in, OutputRows out, size_t bytes) const;

  /// The rows that no earlier ones add up to, in order. Their number is the rank.
  [[nodiscard]] ShortList<size_t> independent_rows() &&;
  /// Makes the first columns a unit matrix, by adding and scaling rows and by swapping among the first `width`
  /// columns. `order` gets where each of those came from. Fails if the rows are dependent in those columns.
  [[nodiscard]] bool reduce(size_t width, ShortList<size_t>& order);
  /// Of a square matrix. Nothing if it is singular.
  [[nodiscard]] std::optional<Matrix> inverted() const;

 private:
  /// Scales the row to make its first non-zero cell 1, and clears that column in every other row from `first_row`
  /// on. Returns the column, or nothing if the row's first `width` cells are zero.
  std::optional<size_t> pivot_on(size_t index, size_t width, size_t first_row);

  size_t rows_;
  size_t columns_;
  size_t stride_;
  /// The padding of each row is zero.
  boost::container::small_vector<uint8_t, 8 * kRowUnitBytes> cells_;
};

/// Where the 1 is, if all other cells are zero.
std::optional<size_t> unit_column(ByteView row);

bool is_zero(ByteView row);

}  // namespace relaymesh::field
