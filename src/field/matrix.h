#pragma once

#include <optional>

#include "base/bytes.h"
#include "field/kernels.h"

namespace relaymesh::field {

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
  [[nodiscard]] std::vector<size_t> independent_rows() &&;
  /// Of a square matrix. Nothing if it is singular.
  [[nodiscard]] std::optional<Matrix> inverted() const;

 private:
  /// Scales the row to make its first non-zero cell 1, and clears that column in every other row from `first_row`
  /// on. Returns the column, or nothing if the row's first `width` cells are zero.
  std::optional<size_t> pivot_on(size_t index, size_t width, size_t first_row);

  size_t rows_;
  size_t columns_;
  size_t stride_;
  Bytes cells_;  ///< Has one more row than the matrix, as scratch. The padding of each row is zero.
};

/// Where the 1 is, if all other cells are zero.
std::optional<size_t> unit_column(ByteView row);

bool is_zero(ByteView row);

}  // namespace relaymesh::field
