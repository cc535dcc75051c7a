#include "custody/compression/frames.h"

#include <zstd.h>

#include <array>

#include "custody/compression/markup.h"

namespace relaymesh::custody {
namespace {

constexpr int kLevel = 1;
constexpr size_t kSampleRuns = 8;
constexpr size_t kSampleRunBytes = 32;

}  // namespace

bool looks_compressible(std::span<const Buffer> chunk) {
  constexpr size_t kSampleBytes = kSampleRuns * kSampleRunBytes;
  if (size_of(chunk) < kSampleBytes) return false;
  const ByteView bytes = std::ranges::max_element(chunk, {}, &Buffer::size)->view();
  if (bytes.size() < kSampleBytes) return true;
  std::array<uint16_t, 256> seen{};
  size_t equal_pairs = 0;
  for (size_t run = 0; run < kSampleRuns; ++run) {
    for (const uint8_t byte : bytes.subspan(run * (bytes.size() / kSampleRuns), kSampleRunBytes)) {
      equal_pairs += seen[byte]++;
    }
  }
  // In random bytes one pair in 256 is equal. Half as many again is five standard deviations away.
  return equal_pairs > kSampleBytes * kSampleBytes / 2 / 256 * 3 / 2;
}

std::optional<Buffer> pack(std::span<const Buffer> chunk) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const Buffer whole = flatten(chunk);
  Buffer frame = Buffer::allocate(whole.size() - whole.size() / 32);
  const size_t size =
      ZSTD_compressCCtx(context.get(), frame.writable().data(), frame.size(), whole.data(), whole.size(), kLevel);
  if (ZSTD_isError(size) != 0) return std::nullopt;
  // A slice would keep the whole allocation in memory until it is acknowledged.
  return Buffer::copy_of(frame.view().first(size));
}

std::optional<Buffer> unpack(std::span<const Buffer> frame, size_t size, Buffer& dictionary) {
  if (markup::is_frame(frame)) return markup::unpack(frame, size, dictionary);
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const Buffer whole = flatten(frame);
  Buffer chunk = Buffer::allocate(size);
  if (ZSTD_decompressDCtx(context.get(), chunk.writable().data(), size, whole.data(), whole.size()) != size) {
    return std::nullopt;
  }
  return chunk;
}

}  // namespace relaymesh::custody
