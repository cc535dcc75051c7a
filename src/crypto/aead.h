#pragma once

#include "crypto/hash.h"

namespace relaymesh::crypto {

class Gcm;

/// AES-256-GCM. Copies are cheap, and calls are thread-safe. A nonce is used once for each key.
class Aead {
 public:
  static constexpr size_t kOverheadBytes = 16;

  explicit Aead(const Key& key);

  /// Seals the pieces, joined. `out` is `kOverheadBytes` longer than they are, and overlaps none.
  void seal(uint64_t nonce, ByteView associated, std::span<const ByteView> pieces, MutableBytes out) const;

  /// `out` is `kOverheadBytes` shorter than `sealed`, and may start at the same byte. On failure it is junk.
  [[nodiscard]] bool open(uint64_t nonce, ByteView associated, ByteView sealed, MutableBytes out) const;

 private:
  std::shared_ptr<const Gcm> gcm_;
};

}  // namespace relaymesh::crypto
