#pragma once

#include <unordered_map>

#include "network/map.h"
#include "wire/frames.h"

namespace relaymesh::protocol {

/// The map, this node's keys, and the secrets that it shares with other nodes.
class Keyring {
 public:
  Keyring(network::MapPtr map, network::Credentials credentials);

  [[nodiscard]] NodeId self() const { return credentials_.self; }
  [[nodiscard]] const network::MapPtr& map() const { return map_; }
  [[nodiscard]] const network::Network& network() const { return map_->network; }
  [[nodiscard]] const crypto::Identity& identity() const { return credentials_.current(*map_); }
  [[nodiscard]] bool is_site(NodeId node) const { return network().has(node) && !network().is_relay(node); }

  /// The secret of the two current keys, then any others that a rotation leaves in use. None for a node that
  /// is unknown or revoked.
  const std::vector<crypto::Key>& secrets(NodeId other);

  /// All zeros for a node with no secret, which no one accepts.
  crypto::ShortMac mac(NodeId other, ByteView message);
  bool has_mac(NodeId other, ByteView message, const crypto::ShortMac& mac);

  /// The key of `signer` that made the signature, if the map accepts one that did.
  [[nodiscard]] std::optional<crypto::PublicKey> signing_key(NodeId signer, std::string_view purpose, ByteView message,
                                                             const crypto::Signature& signature) const;
  [[nodiscard]] bool accepts(NodeId node, const crypto::PublicKey& key) const;

 private:
  network::MapPtr map_;
  network::Credentials credentials_;
  std::unordered_map<NodeId, std::vector<crypto::Key>> secrets_;
};

/// The key to one vertex's tags, from the secret that its node shares with the plan's sender.
crypto::Key tag_key(const crypto::Key& secret, const crypto::Digest& plan_hash, size_t vertex);

}  // namespace relaymesh::protocol
