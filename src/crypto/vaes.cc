// GCM and counter mode on 256-bit VAES and VPCLMULQDQ. intel-ipsec-mb 1.3 uses those only with AVX-512, which Zen 3
// and Intel's desktop parts lack, and there it takes twice as long. Nothing here branches on a key, or looks one up.

#include "crypto/gcm.h"

#if defined(__x86_64__)

#include <immintrin.h>

#include <cstring>

#include "crypto/x86.h"

#define RM_TARGET __attribute__((target("avx2,aes,pclmul,vaes,vpclmulqdq")))
#define RM_UNROLL _Pragma("GCC unroll 16")

namespace relaymesh::crypto {
namespace {

constexpr size_t kBlockBytes = 16;
constexpr size_t kPairBytes = 2 * kBlockBytes;
constexpr size_t kPairsInAStep = 8;
constexpr size_t kStepBytes = kPairsInAStep * kPairBytes;

RM_TARGET __m128i load_block(const uint8_t* from) { return _mm_loadu_si128(reinterpret_cast<const __m128i*>(from)); }
RM_TARGET __m256i load_pair(const uint8_t* from) { return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from)); }
RM_TARGET __m256i twice(__m128i block) { return _mm256_broadcastsi128_si256(block); }
RM_TARGET __m256i alone(__m128i block) { return _mm256_zextsi128_si256(block); }
RM_TARGET __m256i swap_halves(__m256i pair) { return _mm256_shuffle_epi32(pair, 0x4e); }
RM_TARGET __m256i reverse_bytes(__m256i pair) {
  return _mm256_shuffle_epi8(pair, twice(_mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)));
}

template <size_t kKeys, size_t kPairs>
[[gnu::always_inline]] RM_TARGET inline void encrypt(const std::array<Ctr::Block, kKeys>& keys,
                                                     __m256i (&pairs)[kPairs]) {
  RM_UNROLL for (size_t round = 0; round < kKeys; ++round) {
    const __m256i key = twice(load_block(keys[round].data()));
    RM_UNROLL for (__m256i& pair : pairs) {
      pair = round == 0          ? pair ^ key
             : round + 1 < kKeys ? _mm256_aesenc_epi128(pair, key)
                                 : _mm256_aesenclast_epi128(pair, key);
    }
  }
}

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

class VaesCtr final : public Ctr {
 public:
  explicit VaesCtr(const Key& key) { aes_keyexp_128_enc_avx2(key.data(), keys_.data()); }

  RM_TARGET void apply(const Block& first, ByteView bytes, uint8_t* out) override { count(keys_, first, bytes, out); }

 private:
  alignas(16) std::array<Block, 11> keys_{};
};

/// A sum of products in POLYVAL's field, which is GHASH's with the bytes reversed: RFC 8452, appendix A.
class Products {
 public:
  RM_TARGET Products() : low_(_mm256_setzero_si256()), middle_(low_), high_(low_) {}

  /// Karatsuba's three multiplications. `b_sums` is `b ^ swap_halves(b)`.
  [[gnu::always_inline]] RM_TARGET void add(__m256i a, __m256i b, __m256i b_sums) {
    low_ ^= _mm256_clmulepi64_epi128(a, b, 0x00);
    high_ ^= _mm256_clmulepi64_epi128(a, b, 0x11);
    middle_ ^= _mm256_clmulepi64_epi128(a ^ swap_halves(a), b_sums, 0x00);
    // Or the compiler sums them as a tree, and runs out of registers.
    asm("" : "+x"(low_), "+x"(middle_), "+x"(high_));
  }
  [[gnu::always_inline]] RM_TARGET void add(__m256i a, __m256i b) { add(a, b, b ^ swap_halves(b)); }

  [[nodiscard, gnu::always_inline]] RM_TARGET __m128i reduced() const {
    const __m256i both = high_ ^ fold(middle_ ^ low_ ^ high_ ^ fold(low_));
    return _mm256_castsi256_si128(both) ^ _mm256_extracti128_si256(both, 1);
  }

 private:
  /// Divides by x^64, modulo the field's polynomial.
  RM_TARGET static __m256i fold(__m256i value) {
    return swap_halves(value) ^ _mm256_clmulepi64_epi128(value, _mm256_set1_epi64x(0xc2LL << 56), 0x00);
  }

  __m256i low_;
  __m256i middle_;
  __m256i high_;
};

