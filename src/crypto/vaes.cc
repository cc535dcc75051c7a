// GMAC and counter mode on 256-bit VAES and VPCLMULQDQ. intel-ipsec-mb 1.3 uses those only with AVX-512, which Zen 3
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

class VaesCtr final : public Ctr {
 public:
  explicit VaesCtr(const Key& key) { aes_keyexp_128_enc_avx2(key.data(), keys_.data()); }

  RM_TARGET void apply(const Block& first, ByteView bytes, uint8_t* out) override {
    __m256i counters = _mm256_add_epi32(reverse_bytes(twice(load_block(first.data()))), _mm256_setr_epi64x(0, 0, 1, 0));
    size_t at = 0;
    for (; at + kStepBytes <= bytes.size(); at += kStepBytes) step<kPairsInAStep>(counters, &bytes[at], out + at);
    for (; at + kPairBytes <= bytes.size(); at += kPairBytes) step<1>(counters, &bytes[at], out + at);
    if (at == bytes.size()) return;
    std::array<uint8_t, kPairBytes> rest{};
    std::memcpy(rest.data(), &bytes[at], bytes.size() - at);
    step<1>(counters, rest.data(), rest.data());
    std::memcpy(out + at, rest.data(), bytes.size() - at);
  }

 private:
  template <size_t kPairs>
  [[gnu::always_inline]] RM_TARGET void step(__m256i& counters, const uint8_t* in, uint8_t* out) const {
    __m256i stream[kPairs];
    RM_UNROLL for (__m256i& pair : stream) {
      pair = reverse_bytes(counters);
      counters = _mm256_add_epi32(counters, _mm256_setr_epi64x(2, 0, 2, 0));
    }
    encrypt(keys_, stream);
    RM_UNROLL for (size_t i = 0; i < kPairs; ++i) {
      _mm256_storeu_si256(reinterpret_cast<__m256i*>(out + i * kPairBytes), stream[i] ^ load_pair(in + i * kPairBytes));
    }
  }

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

class VaesGmac final : public Gmac {
 public:
  RM_TARGET explicit VaesGmac(const Key& key) {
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
    Tag first_counter{};
    std::memcpy(first_counter.data(), iv.data(), iv.size());
    first_counter.back() = 1;
    const __m128i mask = encrypt_block(load_block(first_counter.data()));

    __m128i hash = _mm_setzero_si128();
    uint64_t bits = 0;
    // The last part of a block, if there is one, and then the length.
    std::array<uint8_t, kPairBytes> ending{};
    size_t ending_bytes = kBlockBytes;
    for (ByteView run : runs) {
      bits += 8 * run.size();
      for (; run.size() >= kStepBytes; run = run.subspan(kStepBytes)) hash = absorb(hash, run.data(), kStepBytes);
      const size_t rest = run.size() % kBlockBytes;
      if (run.size() > rest) hash = absorb(hash, run.data(), run.size() - rest);
      if (rest == 0) continue;
      std::memcpy(ending.data(), run.last(rest).data(), rest);
      ending_bytes = kPairBytes;
    }
    bits = __builtin_bswap64(bits);
    std::memcpy(&ending[ending_bytes - kBlockBytes], &bits, sizeof bits);
    hash = absorb(hash, ending.data(), ending_bytes);

    Tag tag;
    _mm_storeu_si128(reinterpret_cast<__m128i*>(tag.data()), _mm256_castsi256_si128(reverse_bytes(alone(hash))) ^ mask);
    return tag;
  }

 private:
  [[nodiscard]] RM_TARGET __m128i encrypt_block(__m128i block) const {
    __m256i pair[] = {alone(block)};
    encrypt(keys_, pair);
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

std::unique_ptr<Gmac> Gmac::from_vaes(const Key& key) {
  return aes_width() >= AesWidth::k256 ? std::make_unique<VaesGmac>(key) : nullptr;
}

std::unique_ptr<Ctr> Ctr::from_vaes(const Key& key) {
  return aes_width() >= AesWidth::k256 ? std::make_unique<VaesCtr>(key) : nullptr;
}

}  // namespace relaymesh::crypto

#else

std::unique_ptr<relaymesh::crypto::Gmac> relaymesh::crypto::Gmac::from_vaes(const Key&) { return nullptr; }
std::unique_ptr<relaymesh::crypto::Ctr> relaymesh::crypto::Ctr::from_vaes(const Key&) { return nullptr; }

#endif
