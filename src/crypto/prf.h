#pragma once

#include "crypto/hash.h"

namespace relaymesh::crypto {

/// A keyed function from a short input to any number of pseudo-random bytes: ChaCha20, under a nonce that is the
/// SipHash of the input. Thread-safe.
class Prf {
 public:
  explicit Prf(const Key& key);

  void fill(ByteView input, MutableBytes out) const;

 private:
  Key stream_key_{};
  std::array<uint8_t, 16> nonce_key_{};
};

}  // namespace relaymesh::crypto
