#include "coding/tags.h"

#include <cstring>
#include <numeric>

#include "base/codec.h"
#include "coding/rows.h"
#include "crypto/prf.h"
#include "field/wide.h"

namespace relaymesh::coding {
namespace {

// The hash reads a message as blocks of rows of lanes. For each byte of the tag, a message byte is weighted by the
// product of its block's, its row's and its lane's key. That is a polynomial of degree 3 in the key, so a change
// leaves the tag byte as it was with a chance of at most 3 in 256, and the key stays under 2 KB.
constexpr size_t kLanes = field::kBlockLanes;
constexpr size_t kBlockRows = field::kBlockRows;
constexpr size_t kBlockBytes = kLanes * kBlockRows;
constexpr size_t kMaxCoveredBytes = kMaxTagsPerSymbol * kTagBytes;
constexpr size_t kMaxBlocks = (kMaxSymbolBytes + kMaxCoveredBytes + kBlockBytes - 1) / kBlockBytes;

static_assert(kTagBytes == field::kBlockSums);
/// With fewer keys, or fewer bytes, it is quicker to hash under one key at a time.
constexpr size_t kLeastKeysTogether = 4;
constexpr size_t kLeastBytesTogether = 16384;

struct HashKey : field::BlockKey {
  uint8_t blocks[kTagBytes][kMaxBlocks];
};

void add_block_hash(const HashKey& key, size_t block, field::InputRows rows, uint8_t* tag) {
  alignas(64) uint8_t sums[kTagBytes][kLanes];
  std::array<uint8_t*, kTagBytes> out;
  for (size_t t = 0; t < kTagBytes; ++t) out[t] = sums[t];
  const field::Kernels& kernels = field::kernels();
  kernels.combine({reinterpret_cast<const uint8_t*>(key.rows), kBlockRows}, rows, out, kLanes);
  for (size_t t = 0; t < kTagBytes; ++t) {
    tag[t] ^= field::multiply(key.blocks[t][block], kernels.dot(sums[t], key.lanes[t], kLanes));
  }
}

void add_row_hash(const HashKey& key, ByteView payload, ByteView covered_tags, uint8_t* tag) {
  // The message is the payload, the tags, and zeros to the end of a row. Only its ragged end is copied.
  const size_t whole_rows = payload.size() / kLanes;
  const size_t rows_in_all = (payload.size() + covered_tags.size() + kLanes - 1) / kLanes;
  alignas(64) uint8_t ending[kMaxCoveredBytes + 2 * kLanes];
  uint8_t* end = std::copy_n(payload.data() + whole_rows * kLanes, payload.size() % kLanes, ending);
  std::memset(std::copy_n(covered_tags.data(), covered_tags.size(), end), 0, kLanes);

  std::array<const uint8_t*, kBlockRows> rows;
  for (size_t first = 0; first < rows_in_all; first += kBlockRows) {
    const size_t count = std::min(kBlockRows, rows_in_all - first);
    for (size_t r = first; r < first + count; ++r) {
      rows[r - first] = r < whole_rows ? payload.data() + r * kLanes : ending + (r - whole_rows) * kLanes;
    }
    add_block_hash(key, first / kBlockRows, {rows.data(), count}, tag);
  }
}

/// Hashing both rows of a wide symbol gives four sums that are linear over GF(2^16). A change to one row leaves each
/// only 256 values, so it takes two of them, the second times w, to make one element of the tag.
void add_folded(const uint8_t* first, const uint8_t* second, uint8_t* tag) {
  for (size_t t = 0; t < kTagBytes; t += 2) {
    uint8_t turned[2];
    field::times_w(std::array{first[t + 1], second[t + 1]}, turned);
    tag[t] ^= first[t] ^ turned[0];
    tag[t + 1] ^= second[t] ^ turned[1];
  }
}

/// The hashes of many messages, whose payloads are equally long, under many keys. The hash is linear, so the payloads
/// are hashed first, under all the keys together. The covered tags, which differ by key, are added afterwards.
class BulkHash {
 public:
  BulkHash(std::span<const field::BlockKey* const> keys, ByteView payloads, size_t messages)
      : keys_(keys), messages_(messages), payload_bytes_(payloads.size() / messages) {
    std::vector<ByteView> blocks;
    for (; !payloads.empty(); payloads = payloads.subspan(payload_bytes_)) {
      for (size_t at = 0; at < payload_bytes_; at += kBlockBytes) {
        blocks.push_back(payloads.subspan(at, std::min(kBlockBytes, payload_bytes_ - at)));
      }
    }
    block_sums_.resize(blocks.size() * keys.size() * kTagBytes);
    field::kernels().weigh_blocks(keys, blocks, block_sums_.data());
  }

  /// The length of a *column*, which has one byte of the covered tags for each message, and then padding.
  [[nodiscard]] size_t column_bytes() const { return (messages_ + kColumnUnit - 1) / kColumnUnit * kColumnUnit; }

