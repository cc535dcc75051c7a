#pragma once

#include "base/buffer.h"
#include "lab/workload.h"

namespace relaymesh::lab {

/// The word at a place in a seed's stream. Fast, and no good for keys.
inline uint64_t noise(uint64_t seed, uint64_t place) {
  const uint64_t state = seed + place * 0xa0761d6478bd642f;
  __extension__ const auto product = static_cast<unsigned __int128>(state) * (state ^ 0xe7037ed1a0b428db);
  return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
}

enum class PayloadKind : uint8_t { kRandom, kXml, kIndentedXml, kSignedXml };

/// The bytes of one batch. They follow from its place in the trace, so the reader needs no copy from the sender.
class Payload {
 public:
  Payload(PayloadKind kind, BatchIndex batch, uint64_t bytes);

  /// The range is within the batch.
  [[nodiscard]] Buffer piece(uint64_t offset, size_t bytes) const;
  /// False too if they run past its end.
  [[nodiscard]] bool matches(uint64_t offset, ByteView bytes) const;

 private:
  /// Gives `take` each part of that range with its place in the range, for as long as it returns true.
  template <typename Take>
  bool all_parts(uint64_t offset, size_t bytes, Take take) const;

  uint64_t seed_;
  uint64_t bytes_;
  Buffer text_;  ///< The whole batch, if it is XML.
};

std::string batch_id(BatchIndex batch);
std::optional<BatchIndex> parse_batch_id(std::string_view id);

}  // namespace relaymesh::lab