class VaesGcm final : public Gcm {
 public:
  RM_TARGET explicit VaesGcm(const Key& key) {
    aes_keyexp_256_enc_avx2(key.data(), keys_.data());
    const __m256i h = reverse_bytes(alone(encrypt_block(_mm_setzero_si128())));
    const __m256i carries = swap_halves(_mm256_cmpgt_epi64(_mm256_setzero_si256(), h));
    const __m256i h_times_x = _mm256_add_epi64(h, h) ^ (carries & _mm256_setr_epi64x(1, 1, 0, 0)) ^
                              _mm256_slli_si256(carries & _mm256_setr_epi64x(0xc2LL << 56, 0, 0, 0), 8);
    __m256i power = h_times_x;
    for (size_t at = kStepBytes; at > 0; at -= kBlockBytes) {
      _mm_storeu_si128(reinterpret_cast<__m128i*>(&powers_[at - kBlockBytes]), _mm256_castsi256_si128(power));
      _mm_storeu_si128(reinterpret_cast<__m128i*>(&sums_[at - kBlockBytes]),
                       _mm256_castsi256_si128(power ^ swap_halves(power)));
      Products next;
      next.add(power, h_times_x);
      power = alone(next.reduced());
    }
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
    const __m128i mask = encrypt_block(load_block(counter(iv, 1).data()));

    __m128i hash = _mm_setzero_si128();
    uint64_t bits = 0;
    // The last part of a block, if there is one, and then the lengths.
    std::array<uint8_t, kPairBytes> ending{};
    size_t ending_bytes = kBlockBytes;
    for (ByteView run : runs) {
      bits += 8 * run.size();
      if (ending_bytes == kPairBytes && !run.empty()) {
        hash = absorb(hash, ending.data(), kBlockBytes);
        ending = {};
        ending_bytes = kBlockBytes;
      }
      for (; run.size() >= kStepBytes; run = run.subspan(kStepBytes)) hash = absorb(hash, run.data(), kStepBytes);
      const size_t rest = run.size() % kBlockBytes;
      if (run.size() > rest) hash = absorb(hash, run.data(), run.size() - rest);
      if (rest == 0) continue;
      std::memcpy(ending.data(), run.last(rest).data(), rest);
      ending_bytes = kPairBytes;
    }
    const std::array lengths{__builtin_bswap64(bits - 8 * text_bytes), __builtin_bswap64(8 * text_bytes)};
    std::memcpy(&ending[ending_bytes - kBlockBytes], lengths.data(), sizeof lengths);
    hash = absorb(hash, ending.data(), ending_bytes);

    Tag tag;
    _mm_storeu_si128(reinterpret_cast<__m128i*>(tag.data()), _mm256_castsi256_si128(reverse_bytes(alone(hash))) ^ mask);
    return tag;
  }

  [[nodiscard]] RM_TARGET __m128i encrypt_block(__m128i block) const {
    __m256i pair[] = {alone(block)};
    crypto::encrypt(keys_, pair);
    return _mm256_castsi256_si128(pair[0]);
  }

  /// Takes from one whole block up to a step, with one reduction. The first goes last, as only it waits for `hash`.
  [[nodiscard, gnu::always_inline]] RM_TARGET __m128i absorb(__m128i hash, const uint8_t* in, size_t bytes) const {
    const uint8_t* powers = &powers_[kStepBytes - bytes];
    const uint8_t* sums = &sums_[kStepBytes - bytes];
    const size_t first_bytes = bytes % kPairBytes == 0 ? kPairBytes : kBlockBytes;
    Products sum;
    RM_UNROLL for (size_t at = first_bytes; at + kPairBytes <= bytes; at += kPairBytes) {
      sum.add(reverse_bytes(load_pair(in + at)), load_pair(powers + at), load_pair(sums + at));
    }
    const auto first = [&](const uint8_t* from)
                           RM_TARGET { return first_bytes == kPairBytes ? load_pair(from) : alone(load_block(from)); };
    sum.add(reverse_bytes(first(in)) ^ alone(hash), first(powers), first(sums));
    return sum.reduced();
  }

  /// Of the hash key, from the highest down.
  alignas(32) std::array<uint8_t, kStepBytes> powers_{};
  std::array<uint8_t, kStepBytes> sums_{};
  std::array<Ctr::Block, 15> keys_{};
};

}  // namespace

std::unique_ptr<Gcm> Gcm::from_vaes(const Key& key) {
  return aes_width() >= AesWidth::k256 ? std::make_unique<VaesGcm>(key) : nullptr;
}

std::unique_ptr<Ctr> Ctr::from_vaes(const Key& key) {
  return aes_width() >= AesWidth::k256 ? std::make_unique<VaesCtr>(key) : nullptr;
}

}  // namespace relaymesh::crypto

#else

std::unique_ptr<relaymesh::crypto::Gcm> relaymesh::crypto::Gcm::from_vaes(const Key&) { return nullptr; }
std::unique_ptr<relaymesh::crypto::Ctr> relaymesh::crypto::Ctr::from_vaes(const Key&) { return nullptr; }

#endif
