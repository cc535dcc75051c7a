#include "custody/compression/markup.h"

#include <zstd.h>

#include "base/codec.h"
#include "custody/compression/blocks.h"
#include "store/segments.h"

namespace relaymesh::custody::markup {
namespace {

/// On markup it is as fast as level 1.
constexpr int kMarkupLevel = 3;
/// Markup is new if zstd leaves more than this many bytes, and one in this many.
constexpr size_t kNewMarkupBytes = 32;
/// With a dictionary zstd uses its small tables, which suit no larger chunk.
constexpr size_t kMostBytesWithDictionary = 64 * 1024;
constexpr std::array<size_t, kClasses> kBits{4, 6, 7, 8};
/// Every zstd frame begins with it, so it is not sent.
constexpr uint32_t kMagic = ZSTD_MAGICNUMBER;
constexpr uint64_t kFrameFlag = 1;
constexpr uint64_t kLessonFlag = 2;
constexpr int kFlagBits = 2;

constexpr auto kCodes = [] {
  std::array<std::array<uint8_t, 256>, kAlphabets.size()> codes{};
  for (size_t i = 0; i < codes.size(); ++i) {
    for (size_t code = 0; code < kAlphabets[i].size(); ++code) codes[i][kAlphabets[i][code]] = code;
  }
  return codes;
}();

/// The characters of each two codes.
template <size_t kClass>
constexpr auto kPairs = [] {
  constexpr std::string_view kAlphabet = kAlphabets[kClass];
  std::array<uint16_t, kAlphabet.size() * kAlphabet.size()> pairs{};
  for (size_t i = 0; i < pairs.size(); ++i)
    pairs[i] = kAlphabet[i % kAlphabet.size()] | kAlphabet[i / kAlphabet.size()] << 8;
  return pairs;
}();

size_t packed_bytes(size_t characters, size_t its_class) { return (characters * kBits[its_class] + 7) / 8; }

/// Eight characters at a time, from the lowest bit up. The padding is zero.
template <size_t kClass>
void pack_pool(ByteView pool, uint8_t*& out) {
  constexpr size_t kWidth = kBits[kClass];
  for (size_t done = 0; done < pool.size(); done += 8) {
    uint64_t word = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < 8; ++i) {
      uint64_t code = pool.data()[done + i];
      if constexpr (kClass < kCodes.size()) code = kCodes[kClass][code];
      word |= code << (i * kWidth);
    }
    std::memcpy(out + done / 8 * kWidth, &word, sizeof word);
  }
  if (const size_t bits = pool.size() * kWidth; bits % 8 != 0) out[bits / 8] &= (1U << bits % 8) - 1;
  out += packed_bytes(pool.size(), kClass);
}

/// Returns where the pool's characters begin.
template <size_t kClass>
const uint8_t* unpack_pool(const uint8_t*& in, size_t characters, uint8_t*& out) {
  constexpr size_t kWidth = kBits[kClass];
  const uint8_t* const from = std::exchange(in, in + packed_bytes(characters, kClass));
  uint8_t* const to = std::exchange(out, out + characters);
  for (size_t done = 0; done < characters; done += 8) {
    uint64_t word = 0;
    std::memcpy(&word, from + done / 8 * kWidth, sizeof word);
#pragma GCC unroll 4
    for (size_t i = 0; i < 8; i += 2) {
      uint16_t pair = word >> (i * kWidth) & ((1U << 2 * kWidth) - 1);
      if constexpr (kClass < kAlphabets.size()) {
        pair = kPairs<kClass>[pair];
      } else {
        pair = (pair & 0x7f) | (pair >> kWidth << 8);
      }
      std::memcpy(to + done + i, &pair, sizeof pair);
    }
  }
  return to;
}

struct Workspace {
  struct Value {
    uint32_t its_class : 2;
    uint32_t bytes : 30;
  };