  /// Each message's hash under one of the keys, given a column for each byte of the covered tags.
  [[nodiscard]] Bytes hashes(size_t index, field::InputRows covered) const {
    const auto& key = *static_cast<const HashKey*>(keys_[index]);
    const size_t blocks = (payload_bytes_ + kBlockBytes - 1) / kBlockBytes;
    Bytes hashes(messages_ * kTagBytes);
    for (size_t m = 0; m < messages_; ++m) {
      for (size_t b = 0; b < blocks; ++b) {
        const uint8_t* sums = &block_sums_[((m * blocks + b) * keys_.size() + index) * kTagBytes];
        for (size_t t = 0; t < kTagBytes; ++t) hashes[m * kTagBytes + t] ^= field::multiply(key.blocks[t][b], sums[t]);
      }
    }
    Bytes sums(kTagBytes * column_bytes());
    RowList<uint8_t> out;
    append_rows(out, MutableBytes(sums), kTagBytes);
    for (size_t at = payload_bytes_; !covered.empty();) {
      const size_t count = std::min({covered.size(), kLanes - at % kLanes, field::kMaxInputRows});
      const uint8_t* lanes = reinterpret_cast<const uint8_t*>(key.lanes) + at % kLanes;
      field::kernels().combine({lanes, kLanes}, covered.first(count), out, column_bytes());
      for (size_t t = 0; t < kTagBytes; ++t) {
        const uint8_t weight = field::multiply(key.blocks[t][at / kBlockBytes], key.rows[t][at % kBlockBytes / kLanes]);
        for (size_t m = 0; m < messages_; ++m) hashes[m * kTagBytes + t] ^= field::multiply(weight, out[t][m]);
      }
      at += count;
      covered = covered.subspan(count);
    }
    return hashes;
  }

 private:
  /// Rows that are shorter than a vector are combined a byte at a time.
  static constexpr size_t kColumnUnit = 32;

  /// Each is a `HashKey`.
  std::span<const field::BlockKey* const> keys_;
  size_t messages_;
  size_t payload_bytes_;
  Bytes block_sums_;
};

void add_hashes_in_turn(const Symbols& symbols, std::span<const Checker> checkers, std::span<const uint16_t> wanted,
                        MutableBytes table) {
  const size_t symbol_bytes = symbols.geometry.symbol_bytes;
  Bytes covered(checkers.size() * kTagBytes);
  // All keys hash one symbol before the next, so that the symbol stays in the CPU's cache.
  for (size_t r = 0; r < symbols.count; ++r) {
    uint8_t* row = &table[r * checkers.size() * kTagBytes];
    for (size_t w = wanted.size(); w-- > 0;) {
      const Checker& checker = checkers[wanted[w]];
      for (size_t c = 0; c < checker.covers.size(); ++c) {
        std::memcpy(&covered[c * kTagBytes], row + checker.covers[c] * kTagBytes, kTagBytes);
      }
      checker.key.add_hash(symbols.geometry, symbols.payload.view().subspan(r * symbol_bytes, symbol_bytes),
                           ByteView(covered).first(checker.covers.size() * kTagBytes), row + wanted[w] * kTagBytes);
    }
  }
}

}  // namespace

struct TagKey::State {
  explicit State(const crypto::Key& key) : prf(key) {
    // No pad has an empty input.
    prf.fill({}, {reinterpret_cast<uint8_t*>(&hash), sizeof hash});
  }

