#pragma once

#include "base/random.h"
#include "crypto/aead.h"

namespace relaymesh::crypto {

/// AES-256-GCM with a separate key for each message, derived from the main key and a random salt. The salt is sent
/// after the tag. A process that is resumed twice from one memory snapshot repeats its nonces, but each salt is fresh
/// from the kernel, so it does not repeat a nonce under the same derived key. Thread-safe.
class SaltedAead {
 public:
  static constexpr size_t kSaltBytes = 8;
  static constexpr size_t kOverheadBytes = Aead::kOverheadBytes + kSaltBytes;

  using Salt = std::array<uint8_t, kSaltBytes>;

  /// Draw a salt only after the message's bytes are final, and use it for that message alone.
  static Salt draw_salt(Random& random);

  explicit SaltedAead(const Key& key) : key_(key) {}

  /// Like `Aead::seal`, with no associated data. The caller must still use each nonce only once with the main key.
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
