#include "protocol/hop/keyring.h"

#include "base/codec.h"

namespace relaymesh::protocol {

Keyring::Keyring(network::MapPtr map, network::Credentials credentials)
    : map_(std::move(map)), credentials_(std::move(credentials)) {}

const std::vector<crypto::Key>& Keyring::secrets(NodeId other) {
  static const std::vector<crypto::Key> none;
  if (!network().has(other)) return none;
  auto [entry, added] = secrets_.try_emplace(other);
  if (!added) return entry->second;
  const auto share = [&secrets = entry->second, &keys = map_->enrolment(other).keys](const crypto::Identity& own) {
    for (const crypto::PublicKey& key : keys) {
      if (const auto secret = own.shared_secret(key))
        secrets.push_back(crypto::derive_key(*secret, "relaymesh pair 1"));
    }
  };
  share(identity());
  for (const crypto::Identity& own : credentials_.keys) {
    // Whoever stole a key that has been withdrawn could otherwise speak to this node as any other.
    if (&own != &identity() && accepts(self(), own.public_key())) share(own);
  }
  return entry->second;
}

crypto::ShortMac Keyring::mac(NodeId other, ByteView message) {
  const auto& shared = secrets(other);
  return shared.empty() ? crypto::ShortMac{} : crypto::short_mac(shared.front(), message);
}

bool Keyring::has_mac(NodeId other, ByteView message, const crypto::ShortMac& mac) {
  return std::ranges::any_of(secrets(other), [&](const crypto::Key& secret) {
    return crypto::equal_secrets(crypto::short_mac(secret, message), mac);
  });
}

std::optional<crypto::PublicKey> Keyring::signing_key(NodeId signer, std::string_view purpose, ByteView message,
                                                      const crypto::Signature& signature) const {
  if (!network().has(signer)) return std::nullopt;
  for (const crypto::PublicKey& key : map_->enrolment(signer).keys) {
    if (crypto::verify(key, purpose, message, signature)) return key;
  }
  return std::nullopt;
}

bool Keyring::accepts(NodeId node, const crypto::PublicKey& key) const {
  return network().has(node) && std::ranges::count(map_->enrolment(node).keys, key) > 0;
}

crypto::Key tag_key(const crypto::Key& secret, const crypto::Digest& plan_hash, size_t vertex) {
  return crypto::derive_key(secret, "relaymesh tag 1", Writer().raw(plan_hash).varint(vertex).view());
}

}  // namespace relaymesh::protocol
