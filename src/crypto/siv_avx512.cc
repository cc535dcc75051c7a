// AES and carry-less multiplication run on different units, so a pass that does both takes little longer than either.
// No library has that pass for this construction. Nothing here branches on a key, or looks one up.

#include "crypto/siv_kernel.h"

#if defined(__x86_64__)

// GCC 12 warns of its own intrinsics' unused operands.
#pragma GCC diagnostic ignored "-Wuninitialized"
#if !defined(__clang__)
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>

#include <bit>
#include <cstring>

#include "crypto/x86.h"

#define RM_TARGET __attribute__((target("avx512f,avx512bw,avx512dq,avx512vl,bmi2,aes,vaes,vpclmulqdq,prfchw")))
#define RM_INLINE [[gnu::always_inline]] RM_TARGET inline
#define RM_UNROLL _Pragma("GCC unroll 16")

namespace relaymesh::crypto {
namespace {

constexpr size_t kBlockBytes = 16;
constexpr size_t kLanes = 4;
constexpr size_t kVectorBytes = kLanes * kBlockBytes;
constexpr size_t kVectorsInAStep = 5;
/// A relay's buffers are seldom in the cache, and the hardware stops fetching ahead at the end of each page.
constexpr size_t kFetchAheadBytes = 3072;

RM_INLINE __m512i in_each_lane(__m128i block) { return _mm512_broadcast_i32x4(block); }
RM_INLINE __m128i backwards() { return _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15); }
RM_INLINE __m512i reverse_bytes(__m512i blocks) { return _mm512_shuffle_epi8(blocks, in_each_lane(backwards())); }
RM_INLINE __m512i swap_halves(__m512i blocks) { return _mm512_shuffle_epi32(blocks, _MM_PERM_BADC); }

template <size_t kKeys>
RM_INLINE __m128i encrypt_block(const __m128i (&keys)[kKeys], __m128i block) {
  block ^= keys[0];
  RM_UNROLL for (size_t round = 1; round + 1 < kKeys; ++round) block = _mm_aesenc_si128(block, keys[round]);
  return _mm_aesenclast_si128(block, keys[kKeys - 1]);
}

/// For each lane, a sum of products in POLYVAL's field, which is GHASH's with the bytes reversed: RFC 8452, appendix A.
class Products {
 public:
  RM_INLINE Products() : low_(_mm512_setzero_si512()), middle_(low_), high_(low_) {}

  /// Karatsuba's three multiplications. `b_sums` is `b ^ swap_halves(b)`.
  RM_INLINE void add(__m512i a, __m512i b, __m512i b_sums) {
    low_ ^= _mm512_clmulepi64_epi128(a, b, 0x00);
    high_ ^= _mm512_clmulepi64_epi128(a, b, 0x11);
    middle_ ^= _mm512_clmulepi64_epi128(a ^ swap_halves(a), b_sums, 0x00);
  }
  RM_INLINE void add(__m512i a, __m512i b) { add(a, b, b ^ swap_halves(b)); }
  [[nodiscard]] RM_INLINE __m512i reduced() const { return high_ ^ fold(middle_ ^ low_ ^ high_ ^ fold(low_)); }

 private:
  /// Divides by x^64, modulo the field's polynomial.
  RM_INLINE static __m512i fold(__m512i value) {
    return swap_halves(value) ^ _mm512_clmulepi64_epi128(value, _mm512_set1_epi64(0xc2LL << 56), 0x00);
  }

