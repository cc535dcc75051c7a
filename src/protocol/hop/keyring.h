#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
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
  [[nodiscard]] bool is_site(NodeId node) const { return index(node) < sites_.size() && sites_[index(node)]; }
  /// Other banks, to which this node has no session.
  [[nodiscard]] size_t strangers() const { return strangers_; }

  /// The secret of the two current keys, then any others that a rotation leaves in use. None for a node that
  /// is unknown or revoked.
  const std::vector<crypto::Key>& secrets(NodeId other);

  /// Which of its listed keys a node holds, as far as is known: the first, until a fresh MAC shows another.
  [[nodiscard]] size_t current_key(NodeId other) const;
  void set_current_key(NodeId other, size_t place);
  /// Keeps what was known of each node whose keys are listed as before.
  void learn_from(const Keyring& earlier);

  /// All zeros for a node with no secret, which no one accepts.
  crypto::ShortMac mac(NodeId other, ByteView message);
  /// The place of the key with which `other` made the MAC, if it did.
  std::optional<size_t> mac_key(NodeId other, ByteView message, const crypto::ShortMac& mac);

  /// The key of `signer` that made the signature, if the map accepts one that did.
  [[nodiscard]] std::optional<crypto::PublicKey> signing_key(NodeId signer, std::string_view purpose, ByteView message,
                                                             const crypto::Signature& signature) const;
  [[nodiscard]] bool accepts(NodeId node, const crypto::PublicKey& key) const;

 private:
  struct Shared {
    std::vector<crypto::Key> secrets;
    std::vector<size_t> places;  ///< Of the other's key in each.
  };
  struct Current {
    crypto::Key secret;
    size_t place = 0;
  };

  /// The first of `secrets`, or null.
  const Current* current(NodeId other);

  network::MapPtr map_;
  network::Credentials credentials_;
  std::unordered_map<NodeId, Shared> shared_;
  /// These two repeat what is above in fewer lines of cache, since a relay that wakes for one envelope has none.
  std::vector<bool> sites_;
  size_t strangers_ = 0;
  boost::unordered_flat_map<NodeId, Current> current_;
};

/// The key to one vertex's tags, from the secret that its node shares with the plan's sender.
crypto::Key tag_key(const crypto::Key& secret, const crypto::Digest& plan_hash, size_t vertex);

}  // namespace relaymesh::protocol
