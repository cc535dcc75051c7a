#include "store/checksum.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

namespace relaymesh::store {

uint64_t checksum(ByteView bytes, uint64_t seed) { return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed); }

uint64_t checksum(std::span<const Buffer> pieces) {
  if (pieces.size() == 1) return checksum(pieces.front().view());
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_64bits_reset(&state);
  for (const Buffer& piece : pieces) XXH3_64bits_update(&state, piece.data(), piece.size());
  return XXH3_64bits_digest(&state);
}

}  // namespace relaymesh::store