  __m512i low_;
  __m512i middle_;
  __m512i high_;
};

RM_TARGET __m128i multiply(__m128i a, __m128i b) {
  Products product;
  product.add(in_each_lane(a), in_each_lane(b));
  return _mm512_castsi512_si128(product.reduced());
}

class OnePass final : public SivKernel {
 public:
  RM_TARGET explicit OnePass(const Keys& keys) {
    aes_keyexp_256_enc_avx2(keys.hash.data(), hash_keys_);
    aes_keyexp_128_enc_avx2(keys.tag.data(), tag_keys_);
    aes_keyexp_128_enc_avx2(keys.text.data(), text_keys_);
    const auto h = std::bit_cast<__uint128_t>(_mm_shuffle_epi8(encrypt_block(hash_keys_, __m128i{}), backwards()));
    const auto h_times_x = std::bit_cast<__m128i>(h << 1 ^ (-(h >> 127) & (__uint128_t{0xc2} << 120 | 1)));
    __m128i next = h_times_x;
    for (size_t exponent = 1; exponent <= kHighestPower; ++exponent, next = multiply(next, h_times_x))
      powers_[kHighestPower - exponent] = next;
    next = *powers_from(kLanes);
    for (Stride& stride : strides_) {
      stride = {next, next ^ _mm_shuffle_epi32(next, _MM_PERM_BADC)};
      next = multiply(next, *powers_from(kLanes));
    }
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
      if (i < kAhead || messages[i - kAhead].text.size() != size) tag = pass<Job::kHash>(own, 0, own);
      std::memcpy(own.out + size, &tag, sizeof tag);
      const bool has_twin = i + kAhead < messages.size() && messages[i + kAhead].text.size() == size;
      tag = has_twin ? pass<Job::kCryptAndHash>(own, tag, messages[i + kAhead]) : pass<Job::kCrypt>(own, tag, own);
    }
  }

  RM_TARGET uint64_t open(uint64_t nonce, uint64_t tag, ByteView encrypted, uint8_t* out) override {
    const Message message{nonce, encrypted, out};
    return pass<Job::kCryptAndHashResult>(message, tag, message);
  }

 private:
  enum class Job : uint8_t { kHash, kCrypt, kCryptAndHash, kCryptAndHashResult };
  /// The first lane's sum is followed by three lanes, a last vector and the length.
  static constexpr size_t kHighestPower = 2 * kLanes + 1;

  struct Stride {
    RM_INLINE void add_to(Products& sum, __m512i times) const {
      sum.add(times, in_each_lane(power), in_each_lane(halves_summed));
    }

    __m128i power;
    __m128i halves_summed;
  };
  struct Cursor {
    __m512i counters;
    __m512i sums;  ///< Each lane hashes every fourth block, by Horner's rule.
    const uint8_t* in;
    uint8_t* out;
    const uint8_t* hashed;
  };

  /// Applies the key stream for `tag` to one message, and returns the tag of another that is as long.
  template <Job kJob>
  [[gnu::noinline]] RM_TARGET uint64_t pass(const Message& crypted, uint64_t tag, const Message& hashed) {
    const size_t size = crypted.text.size();
    const __m128i iv = _mm_set_epi64x(tag >> 32, crypted.nonce ^ tag << 32);
    Cursor at{_mm512_add_epi32(reverse_bytes(in_each_lane(iv)), _mm512_setr_epi64(0, 0, 1, 0, 2, 0, 3, 0)),
              _mm512_setzero_si512(), crypted.text.data(), crypted.out, hashed.text.data()};
    size_t left = size;
    for (; left > kVectorsInAStep * kVectorBytes; left -= kVectorsInAStep * kVectorBytes)
      step<kJob, kVectorsInAStep>(at);
    for (; left > kVectorBytes; left -= kVectorBytes) step<kJob, 1>(at);

    const __mmask64 rest = _bzhi_u64(~uint64_t{0}, left);
    __m512i last[1] = {};
    if constexpr (kJob != Job::kHash) {
      last[0] = _mm512_maskz_loadu_epi8(rest, at.in);
      crypt(at.counters, last);
      _mm512_mask_storeu_epi8(at.out, rest, last[0]);
    }
    if constexpr (kJob == Job::kCrypt) return 0;
    const __m512i text = kJob == Job::kCryptAndHashResult ? _mm512_maskz_mov_epi8(rest, last[0])
                                                          : _mm512_maskz_loadu_epi8(rest, at.hashed);
    const size_t blocks_left = (left + kBlockBytes - 1) / kBlockBytes + 1;
    Products sum;
    sum.add(reverse_bytes(text), _mm512_loadu_si512(powers_from(blocks_left)));
    sum.add(_mm512_zextsi128_si512(_mm_set_epi64x(8 * size, 0)), _mm512_loadu_si512(powers_from(1)));
    sum.add(at.sums, _mm512_loadu_si512(powers_from(blocks_left + kLanes)));
    return tag_of(sum.reduced(), hashed.nonce);
  }

