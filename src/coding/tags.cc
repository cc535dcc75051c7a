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
constexpr size_t kLanes = 256;
constexpr size_t kBlockRows = 64;
constexpr size_t kBlockBytes = kLanes * kBlockRows;
constexpr size_t kMaxCoveredBytes = kMaxTagsPerSymbol * kTagBytes;
constexpr size_t kMaxBlocks = (kMaxSymbolBytes + kMaxCoveredBytes + kBlockBytes - 1) / kBlockBytes;

struct HashKey {
  uint8_t lanes[kTagBytes][kLanes];
  uint8_t rows[kTagBytes][kBlockRows];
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
  // Hashing both rows gives four sums that are linear over GF(2^16). A change to one row leaves each only 256 values,
  // so it takes two of them, the second times w, to make one element of the tag.
  uint8_t first[kTagBytes]{};
  uint8_t second[kTagBytes]{};
  uint8_t derived[kMaxCoveredBytes];
  field::times_w(covered_tags, derived);
  add_row_hash(state_->hash, payload.first(payload.size() / 2), covered_tags, first);
  add_row_hash(state_->hash, payload.last(payload.size() / 2), {derived, covered_tags.size()}, second);
  for (size_t t = 0; t < kTagBytes; t += 2) {
    uint8_t turned[2];
    field::times_w(std::array{first[t + 1], second[t + 1]}, turned);
    tag[t] ^= first[t] ^ turned[0];
    tag[t + 1] ^= second[t] ^ turned[1];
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
