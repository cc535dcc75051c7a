#pragma once

#include <optional>

#include "base/random.h"
#include "crypto/hash.h"

namespace relaymesh::crypto {

/// Ed25519.
using PublicKey = std::array<uint8_t, 32>;
using Signature = std::array<uint8_t, 64>;

/// A node's or the operator's private key. Thread-safe.
class Identity {
 public:
  explicit Identity(const Key& seed);
  static Identity generate(Random& random) { return Identity(random.array<32>()); }

  [[nodiscard]] const Key& seed() const { return seed_; }
  [[nodiscard]] const PublicKey& public_key() const { return public_key_; }

  /// A signature for one purpose never verifies for another.
  [[nodiscard]] Signature sign(std::string_view purpose, ByteView message) const;

  /// The long-term secret that both nodes compute from their own key and the other's public key. Nothing
  /// if that is not a valid key.
  [[nodiscard]] std::optional<Key> shared_secret(const PublicKey& other) const;

 private:
  Key seed_;
  PublicKey public_key_{};
  std::array<uint8_t, 64> signing_key_{};
};

bool verify(const PublicKey& signer, std::string_view purpose, ByteView message, const Signature& signature);

/// One side of an X25519 exchange, used for one handshake.
class Ephemeral {
 public:
  using Share = std::array<uint8_t, 32>;

  explicit Ephemeral(Random& random);
  [[nodiscard]] const Share& share() const { return share_; }
  [[nodiscard]] std::optional<Key> agree(const Share& other) const;

 private:
  Key secret_;
  Share share_{};
};

}  // namespace relaymesh::crypto
