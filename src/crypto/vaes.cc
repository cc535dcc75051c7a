// GCM on 256-bit VAES and VPCLMULQDQ. intel-ipsec-mb 1.3 uses those only with AVX-512, which Zen 3
// and Intel's desktop parts lack, and there it takes twice as long. Nothing here branches on a key, or looks one up.

#include "crypto/gcm.h"

#if defined(__x86_64__)

#include <cstring>

#include "crypto/vaes.h"

#define RM_UNROLL _Pragma("GCC unroll 16")

namespace relaymesh::crypto {
namespace {

using namespace vaes;  // NOLINT(google-build-using-namespace)

template <size_t kPairs, size_t kKeys>
[[gnu::always_inline]] RM_TARGET inline void count_step(const std::array<Ctr::Block, kKeys>& keys, __m256i& counters,
                                                        const uint8_t* in, uint8_t* out) {
  __m256i stream[kPairs];
  RM_UNROLL for (__m256i& pair : stream) {
    pair = reverse_bytes(counters);
    counters = _mm256_add_epi32(counters, _mm256_setr_epi64x(2, 0, 2, 0));
  }
  encrypt(keys, stream);
  RM_UNROLL for (size_t i = 0; i < kPairs; ++i) {
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(out + i * kPairBytes), stream[i] ^ load_pair(in + i * kPairBytes));
  }
}

/// As `Ctr::apply`.
template <size_t kKeys>
RM_TARGET void count(const std::array<Ctr::Block, kKeys>& keys, const Ctr::Block& first, ByteView bytes, uint8_t* out) {
  __m256i counters = _mm256_add_epi32(reverse_bytes(twice(load_block(first.data()))), _mm256_setr_epi64x(0, 0, 1, 0));
  size_t at = 0;
  for (; at + kStepBytes <= bytes.size(); at += kStepBytes)
    count_step<kPairsInAStep>(keys, counters, &bytes[at], out + at);
  for (; at + kPairBytes <= bytes.size(); at += kPairBytes) count_step<1>(keys, counters, &bytes[at], out + at);
  if (at == bytes.size()) return;
  std::array<uint8_t, kPairBytes> rest{};
  std::memcpy(rest.data(), &bytes[at], bytes.size() - at);
  count_step<1>(keys, counters, rest.data(), rest.data());
  std::memcpy(out + at, rest.data(), bytes.size() - at);
}

class VaesGcm final : public Gcm {
 public:
  RM_TARGET explicit VaesGcm(const Key& key) {
    aes_keyexp_256_enc_avx2(key.data(), keys_.data());
    hash_key_ = HashKey(encrypt_block(keys_, _mm_setzero_si128()));
  }

  [[nodiscard]] RM_TARGET Tag authenticate(const Iv& iv, std::span<const ByteView> runs) const override {
    return tag_of(iv, runs, 0);
  }

  Tag encrypt(const Iv& iv, ByteView associated, std::span<const ByteView> pieces, uint8_t* out) const override {
    size_t done = 0;
    for (ByteView piece : pieces) {
      if (const size_t begun = done % kBlockBytes; begun > 0 && !piece.empty()) {
        const size_t size = std::min(kBlockBytes - begun, piece.size());
        Ctr::Block block{};
        std::memcpy(&block[begun], piece.data(), size);
        count(keys_, counter(iv, kFirstOfText + done / kBlockBytes), block, block.data());
        std::memcpy(out + done, &block[begun], size);
        done += size;
        piece = piece.subspan(size);
      }
      count(keys_, counter(iv, kFirstOfText + done / kBlockBytes), piece, out + done);
      done += piece.size();
    }
    return tag_of(iv, std::array{associated, ByteView(out, done)}, done);
  }

  bool decrypt(const Iv& iv, ByteView associated, ByteView text, ByteView tag, uint8_t* out) const override {
    const Tag right = tag_of(iv, std::array{associated, text}, text.size());
    count(keys_, counter(iv, kFirstOfText), text, out);
    return equal_secrets(tag, right);
  }

 private:
  static constexpr uint32_t kFirstOfText = 2;

  static Ctr::Block counter(const Iv& iv, uint32_t number) {
    Ctr::Block block;
    number = __builtin_bswap32(number);
    std::memcpy(block.data(), iv.data(), iv.size());
    std::memcpy(&block[iv.size()], &number, sizeof number);
    return block;
  }

  /// Each run is filled to a whole block. The last `text_bytes` of them are the encrypted text.
  [[nodiscard]] RM_TARGET Tag tag_of(const Iv& iv, std::span<const ByteView> runs, size_t text_bytes) const {
    const __m128i mask = encrypt_block(keys_, load_block(counter(iv, 1).data()));

    __m128i hash = _mm_setzero_si128();
    uint64_t bits = 0;
    // The last part of a block, if there is one, and then the lengths.
    std::array<uint8_t, kPairBytes> ending{};
    size_t ending_bytes = kBlockBytes;
    for (ByteView run : runs) {
      bits += 8 * run.size();
      if (ending_bytes == kPairBytes && !run.empty()) {
        hash = hash_key_.absorb(hash, ending.data(), kBlockBytes);
        ending = {};
        ending_bytes = kBlockBytes;
      }
      for (; run.size() >= kStepBytes; run = run.subspan(kStepBytes))
        hash = hash_key_.absorb(hash, run.data(), kStepBytes);
      const size_t rest = run.size() % kBlockBytes;
      if (run.size() > rest) hash = hash_key_.absorb(hash, run.data(), run.size() - rest);
      if (rest == 0) continue;
      std::memcpy(ending.data(), run.last(rest).data(), rest);
      ending_bytes = kPairBytes;
    }
    const std::array lengths{__builtin_bswap64(bits - 8 * text_bytes), __builtin_bswap64(8 * text_bytes)};
    std::memcpy(&ending[ending_bytes - kBlockBytes], lengths.data(), sizeof lengths);
    hash = hash_key_.absorb(hash, ending.data(), ending_bytes);

    Tag tag;
    _mm_storeu_si128(reinterpret_cast<__m128i*>(tag.data()), _mm256_castsi256_si128(reverse_bytes(alone(hash))) ^ mask);
    return tag;
  }

  HashKey hash_key_;
  std::array<Ctr::Block, 15> keys_{};
};

}  // namespace

std::unique_ptr<Gcm> Gcm::from_vaes(const Key& key) {
  return aes_width() >= AesWidth::k256 ? std::make_unique<VaesGcm>(key) : nullptr;
}

}  // namespace relaymesh::crypto

#else

std::unique_ptr<relaymesh::crypto::Gcm> relaymesh::crypto::Gcm::from_vaes(const Key&) { return nullptr; }

#endif