  std::array<uint8_t, sizeof kMagic + ZSTD_COMPRESSBOUND(store::kChunkBytes) + kSlackBytes> frame;
  std::array<uint8_t, store::kChunkBytes + kSlackBytes> markup;
  std::array<uint8_t, store::kChunkBytes + kSlackBytes> pools;
  std::array<Value, store::kChunkBytes> values;
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> packing{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> unpacking{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

Workspace& workspace() {
  thread_local const auto space = std::make_unique_for_overwrite<Workspace>();
  return *space;
}

/// Without the magic number. Empty if zstd lacks the memory.
ByteView squeeze(ByteView markup, const ZSTD_CDict* dictionary) {
  Workspace& space = workspace();
  ZSTD_CCtx* const context = space.packing.get();
  ZSTD_CCtx_reset(context, ZSTD_reset_session_only);
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, kMarkupLevel);
  ZSTD_CCtx_setParameter(context, ZSTD_c_contentSizeFlag, 0);
  ZSTD_CCtx_refCDict(context, dictionary);
  const size_t size = ZSTD_compress2(context, space.frame.data(), space.frame.size(), markup.data(), markup.size());
  return ZSTD_isError(size) != 0 ? ByteView() : ByteView(space.frame).first(size).subspan(sizeof kMagic);
}

Buffer joined(const Buffer& dictionary, ByteView lesson) {
  return flatten(std::array{dictionary, Buffer::copy_of(lesson)});
}

bool may_learn(const Buffer& dictionary, size_t chunk_bytes, size_t markup_bytes) {
  return chunk_bytes <= kMostLessonBytes && dictionary.size() + markup_bytes <= kMostDictionaryBytes;
}

}  // namespace

std::optional<Buffer> Packer::pack(std::span<const Buffer> chunk, bool is_first) {
  const size_t chunk_bytes = size_of(chunk);
  const auto [markup, headers, pools] = split(chunk, is_first, carry_);
  const ByteView squeezed = squeeze(markup, chunk_bytes <= kMostBytesWithDictionary ? digested_.get() : nullptr);
  // The room is kept for markup that is new, so a kind of message that comes late is learned too.
  const bool is_new = squeezed.size() > kNewMarkupBytes + markup.size() / kNewMarkupBytes;
  const bool is_lesson = is_first && is_new && may_learn(dictionary_, chunk_bytes, markup.size());
  Writer start;
  start.varint(headers.size() << kFlagBits | (is_lesson ? kLessonFlag : 0) | kFrameFlag);
  size_t bytes = start.view().size() + squeezed.size() + headers.size();
  for (size_t i = 0; i < kClasses; ++i) bytes += packed_bytes(pools[i].size(), i);
  if (squeezed.empty() || bytes >= chunk_bytes) return std::nullopt;

  Buffer frame = Buffer::allocate(bytes + sizeof(uint64_t));
  uint8_t* out = frame.writable().data();
  for (const ByteView part : {start.view(), squeezed, headers}) out = std::copy_n(part.data(), part.size(), out);
  pack_pool<0>(pools[0], out);
  pack_pool<1>(pools[1], out);
  pack_pool<2>(pools[2], out);
  std::copy_n(pools[3].data(), pools[3].size(), out);
  if (is_lesson) {
    dictionary_ = joined(dictionary_, markup);
    digested_ = {ZSTD_createCDict(dictionary_.data(), dictionary_.size(), kMarkupLevel), ZSTD_freeCDict};
  }
  return frame.slice(0, bytes);
}

std::optional<Buffer> unpack(std::span<const Buffer> frame, size_t size, Buffer& dictionary) {
  RM_CHECK(size <= store::kChunkBytes);
  if (size_of(frame) > size) return std::nullopt;
  Workspace& space = workspace();
  uint8_t* end = &space.frame[sizeof kMagic];
  for (const Buffer& piece : frame) end = std::copy_n(piece.data(), piece.size(), end);
  Reader start({&space.frame[sizeof kMagic], end});
  const uint64_t flags = start.varint();
  if (!start.ok()) return std::nullopt;

  uint8_t* const squeezed = end - start.remaining() - sizeof kMagic;
  std::memcpy(squeezed, &kMagic, sizeof kMagic);
  const size_t squeezed_bytes = ZSTD_findFrameCompressedSize(squeezed, end - squeezed);
  if (ZSTD_isError(squeezed_bytes) != 0) return std::nullopt;
  const size_t markup_bytes = ZSTD_decompress_usingDict(space.unpacking.get(), space.markup.data(), size, squeezed,
                                                        squeezed_bytes, dictionary.data(), dictionary.size());
  Reader rest({squeezed + squeezed_bytes, end});
  Reader headers(rest.raw(flags >> kFlagBits));
  if (ZSTD_isError(markup_bytes) != 0 || !rest.ok()) return std::nullopt;

  // Each value adds its bytes less its zero, so no part of the output can be longer than the whole.
  std::array<size_t, kClasses> characters{};
  size_t whole_bytes = markup_bytes;
  Workspace::Value* last_value = space.values.data();
  while (headers.remaining() > 0) {
    const auto header = headers.fixed<uint8_t>();
    uint32_t bytes = header % (1U << kLengthBits);
    if (bytes == 0) bytes = headers.varint(size);
    if (bytes == 0) return std::nullopt;
    *last_value++ = {static_cast<uint32_t>(header >> kLengthBits), bytes};
    characters[header >> kLengthBits] += bytes;
    whole_bytes += bytes - 1;
  }
  size_t pool_bytes = 0;
  for (size_t i = 0; i < kClasses; ++i) pool_bytes += packed_bytes(characters[i], i);
  const size_t values = last_value - space.values.data();
  if (whole_bytes != size || values > markup_bytes || pool_bytes != rest.remaining()) return std::nullopt;

  const uint8_t* in = end - pool_bytes;
  uint8_t* unpacked = space.pools.data();
  std::array pools{unpack_pool<0>(in, characters[0], unpacked), unpack_pool<1>(in, characters[1], unpacked),
                   unpack_pool<2>(in, characters[2], unpacked), in};
  Buffer chunk = Buffer::allocate(size + kSlackBytes);
  uint8_t* out = chunk.writable().data();
  const ByteView markup(space.markup.data(), markup_bytes);
  const uint8_t* unwritten = markup.data();
  const Workspace::Value* value = space.values.data();
  const bool has_enough = for_each_byte(unwritten, unwritten + markup_bytes, 0, [&](const uint8_t* zero) {
    if (value == last_value) return false;
    const Workspace::Value next = *value++;
    append<64>(out, unwritten, zero - unwritten);
    unwritten = zero + 1;
    append<32>(out, std::exchange(pools[next.its_class], pools[next.its_class] + next.bytes), next.bytes);
    return true;
  });
  if (!has_enough || value != last_value) return std::nullopt;
  append<64>(out, unwritten, markup.data() + markup_bytes - unwritten);
  if ((flags & kLessonFlag) != 0) {
    if (!may_learn(dictionary, size, markup_bytes)) return std::nullopt;
    dictionary = joined(dictionary, markup);
  }
  return chunk.slice(0, size);
}

}  // namespace relaymesh::custody::markup
