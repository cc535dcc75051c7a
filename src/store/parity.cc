#include "store/parity.h"

#include <algorithm>
#include <bit>

#include "store/checksum.h"

namespace relaymesh::store {
namespace {

Bytes xor_of_rows(ByteView bytes, size_t width) {
  Bytes sum(width);
  for (size_t at = 0; at < bytes.size(); ++at) sum[at & (width - 1)] ^= bytes[at];
  return sum;
}

}  // namespace

Bytes with_parity(ByteView before, ByteView after) {
  const size_t width = std::bit_floor(std::clamp<size_t>((before.size() + after.size()) / 8, 1, kWidestRow));
  Bytes whole(before.size() + width + after.size());
  std::ranges::copy(before, whole.begin());
  std::ranges::copy_backward(after, whole.end());
  const Bytes sum = xor_of_rows(whole, width);
  for (size_t at = before.size(); at < before.size() + width; ++at) whole[at] = sum[at % width];
  return whole;
}

std::optional<Bytes> mend_part(ByteView whole, size_t offset, size_t size, uint64_t checksum) {
  // Only the checksum tells which width and which row are the right ones.
  for (size_t width = kWidestRow; width > 0 && offset + size <= whole.size(); width /= 2) {
    const Bytes error = xor_of_rows(whole, width);
    for (size_t row = offset - offset % width; row < offset + size; row += width) {
      const ByteView damaged = whole.subspan(offset, size);
      Bytes part(damaged.begin(), damaged.end());
      for (size_t at = std::max(row, offset); at < std::min(row + width, offset + size); ++at)
        part[at - offset] ^= error[at - row];
      if (store::checksum(part) == checksum) return part;
    }
    // No row was narrower.
    if (width * 32 < whole.size()) break;
  }
  return std::nullopt;
}

}  // namespace relaymesh::store
