#include "support/stream_pattern.h"

#include <cstring>

#include "base/random.h"

namespace relaymesh::testing {
namespace {

/// The stream repeats this many random bytes. It is prime, so a misplaced piece does not match.
constexpr size_t kPatternBytes = 1'000'003;

const Buffer& pattern() {
  static const Buffer twice = [] {
    Buffer bytes = Buffer::allocate(2 * kPatternBytes);
    Random::from_seed(0).fill(bytes.writable().first(kPatternBytes));
    std::memcpy(bytes.writable().data() + kPatternBytes, bytes.data(), kPatternBytes);
    return bytes;
  }();
  return twice;
}

}  // namespace

Buffer stream_at(uint64_t offset, uint64_t most) {
  return pattern().slice(offset % kPatternBytes, std::min<uint64_t>(most, kPatternBytes));
}

bool is_stream_at(uint64_t offset, ByteView bytes) {
  for (size_t done = 0; done < bytes.size();) {
    const Buffer expected = stream_at(offset + done, bytes.size() - done);
    if (std::memcmp(expected.data(), bytes.data() + done, expected.size()) != 0) return false;
    done += expected.size();
  }
  return true;
}

}  // namespace relaymesh::testing
