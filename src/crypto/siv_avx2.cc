// The pass of siv_avx512.cc, for processors whose VAES stops at 256 bits. With half the registers and no masks, it
// hashes a step behind the one that it encrypts.

#include "crypto/siv_kernel.h"

#if defined(__x86_64__)

#include <cstring>

#include "crypto/vaes.h"

#define RM_UNROLL _Pragma("GCC unroll 16")

namespace relaymesh::crypto {
namespace {

using namespace vaes;  // NOLINT(google-build-using-namespace)

constexpr size_t kCacheLineBytes = 64;
/// A relay's buffers are seldom in the cache, and the hardware stops fetching ahead at the end of each page.
constexpr size_t kFetchAheadBytes = 3072;

/// Less than a block, filled with zeros. It is joined in registers: a load waits long for several small stores.
RM_INLINE __m128i load_part(const uint8_t* from, size_t bytes) {
  const size_t whole = bytes & sizeof(uint64_t);
  uint64_t rest = 0;
  for (size_t at = bytes; at > whole; --at) rest = rest << 8 | from[at - 1];
  const __m128i ending = _mm_cvtsi64_si128(static_cast<int64_t>(rest));
  return whole == 0 ? ending : _mm_unpacklo_epi64(_mm_loadu_si64(from), ending);
}

/// `out` may start at the same byte as `in`.
RM_INLINE void add_stream(const uint8_t* stream, const uint8_t* in, uint8_t* out, size_t bytes) {
  size_t at = 0;
  for (; at + kPairBytes <= bytes; at += kPairBytes) {
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(out + at), load_pair(stream + at) ^ load_pair(in + at));
  }
  if (at + kBlockBytes <= bytes) {
    _mm_storeu_si128(reinterpret_cast<__m128i*>(out + at), load_block(stream + at) ^ load_block(in + at));
    at += kBlockBytes;
  }
  if (at + sizeof(uint64_t) <= bytes) {
    _mm_storeu_si64(out + at, _mm_loadu_si64(stream + at) ^ _mm_loadu_si64(in + at));
    at += sizeof(uint64_t);
  }
  for (; at < bytes; ++at) out[at] = stream[at] ^ in[at];
}

class OnePassAvx2 final : public SivKernel {
 public:
  RM_TARGET explicit OnePassAvx2(const Keys& keys) {
    aes_keyexp_256_enc_avx2(keys.hash.data(), mask_keys_.data());
    aes_keyexp_128_enc_avx2(keys.tag.data(), tag_keys_.data());
    aes_keyexp_128_enc_avx2(keys.text.data(), text_keys_.data());
    hash_key_ = HashKey(encrypt_block(mask_keys_, _mm_setzero_si128()));
  }

  // A text cannot be encrypted before its tag is known, and a tag takes long to finish. So each text is hashed in the
  // pass that encrypts the last but one.
  RM_TARGET void seal(std::span<const Message> messages) override {
    constexpr size_t kAhead = 2;
    uint64_t tags[kAhead] = {};
    for (size_t i = 0; i < messages.size(); ++i) {
      const Message& own = messages[i];
      const size_t size = own.text.size();
      uint64_t& tag = tags[i % kAhead];
      if (i < kAhead || messages[i - kAhead].text.size() != size) tag = tag_of(own.nonce, own.text, {});
      std::memcpy(own.out + size, &tag, sizeof tag);
      if (i + kAhead < messages.size() && messages[i + kAhead].text.size() == size) {
        const Message& twin = messages[i + kAhead];
        tag = tag_of(twin.nonce, twin.text, crypt(own, tag, twin.text.data(), twin.text.data()));
      } else {
        crypt(own, tag, nullptr, own.text.data());
      }
    }
  }

  RM_TARGET uint64_t open(uint64_t nonce, uint64_t tag, ByteView encrypted, uint8_t* out) override {
    return tag_of(nonce, {out, encrypted.size()}, crypt({nonce, encrypted, out}, tag, out, encrypted.data()));
  }

 private:
  static constexpr size_t kLastRound = 10;

  /// GHASH, part of the way through a text.
  struct Hashed {
    __m128i sum{};
    size_t bytes = 0;
  };

  /// Applies the key stream for `tag`. Meanwhile it hashes the whole steps of `other`, if that is not null: a text of
  /// the same length, which may be the result. What follows `cold` will be read soon.
  [[gnu::noinline]] RM_TARGET Hashed crypt(const Message& message, uint64_t tag, const uint8_t* other,
                                           const uint8_t* cold) const {
    alignas(kPairBytes) static constexpr std::array<uint8_t, kStepBytes> kZeros{};
    alignas(kPairBytes) uint8_t last_stream[kStepBytes];
    const auto [nonce, text, out] = message;
    const __m128i iv = _mm_set_epi64x(static_cast<int64_t>(tag >> 32), static_cast<int64_t>(nonce ^ tag << 32));
    __m256i counters = reverse_bytes(twice(iv)) ^ _mm256_setr_epi64x(0, 0, 1, 0);
    const size_t whole = text.size() - text.size() % kStepBytes;
    __m128i sum{};
    if (text.size() <= 2 * kPairBytes) {
      step<2>(counters, kZeros.data(), last_stream);
    } else {
      for (size_t at = 0; at <= whole; at += kStepBytes) {
        const uint8_t* from = at < whole ? &text[at] : kZeros.data();
        uint8_t* to = at < whole ? out + at : last_stream;
        RM_UNROLL for (size_t line = 0; line < kStepBytes; line += kCacheLineBytes) {
          __builtin_prefetch(cold + at + line + kFetchAheadBytes);
          __builtin_prefetch(out + at + line + kFetchAheadBytes, 1);
        }
        step<kPairsInAStep>(counters, from, to);
        if (at > 0 && other != nullptr) sum = hash_key_.absorb(sum, other + at - kStepBytes, kStepBytes);
        counters = _mm256_add_epi32(counters, twice(_mm_set_epi64x(0, kStepBytes / kBlockBytes)));
      }
    }
    add_stream(last_stream, text.data() + whole, out + whole, text.size() - whole);
    return {sum, whole};
  }

