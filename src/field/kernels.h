#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace relaymesh::field {

using InputRows = std::span<const uint8_t* const>;
using OutputRows = std::span<uint8_t* const>;

/// `eliminate` and `dot` take rows whose length is a multiple of this.
inline constexpr size_t kRowUnitBytes = 64;
/// The most that `combine` takes.
inline constexpr size_t kMaxInputRows = 128;

/// Rows of weights, `stride` bytes apart.
struct Weights {
  const uint8_t* data;
  size_t stride;
  /// If not null, one further input for each output, whose weight is 1 there and 0 in the others.
  const uint8_t* const* addends = nullptr;

  [[nodiscard]] const uint8_t* row(size_t index) const { return data + index * stride; }
  [[nodiscard]] Weights from_row(size_t index) const {
    return {row(index), stride, addends == nullptr ? nullptr : addends + index};
  }
};

inline constexpr size_t kBlockRows = 64;
inline constexpr size_t kBlockLanes = 256;
inline constexpr size_t kBlockSums = 4;

/// Weights for a *block*, which is rows of lanes. For each of several sums, a byte's weight is its row's times its
/// lane's.
struct BlockKey {
  uint8_t lanes[kBlockSums][kBlockLanes];
  uint8_t rows[kBlockSums][kBlockRows];
};

/// The loops over many bytes, for one instruction set. No pointer needs any alignment.
struct Kernels {
  std::string_view name;
  /// out[r] = addends[r] + the sum over c of weights[r][c] * in[c], for rows of any length. No output overlaps an
  /// input.
  void (*combine)(Weights weights, InputRows in, OutputRows out, size_t bytes);
  /// Scales `pivot` to make pivot[column] 1, which must not be 0. Then adds row[column] * pivot to each of `count`
  /// rows that lie back to back, except to the pivot if it is among them.
  void (*eliminate)(uint8_t* rows, size_t count, uint8_t* pivot, size_t column, size_t bytes);
  /// The sum over i of a[i] * b[i].
  uint8_t (*dot)(const uint8_t* a, const uint8_t* b, size_t bytes);
  /// Writes each block's sums under every key in turn. A block may be cut short anywhere. Null where `combine` and
  /// `dot` are as quick, one key at a time.
  void (*weigh_blocks)(std::span<const BlockKey* const> keys, std::span<const std::span<const uint8_t>> blocks,
                       uint8_t* sums) = nullptr;
};

/// Those that this CPU runs, fastest first.
std::vector<const Kernels*> supported_kernels();

/// The fastest, unless others were chosen.
const Kernels& kernels();
/// For tests and benchmarks. No other thread may be using the field.
void choose_kernels(const Kernels& chosen);

}  // namespace relaymesh::field