  template <Job kJob, size_t kCount>
  RM_INLINE void step(Cursor& at) const {
    __m512i vectors[kCount];
    if constexpr (kJob != Job::kHash) {
      load(at.in, vectors, kJob == Job::kCryptAndHashResult);
      crypt(at.counters, vectors);
      RM_UNROLL for (const __m512i& vector : vectors) {
        __builtin_prefetch(at.out + kFetchAheadBytes, 1);
        _mm512_storeu_si512(at.out, vector);
        at.out += kVectorBytes;
      }
    }
    if constexpr (kJob == Job::kHash || kJob == Job::kCryptAndHash) load(at.hashed, vectors, true);
    if constexpr (kJob != Job::kCrypt) absorb(at.sums, vectors);
  }

  template <size_t kCount>
  RM_INLINE static void load(const uint8_t*& from, __m512i (&vectors)[kCount], bool is_cold) {
    RM_UNROLL for (__m512i& vector : vectors) {
      if (is_cold) __builtin_prefetch(from + kFetchAheadBytes);
      vector = _mm512_loadu_si512(from);
      from += kVectorBytes;
    }
  }

  template <size_t kCount>
  RM_INLINE void crypt(__m512i& counters, __m512i (&vectors)[kCount]) const {
    constexpr size_t kLastRound = 10;
    __m512i stream[kCount];
    RM_UNROLL for (__m512i& blocks : stream) {
      blocks = reverse_bytes(counters) ^ in_each_lane(text_keys_[0]);
      counters = _mm512_add_epi32(counters, in_each_lane(_mm_set_epi64x(0, kLanes)));
    }
    RM_UNROLL for (size_t round = 1; round < kLastRound; ++round) {
      RM_UNROLL for (__m512i& blocks : stream) blocks = _mm512_aesenc_epi128(blocks, in_each_lane(text_keys_[round]));
    }
    RM_UNROLL for (size_t i = 0; i < kCount; ++i) {
      vectors[i] = _mm512_aesenclast_epi128(stream[i], vectors[i] ^ in_each_lane(text_keys_[kLastRound]));
    }
  }

  template <size_t kCount>
  RM_INLINE void absorb(__m512i& sums, const __m512i (&vectors)[kCount]) const {
    Products sum;
    RM_UNROLL for (size_t i = 0; i + 1 < kCount; ++i) {
      strides_[kCount - 2 - i].add_to(sum, reverse_bytes(vectors[i]));
    }
    strides_[kCount - 1].add_to(sum, sums);
    sums = sum.reduced() ^ reverse_bytes(vectors[kCount - 1]);
  }

  [[nodiscard]] RM_INLINE uint64_t tag_of(__m512i lanes, uint64_t nonce) const {
    const __m256i halves = _mm512_castsi512_si256(lanes) ^ _mm512_extracti64x4_epi64(lanes, 1);
    const __m128i hash = _mm256_castsi256_si128(halves) ^ _mm256_extracti128_si256(halves, 1);
    const __m128i mask = encrypt_block(hash_keys_, _mm_set_epi64x(int64_t{1} << 56, nonce));
    return _mm_cvtsi128_si64(encrypt_block(tag_keys_, _mm_shuffle_epi8(hash, backwards()) ^ mask));
  }

  [[nodiscard]] const __m128i* powers_from(size_t exponent) const { return &powers_[kHighestPower - exponent]; }

  /// Of the hash key, from the highest down, and then zeros.
  __m128i powers_[kHighestPower + kLanes - 1]{};
  /// Its fourth power, its eighth, and so on.
  Stride strides_[kVectorsInAStep]{};
  __m128i hash_keys_[15]{};
  __m128i tag_keys_[11]{};
  __m128i text_keys_[11]{};
};

}  // namespace

std::unique_ptr<SivKernel> SivKernel::in_one_pass(const Keys& keys) {
  return aes_width() == AesWidth::k512 ? std::make_unique<OnePass>(keys) : nullptr;
}

}  // namespace relaymesh::crypto

#else

std::unique_ptr<relaymesh::crypto::SivKernel> relaymesh::crypto::SivKernel::in_one_pass(const Keys&) { return nullptr; }

#endif