  /// The first counter is a multiple of a step's blocks, so the others differ from it in their last bits alone.
  template <size_t kPairs>
  RM_INLINE void step(__m256i counters, const uint8_t* in, uint8_t* out) const {
    const __m256i first = reverse_bytes(counters) ^ text_key(0);
    __m256i stream[kPairs];
    RM_UNROLL for (size_t i = 0; i < kPairs; ++i) {
      stream[i] = first ^ twice(_mm_set_epi64x(static_cast<int64_t>(2 * i << 56), 0));
    }
    RM_UNROLL for (size_t round = 1; round < kLastRound; ++round) {
      const __m256i key = text_key(round);
      RM_UNROLL for (__m256i& pair : stream) {
        pair = _mm256_aesenc_epi128(pair, key);
        // Or the compiler takes one pair at a time, and keeps every key on the stack.
        asm volatile("" : "+x"(pair) : : "memory");
      }
    }
    const __m256i key = text_key(kLastRound);
    RM_UNROLL for (size_t i = 0; i < kPairs; ++i) {
      _mm256_storeu_si256(reinterpret_cast<__m256i*>(out + i * kPairBytes),
                          _mm256_aesenclast_epi128(stream[i], key ^ load_pair(in + i * kPairBytes)));
    }
  }

  /// Hashes the rest of the text. What is left after its whole steps shares one reduction with its length.
  [[nodiscard, gnu::noinline]] RM_TARGET uint64_t tag_of(uint64_t nonce, ByteView text, Hashed begun) const {
    const __m128i mask = encrypt_block(mask_keys_, _mm_set_epi64x(int64_t{1} << 56, static_cast<int64_t>(nonce)));
    ByteView rest = text.subspan(begun.bytes);
    for (; rest.size() >= kStepBytes; rest = rest.subspan(kStepBytes)) {
      begun.sum = hash_key_.absorb(begun.sum, rest.data(), kStepBytes);
    }
    size_t bytes_left = (rest.size() + kBlockBytes - 1) / kBlockBytes * kBlockBytes + kBlockBytes;
    __m256i carried = alone(begun.sum);
    Products products;
    for (; rest.size() > kBlockBytes; bytes_left -= kPairBytes, carried = _mm256_setzero_si256()) {
      const __m256i pair =
          rest.size() >= kPairBytes
              ? load_pair(rest.data())
              : _mm256_set_m128i(load_part(&rest[kBlockBytes], rest.size() - kBlockBytes), load_block(rest.data()));
      hash_key_.add_to(products, reverse_bytes(pair) ^ carried, bytes_left);
      rest = rest.subspan(std::min(kPairBytes, rest.size()));
    }
    const __m128i length = _mm_set_epi64x(0, static_cast<int64_t>(__builtin_bswap64(8 * text.size())));
    const __m128i last = rest.size() == kBlockBytes ? load_block(rest.data()) : load_part(rest.data(), rest.size());
    const __m256i ending = rest.empty() ? alone(length) : _mm256_set_m128i(length, last);
    hash_key_.add_to(products, reverse_bytes(ending) ^ carried, bytes_left);
    const __m128i hash = _mm256_castsi256_si128(reverse_bytes(alone(products.reduced())));
    return _mm_cvtsi128_si64(encrypt_block(tag_keys_, hash ^ mask));
  }

  [[nodiscard]] RM_INLINE __m256i text_key(size_t round) const { return twice(load_block(text_keys_[round].data())); }

  HashKey hash_key_;
  std::array<Ctr::Block, 15> mask_keys_{};
  std::array<Ctr::Block, kLastRound + 1> tag_keys_{};
  std::array<Ctr::Block, kLastRound + 1> text_keys_{};
};

}  // namespace

std::unique_ptr<SivKernel> SivKernel::in_one_narrow_pass(const Keys& keys) {
  return aes_width() >= AesWidth::k256 ? std::make_unique<OnePassAvx2>(keys) : nullptr;
}

}  // namespace relaymesh::crypto

#else

std::unique_ptr<relaymesh::crypto::SivKernel> relaymesh::crypto::SivKernel::in_one_narrow_pass(const Keys&) {
  return nullptr;
}

#endif
