// `Kernels::weigh_blocks` for AVX2, in under half the instructions that nibble tiles take for each key.
//
// Eight elements are held as eight *planes*: plane i is a byte with bit i of each. A product of two elements is then
// one of two polynomials of planes, which Karatsuba's method does in 27 products of bits where the plain one takes 64.
// One shuffle does 32 such products for each lane: those of four rows, which are its index, with the eight weights that
// two keys have for each. Making a block's planes costs about as much as a nibble tile, and every key shares them.

#if defined(__x86_64__)

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>

#include "field/instruction_sets.h"
#include "field/scalar.h"

#define RM_TARGET __attribute__((target("avx2")))
#define RM_INLINE [[gnu::always_inline]] RM_TARGET inline

namespace relaymesh::field {
namespace {

using Vector = __m256i;

constexpr size_t kPlanes = 8;
constexpr size_t kTerms = 27;
constexpr size_t kVectorBytes = sizeof(Vector);
constexpr size_t kRowVectors = kBlockLanes / kVectorBytes;
/// The rows that make one index.
constexpr size_t kGroupRows = 4;
constexpr size_t kGroups = kBlockRows / kGroupRows;
/// A block is taken in strips of this width, and keys so many pairs at a time, to stay in the second cache.
constexpr size_t kStripVectors = 4;
constexpr size_t kMostPairs = 16;
static_assert(2 * kBlockSums == kPlanes);

/// What is worked out once from two keys.
struct Pair {
  /// For each term and group of rows, the sum of each subset of their weights.
  __m128i tables[kTerms][kGroups];
  Vector lanes[kRowVectors][kTerms];
};

struct alignas(64) Room {
  Vector indices[kTerms][kGroups + 1][kStripVectors];
  Vector sums[kMostPairs][kTerms][kStripVectors];
  Pair pairs[kMostPairs];
};

RM_INLINE Vector load(const uint8_t* from) { return _mm256_loadu_si256(reinterpret_cast<const Vector*>(from)); }

/// In each lane, swaps bit i of vector j with bit j of vector i.
RM_INLINE void transpose(Vector (&vectors)[kPlanes]) {
  RM_UNROLL for (int stage = 0; stage < 3; ++stage) {
    const int apart = 1 << stage;
    const Vector low_bits = _mm256_set1_epi8(stage == 0 ? 0x55 : stage == 1 ? 0x33 : 0x0f);
    RM_UNROLL for (size_t i = 0; i < kPlanes; ++i) {
      if ((i & apart) != 0) continue;
      const Vector differing = (_mm256_srli_epi16(vectors[i], apart) ^ vectors[i + apart]) & low_bits;
      vectors[i + apart] ^= differing;
      vectors[i] ^= _mm256_slli_epi16(differing, apart);
    }
  }
}

constexpr size_t terms_of(size_t planes) { return planes == 1 ? 1 : 3 * terms_of(planes / 2); }

/// Writes Karatsuba's terms, `stride` apart: those of the low half, of the high half, and of their sum.
template <size_t kCount = kPlanes>
RM_INLINE void write_terms(const Vector* planes, Vector* terms, size_t stride) {
  if constexpr (kCount == 1) {
    *terms = *planes;
  } else {
    constexpr size_t kHalf = kCount / 2;
    write_terms<kHalf>(planes, terms, stride);
    write_terms<kHalf>(planes + kHalf, terms + terms_of(kHalf) * stride, stride);
    Vector both[kHalf];
    RM_UNROLL for (size_t i = 0; i < kHalf; ++i) both[i] = planes[i] ^ planes[kHalf + i];
    write_terms<kHalf>(both, terms + 2 * terms_of(kHalf) * stride, stride);
  }
}

/// From the products of two polynomials' terms, the product of the polynomials.
template <size_t kCount>
RM_INLINE void join_terms(const Vector* terms, size_t stride, Vector (&product)[2 * kCount - 1]) {
  if constexpr (kCount == 1) {
    product[0] = *terms;
  } else {
    constexpr size_t kHalf = kCount / 2;
    RM_UNROLL for (Vector& plane : product) plane = Vector{};
    Vector part[kCount - 1];
    join_terms<kHalf>(terms, stride, part);
    RM_UNROLL for (size_t i = 0; i < kCount - 1; ++i) product[i] = part[i];
    join_terms<kHalf>(terms + terms_of(kHalf) * stride, stride, part);
    RM_UNROLL for (size_t i = 0; i < kCount - 1; ++i) product[kHalf + i] ^= part[i];
    // Times 1 + x^kHalf.
    RM_UNROLL for (size_t i = 2 * kCount - 2; i >= kHalf; --i) product[i] ^= product[i - kHalf];
    join_terms<kHalf>(terms + 2 * terms_of(kHalf) * stride, stride, part);
    RM_UNROLL for (size_t i = 0; i < kCount - 1; ++i) product[kHalf + i] ^= part[i];
  }
}

/// The same, modulo the field's polynomial.
RM_INLINE void join_in_field(const Vector* terms, size_t stride, Vector (&planes)[kPlanes]) {
  Vector product[2 * kPlanes - 1];
  join_terms<kPlanes>(terms, stride, product);
  RM_UNROLL for (size_t high = 2 * kPlanes - 2; high >= kPlanes; --high) {
    RM_UNROLL for (size_t bit = 0; bit < kPlanes; ++bit) {
      if ((kReduction >> bit & 1) != 0) product[high - kPlanes + bit] ^= product[high];
    }
  }
  RM_UNROLL for (size_t i = 0; i < kPlanes; ++i) planes[i] = product[i];
}

/// Shuffles of eight weights. Each picks one row's weight for those entries of two groups' tables that include it.
constexpr auto kPicks = [] {
  constexpr uint8_t kNothing = 0x80;
  std::array<std::array<uint8_t, kVectorBytes>, kGroupRows> picks{};
  for (size_t row = 0; row < kGroupRows; ++row) {
    for (size_t entry = 0; entry < kVectorBytes; ++entry) {
      picks[row][entry] = (entry >> row & 1) != 0 ? entry / sizeof(__m128i) * kGroupRows + row : kNothing;
    }
  }
  return picks;
}();

RM_TARGET void prepare(const BlockKey& first, const BlockKey& second, size_t groups, Pair& pair) {
  Vector planes[kPlanes];
  for (size_t v = 0; v < kRowVectors; ++v) {
    RM_UNROLL for (size_t i = 0; i < kPlanes; ++i) {
      planes[i] = load(&(i < kBlockSums ? first : second).lanes[i % kBlockSums][v * kVectorBytes]);
    }
    transpose(planes);
    write_terms(planes, pair.lanes[v], 1);
  }
  for (size_t group = 0; group < groups; group += 2) {
    const size_t row = group * kGroupRows;
    if (row % kVectorBytes == 0) {
      RM_UNROLL for (size_t i = 0; i < kPlanes; ++i) {
        planes[i] = load(&(i < kBlockSums ? first : second).rows[i % kBlockSums][row]);
      }
      transpose(planes);
    }
    Vector tables[kPlanes] = {};
    RM_UNROLL for (size_t i = 0; i < kPlanes; ++i) {
      const Vector weights = _mm256_set1_epi64x(planes[i][row % kVectorBytes / sizeof(uint64_t)]);
      RM_UNROLL for (const auto& pick : kPicks) tables[i] ^= _mm256_shuffle_epi8(weights, load(pick.data()));
    }
    write_terms(tables, reinterpret_cast<Vector*>(&pair.tables[0][group]), kGroups / 2);
  }
}

constexpr size_t groups_in(size_t bytes) { return (bytes + kGroupRows * kBlockLanes - 1) / (kGroupRows * kBlockLanes); }

/// For the strip that begins with the vector `first` of each row.
RM_TARGET void write_indices(std::span<const uint8_t> block, size_t first, Room& room) {
  constexpr size_t kBandBytes = kPlanes * kBlockLanes;
  const Vector low_nibbles = _mm256_set1_epi8(0x0f);
  alignas(kVectorBytes) uint8_t ending[kBandBytes];
  for (size_t at = 0, group = 0; at < block.size(); at += kBandBytes, group += 2) {
    const uint8_t* band = &block[at];
    if (const size_t left = block.size() - at; left < kBandBytes) {
      std::memset(std::copy_n(band, left, ending), 0, kBandBytes - left);
      band = ending;
    }
    for (size_t v = 0; v < kStripVectors; ++v) {
      Vector planes[kPlanes];
      RM_UNROLL for (size_t r = 0; r < kPlanes; ++r) {
        const uint8_t* bytes = band + r * kBlockLanes + (first + v) * kVectorBytes;
        __builtin_prefetch(bytes + kBandBytes);
        planes[r] = load(bytes);
      }
      transpose(planes);
      RM_UNROLL for (int half = 0; half < 2; ++half) {
        Vector nibbles[kPlanes];
        RM_UNROLL for (size_t i = 0; i < kPlanes; ++i) {
          nibbles[i] = (half == 0 ? planes[i] : _mm256_srli_epi16(planes[i], 4)) & low_nibbles;
        }
        write_terms(nibbles, &room.indices[0][group + half][v], (kGroups + 1) * kStripVectors);
      }
    }
  }
}

/// One term of the strip's weighted rows, summed, for a few pairs.
template <size_t kPairs>
RM_INLINE void sum_rows(Room& room, size_t first_pair, size_t term, size_t groups) {
  Vector sums[kPairs][kStripVectors] = {};
  for (size_t group = 0; group < groups; ++group) {
    Vector tables[kPairs];
    RM_UNROLL for (size_t p = 0; p < kPairs; ++p) {
      tables[p] = _mm256_broadcastsi128_si256(room.pairs[first_pair + p].tables[term][group]);
    }
    RM_UNROLL for (size_t v = 0; v < kStripVectors; ++v) {
      Vector index = room.indices[term][group][v];
      // Or GCC repeats the load for each pair.
      asm("" : "+x"(index));
      RM_UNROLL for (size_t p = 0; p < kPairs; ++p) sums[p][v] ^= _mm256_shuffle_epi8(tables[p], index);
    }
  }
  RM_UNROLL for (size_t p = 0; p < kPairs; ++p) {
    RM_UNROLL for (size_t v = 0; v < kStripVectors; ++v) room.sums[first_pair + p][term][v] = sums[p][v];
  }
}

/// The eight elements that are the sums over every lane of the planes, a byte each.
RM_INLINE uint64_t sum_lanes(const Vector (&planes)[kPlanes]) {
  Vector twos[4];
  RM_UNROLL for (size_t i = 0; i < 4; ++i) {
    twos[i] =
        _mm256_unpacklo_epi8(planes[2 * i], planes[2 * i + 1]) ^ _mm256_unpackhi_epi8(planes[2 * i], planes[2 * i + 1]);
  }
  const Vector low = _mm256_unpacklo_epi16(twos[0], twos[1]) ^ _mm256_unpackhi_epi16(twos[0], twos[1]);
  const Vector high = _mm256_unpacklo_epi16(twos[2], twos[3]) ^ _mm256_unpackhi_epi16(twos[2], twos[3]);
  const Vector all = _mm256_unpacklo_epi32(low, high) ^ _mm256_unpackhi_epi32(low, high);
  auto bits = static_cast<uint64_t>(all[0] ^ all[1] ^ all[2] ^ all[3]);
  const auto swap = [&bits](int apart, uint64_t low_bits) {
    const uint64_t differing = (bits >> apart ^ bits) & low_bits;
    bits ^= differing ^ differing << apart;
  };
  swap(7, 0x00aa00aa00aa00aa);
  swap(14, 0x0000cccc0000cccc);
  swap(28, 0x00000000f0f0f0f0);
  return bits;
}

RM_TARGET uint64_t weigh_lanes(const Vector (&sums)[kTerms][kStripVectors], const Vector (*lanes)[kTerms]) {
  Vector planes[kPlanes];
  Vector terms[kStripVectors][kTerms];
  for (size_t v = 0; v < kStripVectors; ++v) {
    join_in_field(&sums[0][v], kStripVectors, planes);
    write_terms(planes, terms[v], 1);
  }
  Vector products[kTerms];
  for (size_t term = 0; term < kTerms; ++term) {
    Vector sum{};
    RM_UNROLL for (size_t v = 0; v < kStripVectors; ++v) sum ^= terms[v][term] & lanes[v][term];
    products[term] = sum;
  }
  join_in_field(products, 1, planes);
  return sum_lanes(planes);
}

/// Writes eight sums for each pair that the room holds.
RM_TARGET void weigh_block(std::span<const uint8_t> block, size_t pairs, Room& room, uint64_t* sums) {
  const size_t groups = groups_in(block.size());
  std::fill_n(sums, pairs, 0);
  for (size_t first = 0; first < kRowVectors; first += kStripVectors) {
    write_indices(block, first, room);
    for (size_t term = 0; term < kTerms; ++term) {
      for (size_t p = 0; p + 2 <= pairs; p += 2) sum_rows<2>(room, p, term, groups);
      if (pairs % 2 == 1) sum_rows<1>(room, pairs - 1, term, groups);
    }
    for (size_t p = 0; p < pairs; ++p) sums[p] ^= weigh_lanes(room.sums[p], &room.pairs[p].lanes[first]);
  }
}

}  // namespace

void weigh_blocks_in_planes(std::span<const BlockKey* const> keys, std::span<const std::span<const uint8_t>> blocks,
                            uint8_t* sums) {
  thread_local const std::unique_ptr<Room> room = std::make_unique_for_overwrite<Room>();
  size_t groups = 0;
  for (const auto block : blocks) groups = std::max(groups, groups_in(block.size()));
  for (size_t first = 0; first < keys.size(); first += 2 * kMostPairs) {
    const auto some = keys.subspan(first, std::min(2 * kMostPairs, keys.size() - first));
    const size_t pairs = (some.size() + 1) / 2;
    for (size_t p = 0; p < pairs; ++p) {
      prepare(*some[2 * p], *some[std::min(2 * p + 1, some.size() - 1)], groups, room->pairs[p]);
    }
    for (size_t b = 0; b < blocks.size(); ++b) {
      uint64_t of_pairs[kMostPairs];
      weigh_block(blocks[b], pairs, *room, of_pairs);
      std::memcpy(sums + (b * keys.size() + first) * kBlockSums, of_pairs, some.size() * kBlockSums);
    }
  }
}

}  // namespace relaymesh::field

#endif
