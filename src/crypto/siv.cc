#include "crypto/siv.h"

#include <algorithm>

#include "base/check.h"

namespace relaymesh::crypto {
namespace {

constexpr size_t kBlockBytes = std::tuple_size_v<Ctr::Block>;
/// A shorter piece is quicker to copy than to take by itself.
constexpr size_t kLeastRunBytes = 2048;

/// For the block at this place in the text. It is made in one register: a load waits long for several small stores.
Ctr::Block counter_at(size_t place, uint64_t nonce, uint64_t tag) {
  using Words = uint64_t __attribute__((vector_size(kBlockBytes)));
  const uint64_t count = __builtin_bswap64(place / kBlockBytes);
  return std::bit_cast<Ctr::Block>(Words{nonce ^ tag << 32, tag >> 32 | count});
}

}  // namespace

Siv::Siv(const Key& secret)
    : hash_(Gmac::fastest(derive_key(secret, "siv hash"))),
      tag_cipher_(Ctr::fastest(derive_key(secret, "siv tag"))),
      text_cipher_(Ctr::fastest(derive_key(secret, "siv text"))) {}

uint64_t Siv::tag_of(uint64_t nonce, std::span<const ByteView> runs) {
  // Two blocks, since every kernel is slower at less.
  static constexpr std::array<uint8_t, 2 * kBlockBytes> kZeros{};
  std::array<uint64_t, 4> stream{};
  tag_cipher_->apply(hash_->authenticate(Gmac::iv_of(nonce), runs), kZeros, reinterpret_cast<uint8_t*>(stream.data()));
  return stream.front();
}

void Siv::find_runs(std::span<const ByteView> pieces, MutableBytes out) {
  runs_.clear();
  size_t at = 0;
  size_t copied_from = 0;
  const auto copy = [&](ByteView bytes) { at = std::copy(bytes.begin(), bytes.end(), out.data() + at) - out.data(); };
  for (ByteView piece : pieces) {
    if (piece.size() >= kLeastRunBytes) {
      const size_t front = (kBlockBytes - at % kBlockBytes) % kBlockBytes;
      copy(piece.first(front));
      if (at > copied_from) runs_.emplace_back(out.subspan(copied_from, at - copied_from));
      const ByteView run = runs_.emplace_back(piece.subspan(front, (piece.size() - front) / kBlockBytes * kBlockBytes));
      copied_from = at += run.size();
      piece = piece.subspan(front + run.size());
    }
    copy(piece);
  }
  if (at > copied_from) runs_.emplace_back(out.subspan(copied_from, at - copied_from));
}

void Siv::seal(uint64_t nonce, std::span<const ByteView> pieces, MutableBytes out) {
  size_t size = 0;
  for (const ByteView piece : pieces) size += piece.size();
  RM_CHECK(out.size() == size + kOverheadBytes);
  if (pieces.size() > 1) find_runs(pieces, out);
  const std::span<const ByteView> runs = pieces.size() > 1 ? runs_ : pieces;
  const uint64_t tag = tag_of(nonce, runs);
  size_t at = 0;
  for (const ByteView run : runs) {
    text_cipher_->apply(counter_at(at, nonce, tag), run, out.data() + at);
    at += run.size();
  }
  std::memcpy(out.data() + size, &tag, sizeof tag);
}

bool Siv::open(uint64_t nonce, ByteView sealed, MutableBytes out) {
  if (sealed.size() != out.size() + kOverheadBytes) return false;
  uint64_t tag = 0;
  std::memcpy(&tag, sealed.data() + out.size(), sizeof tag);
  text_cipher_->apply(counter_at(0, nonce, tag), sealed.first(out.size()), out.data());
  // One word, so the time that this takes tells nothing.
  return tag == tag_of(nonce, std::array{ByteView(out)});
}

}  // namespace relaymesh::crypto
