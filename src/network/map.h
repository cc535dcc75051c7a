#pragma once

#include <memory>

#include "crypto/identity.h"
#include "network/network.h"

namespace relaymesh::network {

/// How to reach a node and recognise it.
struct Enrolment {
  /// `host:port` of its link listener.
  std::string address;
  /// The keys that are accepted from it, the current one first. None for a node that is revoked or retired.
  std::vector<crypto::PublicKey> keys;
  /// Keys that are no longer accepted, but under which old receipts still verify.
  std::vector<crypto::PublicKey> former_keys;
  /// A draining relay still works, but no new plan uses it.
  bool draining = false;
};

/// What the operator signs. A node that leaves keeps its place, with no links, so ids stay stable.
struct Map {
  uint64_t version = 0;
  Network network;
  std::vector<Enrolment> enrolments;  ///< One for each node.

  [[nodiscard]] const Enrolment& enrolment(NodeId id) const { return enrolments[index(id)]; }
};

using MapPtr = std::shared_ptr<const Map>;

/// A node's own place and private keys. It signs with the key that the map lists first.
struct Credentials {
  NodeId self{};
  std::vector<crypto::Identity> keys;  ///< Never empty. More than one during a rotation.

  [[nodiscard]] const crypto::Identity& current(const Map& map) const {
    for (const crypto::PublicKey& listed : map.enrolment(self).keys) {
      for (const crypto::Identity& key : keys) {
        if (key.public_key() == listed) return key;
      }
    }
    return keys.front();
  }
};

}  // namespace relaymesh::network
