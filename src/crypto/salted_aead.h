#pragma once

#include "base/random.h"
#include "crypto/aead.h"

namespace relaymesh::crypto {

/// AES-256-GCM under a key of each message's own, made with a salt that follows the tag. The salt is fresh from the
/// kernel, so a process that is resumed twice from one memory snapshot repeats its counts, but not a key and nonce.
/// Thread-safe.
class SaltedAead {
 public:
  static constexpr size_t kSaltBytes = 8;
  static constexpr size_t kOverheadBytes = Aead::kOverheadBytes + kSaltBytes;

  using Salt = std::array<uint8_t, kSaltBytes>;

  /// To be drawn once the message is fixed, and used for no other.
  static Salt draw_salt(Random& random);

  explicit SaltedAead(const Key& key) : key_(key) {}

  /// As for Aead. A nonce is still used once for each key.
  void seal(uint64_t nonce, std::span<const ByteView> pieces, MutableBytes out, Random& random) const {
    seal(nonce, pieces, out, draw_salt(random));
  }
  void seal(uint64_t nonce, std::span<const ByteView> pieces, MutableBytes out, const Salt& salt) const;
  [[nodiscard]] bool open(uint64_t nonce, ByteView sealed, MutableBytes out) const;

 private:
  [[nodiscard]] Aead with_salt(ByteView salt) const { return Aead(derive_key(key_, "salt", salt)); }

  Key key_;
};

}  // namespace relaymesh::crypto
