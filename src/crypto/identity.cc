#include "crypto/identity.h"

#include <sodium.h>

#include "base/check.h"
#include "base/codec.h"

namespace relaymesh::crypto {
namespace {

Bytes signed_bytes(std::string_view purpose, ByteView message) {
  return Writer().text("relaymesh 1").text(purpose).raw(message).take();
}

/// X25519, hashed with both public keys in an order that the two sides agree on.
std::optional<Key> exchange(std::string_view label, const Key& secret, const Ephemeral::Share& other_share,
                            const PublicKey& own_name, const PublicKey& other_name) {
  Key point;
  if (crypto_scalarmult(point.data(), secret.data(), other_share.data()) != 0) return std::nullopt;
  const auto [first, second] = std::minmax(own_name, other_name);
  return derive_key(point, label, Writer().raw(first).raw(second).view());
}

}  // namespace

Identity::Identity(const Key& seed) : seed_(seed) {
  RM_CHECK(sodium_init() >= 0);
  crypto_sign_seed_keypair(public_key_.data(), signing_key_.data(), seed_.data());
}

Signature Identity::sign(std::string_view purpose, ByteView message) const {
  return sign_bytes(signed_bytes(purpose, message));
}

Signature Identity::sign_bytes(ByteView bytes) const {
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, bytes.data(), bytes.size(), signing_key_.data());
  return signature;
}

std::optional<Key> Identity::shared_secret(const PublicKey& other) const {
  Ephemeral::Share other_share;
  if (crypto_sign_ed25519_pk_to_curve25519(other_share.data(), other.data()) != 0) return std::nullopt;
  Key secret;
  crypto_sign_ed25519_sk_to_curve25519(secret.data(), signing_key_.data());
  return exchange("long-term secret", secret, other_share, public_key_, other);
}

Signer::Signer(const Identity& key)
    : public_key_(key.public_key()),
      primitive_([key](ByteView bytes) { return key.sign_bytes(bytes); }),
      is_foreign_(false) {}

Result<Signature> Signer::sign(std::string_view purpose, ByteView message) const {
  RM_ASSIGN(const Signature signature, primitive_(signed_bytes(purpose, message)));
  if (is_foreign_ && !verify(public_key_, purpose, message, signature))
    return fail("the key's signature does not fit its public half");
  return signature;
}

bool verify(const PublicKey& signer, std::string_view purpose, ByteView message, const Signature& signature) {
  const Bytes bytes = signed_bytes(purpose, message);
  return crypto_sign_verify_detached(signature.data(), bytes.data(), bytes.size(), signer.data()) == 0;
}

Ephemeral::Ephemeral(Random& random) : secret_(random.array<32>()) {
  RM_CHECK(crypto_scalarmult_base(share_.data(), secret_.data()) == 0);
}

std::optional<Key> Ephemeral::agree(const Share& other) const {
  return exchange("ephemeral secret", secret_, other, share_, other);
}

}  // namespace relaymesh::crypto
