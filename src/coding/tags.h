#pragma once

#include <memory>

#include "coding/symbols.h"
#include "crypto/hash.h"

namespace relaymesh::coding {

struct Checker;

/// One node's key to the homomorphic tags of one plan. Copies are cheap, and use is thread-safe. It is small
/// and quick to make, since a relay keeps hundreds and a gateway thousands.
class TagKey {
 public:
  explicit TagKey(const crypto::Key& key);

  /// Whether every symbol has a non-zero coefficient vector and a first tag that is right for its
  /// coefficients, payload and other tags. `header` names the generation, lengths included.
  [[nodiscard]] bool verify(ByteView header, const Symbols& symbols) const;

  /// Writes the part of a tag that the coefficients decide, for each row of them.
  void write_pads(ByteView header, Geometry geometry, size_t covered_tags, ByteView coefficients,
                  MutableBytes pads) const;
  /// Adds the part that the payload and the covered tags decide to `tag`.
  void add_hash(Geometry geometry, ByteView payload, ByteView covered_tags, uint8_t* tag) const;
  /// Does `add_hash` for every symbol and `wanted` checker, in a table with a row for each symbol and a column for each
  /// checker. `wanted` must ascend, and must include every checker that one of its checkers covers.
  static void add_hashes(const Symbols& symbols, std::span<const Checker> checkers, std::span<const uint16_t> wanted,
                         MutableBytes table);

 private:
  struct State;
  std::shared_ptr<const State> state_;
};

/// A node that checks tags. `covers` lists, in ascending order, the checkers that it can reach. All of them
/// come after it.
struct Checker {
  TagKey key;
  std::vector<uint16_t> covers;
};

/// The same symbols without their first tag. Shares the coefficients and payload.
Symbols strip_own_tag(const Symbols& symbols);

}  // namespace relaymesh::coding
