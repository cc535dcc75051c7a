#pragma once

#include <functional>
#include <optional>

#include "base/random.h"
#include "base/result.h"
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
  friend class Signer;
  [[nodiscard]] Signature sign_bytes(ByteView bytes) const;

  Key seed_;
  PublicKey public_key_{};
  std::array<uint8_t, 64> signing_key_{};
};

/// Signs as an `Identity` does, with a key that may be out of this process's reach.
class Signer {
 public:
  /// Plain Ed25519 over the bytes.
  using Primitive = std::function<Result<Signature>(ByteView)>;

  explicit Signer(const Identity& key);
  Signer(const PublicKey& public_key, Primitive primitive)
      : public_key_(public_key), primitive_(std::move(primitive)) {}

  [[nodiscard]] const PublicKey& public_key() const { return public_key_; }
  [[nodiscard]] Result<Signature> sign(std::string_view purpose, ByteView message) const;

 private:
  PublicKey public_key_;
  Primitive primitive_;
  bool is_foreign_ = true;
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
