#include "store/checksum.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#if defined(__x86_64__)
extern "C" decltype(XXH3_64bits_withSeed) avx2_XXH3_64bits_withSeed;
extern "C" decltype(XXH3_64bits_update) avx2_XXH3_64bits_update;
#endif

namespace relaymesh::store {
namespace {

struct Kernels {
  decltype(&XXH3_64bits_withSeed) hash = XXH3_64bits_withSeed;
  decltype(&XXH3_64bits_update) update = XXH3_64bits_update;
};

Kernels fastest_kernels() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) return {avx2_XXH3_64bits_withSeed, avx2_XXH3_64bits_update};
#endif
  return {};
}

}  // namespace

uint64_t checksum(ByteView bytes, uint64_t seed) { return fastest_kernels().hash(bytes.data(), bytes.size(), seed); }

uint64_t checksum(std::span<const Buffer> pieces) {
  if (pieces.size() == 1) return checksum(pieces.front().view());
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_64bits_reset(&state);
  for (const Buffer& piece : pieces) fastest_kernels().update(&state, piece.data(), piece.size());
  return XXH3_64bits_digest(&state);
}

}  // namespace relaymesh::store
