#include "field/matrix.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "field/scalar.h"

namespace relaymesh::field {
namespace {

size_t leading_zeros(ByteView row) {
  size_t count = 0;
  for (uint64_t word = 0; count + sizeof word <= row.size(); count += sizeof word) {
    std::memcpy(&word, &row[count], sizeof word);
    if (word != 0) break;
  }
  while (count < row.size() && row[count] == 0) ++count;
  return count;
}

}  // namespace

bool is_zero(ByteView row) { return leading_zeros(row) == row.size(); }

std::optional<size_t> unit_column(ByteView row) {
  const size_t column = leading_zeros(row);
  if (column == row.size() || row[column] != 1 || !is_zero(row.subspan(column + 1))) return std::nullopt;
  return column;
}

Matrix::Matrix(size_t rows, size_t columns)
    : rows_(rows),
      columns_(columns),
      stride_((columns + kRowUnitBytes - 1) / kRowUnitBytes * kRowUnitBytes),
      cells_(rows * stride_) {}

Matrix::Matrix(InputRows rows, size_t columns) : Matrix(rows.size(), columns) {
  for (size_t r = 0; r < rows_; ++r) std::copy_n(rows[r], columns, row(r).begin());
}

void Matrix::apply(InputRows in, OutputRows out, size_t bytes) const {
  RM_CHECK(in.size() == columns_ && out.size() == rows_);
  ShortList<const uint8_t*> dense_rows;
  ShortList<uint8_t*> dense_out;
  for (size_t r = 0; r < rows_; ++r) {
    if (const auto column = unit_column(row(r))) {
      std::copy_n(in[*column], bytes, out[r]);
    } else {
      dense_rows.push_back(row(r).data());
      dense_out.push_back(out[r]);
    }
  }
  if (dense_out.size() == rows_) return kernels().combine(weights(), in, out, bytes);
  if (!dense_out.empty()) kernels().combine(Matrix(dense_rows, columns_).weights(), in, dense_out, bytes);
}

std::optional<size_t> Matrix::pivot_on(size_t index, size_t width, size_t first_row) {
  const size_t column = leading_zeros(row(index).first(width));
  if (column == width) return std::nullopt;
  kernels().eliminate(row(first_row).data(), rows_ - first_row, row(index).data(), column, stride_);
  return column;
}

ShortList<size_t> Matrix::independent_rows() && {
  ShortList<size_t> independent;
  for (size_t r = 0; r < rows_ && independent.size() < columns_; ++r) {
    if (pivot_on(r, columns_, r + 1)) independent.push_back(r);
  }
  return independent;
}

bool Matrix::reduce(size_t width, ShortList<size_t>& order) {
  order.clear();
  for (size_t c = 0; c < width; ++c) order.push_back(c);
  for (size_t r = 0; r < rows_; ++r) {
    const auto column = pivot_on(r, width, 0);
    if (!column) return false;
    if (*column == r) continue;
    std::swap(order[r], order[*column]);
    for (size_t other = 0; other < rows_; ++other) std::swap(row(other)[r], row(other)[*column]);
  }
  return true;
}

std::optional<Matrix> Matrix::inverted() const {
  RM_CHECK(rows_ == columns_);
  Matrix work(rows_, 2 * columns_);
  for (size_t r = 0; r < rows_; ++r) {
    std::copy_n(row(r).data(), columns_, work.row(r).data());
    work.row(r)[columns_ + r] = 1;
  }
  ShortList<size_t> order;
  if (!work.reduce(columns_, order)) return std::nullopt;
  std::optional<Matrix> result(std::in_place, rows_, columns_);
  for (size_t r = 0; r < rows_; ++r) std::copy_n(&work.row(r)[columns_], columns_, result->row(order[r]).data());
  return result;
}

}  // namespace relaymesh::field