  crypto::Prf prf;
  HashKey hash{};
};

TagKey::TagKey(const crypto::Key& key) : state_(std::make_shared<const State>(key)) {}

void TagKey::write_pads(ByteView header, Geometry geometry, size_t covered_tags, ByteView coefficients,
                        MutableBytes pads) const {
  const size_t width = geometry.coefficient_bytes();
  const size_t count = pads.size() / kTagBytes;
  RM_CHECK(width <= kMaxSourceSymbols && coefficients.size() == count * width);
  uint8_t source_pads[kMaxSourceSymbols * kTagBytes];
  Writer input;
  input.varint(width).varint(geometry.symbol_bytes).varint(2 * covered_tags + (geometry.wide ? 1 : 0)).raw(header);
  state_->prf.fill(input.view(), {source_pads, width * kTagBytes});
  for (size_t c = 0; geometry.wide && c < width; c += 2)
    field::times_w({source_pads + c * kTagBytes, kTagBytes}, source_pads + (c + 1) * kTagBytes);
  std::array<const uint8_t*, kMaxSourceSymbols> in;
  for (size_t c = 0; c < width; ++c) in[c] = source_pads + c * kTagBytes;
  std::array<uint8_t*, kMaxSourceSymbols> out;
  for (size_t first = 0; first < count; first += out.size()) {
    const size_t rows = std::min(out.size(), count - first);
    for (size_t r = 0; r < rows; ++r) out[r] = &pads[(first + r) * kTagBytes];
    field::kernels().combine({&coefficients[first * width], width}, {in.data(), width}, {out.data(), rows}, kTagBytes);
  }
}

void TagKey::add_hash(Geometry geometry, ByteView payload, ByteView covered_tags, uint8_t* tag) const {
  RM_CHECK(payload.size() <= kMaxSymbolBytes && covered_tags.size() <= kMaxCoveredBytes);
  if (!geometry.wide) return add_row_hash(state_->hash, payload, covered_tags, tag);
  uint8_t first[kTagBytes]{};
  uint8_t second[kTagBytes]{};
  uint8_t derived[kMaxCoveredBytes];
  field::times_w(covered_tags, derived);
  add_row_hash(state_->hash, payload.first(payload.size() / 2), covered_tags, first);
  add_row_hash(state_->hash, payload.last(payload.size() / 2), {derived, covered_tags.size()}, second);
  add_folded(first, second, tag);
}

void TagKey::add_hashes(const Symbols& symbols, std::span<const Checker> checkers, std::span<const uint16_t> wanted,
                        MutableBytes table) {
  if (field::kernels().weigh_blocks == nullptr || wanted.size() < kLeastKeysTogether ||
      symbols.payload.size() < kLeastBytesTogether) {
    return add_hashes_in_turn(symbols, checkers, wanted, table);
  }
  std::vector<const field::BlockKey*> keys;
  keys.reserve(wanted.size());
  for (const uint16_t place : wanted) keys.push_back(&checkers[place].key.state_->hash);
  const size_t parts = symbols.geometry.element_bytes();
  const BulkHash hashed(keys, symbols.payload.view(), symbols.count * parts);
  Bytes columns(checkers.size() * kTagBytes * hashed.column_bytes());
  const auto column = [&](size_t place, size_t t) { return &columns[(place * kTagBytes + t) * hashed.column_bytes()]; };
  std::vector<const uint8_t*> covered;
  for (size_t w = wanted.size(); w-- > 0;) {
    covered.clear();
    for (const uint16_t place : checkers[wanted[w]].covers) {
      for (size_t t = 0; t < kTagBytes; ++t) covered.push_back(column(place, t));
    }
    RM_CHECK(symbols.geometry.symbol_bytes <= kMaxSymbolBytes && covered.size() <= kMaxCoveredBytes);
    const Bytes hashes = hashed.hashes(w, covered);
    for (size_t r = 0; r < symbols.count; ++r) {
      uint8_t* tag = &table[(r * checkers.size() + wanted[w]) * kTagBytes];
      const uint8_t* hash = &hashes[r * parts * kTagBytes];
      if (symbols.geometry.wide) {
        add_folded(hash, hash + kTagBytes, tag);
        uint8_t derived[kTagBytes];
        field::times_w({tag, kTagBytes}, derived);
        for (size_t t = 0; t < kTagBytes; ++t) column(wanted[w], t)[r * parts + 1] = derived[t];
      } else {
        for (size_t t = 0; t < kTagBytes; ++t) tag[t] ^= hash[t];
      }
      for (size_t t = 0; t < kTagBytes; ++t) column(wanted[w], t)[r * parts] = tag[t];
    }
  }
}

bool TagKey::verify(ByteView header, const Symbols& symbols) const {
  if (!symbols.well_formed() || symbols.tags_per_symbol == 0) return false;
  const size_t width = symbols.geometry.coefficient_bytes();
  const size_t symbol_bytes = symbols.geometry.symbol_bytes;
  const size_t row_bytes = symbols.tags_per_symbol * kTagBytes;
  Bytes right(symbols.count * kTagBytes);
  write_pads(header, symbols.geometry, symbols.tags_per_symbol - 1, symbols.coefficients.view(), right);
  for (size_t r = 0; r < symbols.count; ++r) {
    if (field::is_zero(symbols.coefficients.view().subspan(r * width, width))) return false;
    const ByteView tags = symbols.tags.view().subspan(r * row_bytes, row_bytes);
    uint8_t* tag = &right[r * kTagBytes];
    add_hash(symbols.geometry, symbols.payload.view().subspan(r * symbol_bytes, symbol_bytes), tags.subspan(kTagBytes),
             tag);
    if (!crypto::equal_secrets({tag, kTagBytes}, tags.first(kTagBytes))) return false;
  }
  return true;
}

Symbols strip_own_tag(const Symbols& symbols) {
  RM_CHECK(symbols.well_formed() && symbols.tags_per_symbol > 0);
  Symbols stripped = symbols;
  --stripped.tags_per_symbol;
  if (symbols.count == 1) {
    stripped.tags = symbols.tags.slice(kTagBytes);
  } else {
    std::vector<uint16_t> others(stripped.tags_per_symbol);
    std::iota(others.begin(), others.end(), 1);
    stripped.tags = select_tags(symbols.tags.data(), symbols.count, symbols.tags_per_symbol, others);
  }
  return stripped;
}

}  // namespace relaymesh::coding
