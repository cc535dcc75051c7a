#pragma once

#include <algorithm>
#include <map>
#include <memory>

#include "base/time.h"
#include "crypto/identity.h"
#include "network/network.h"
#include "network/quorum.h"
#include "network/tombstone.h"

namespace relaymesh::network {

/// The operator's word that a key may be in other hands, so that nothing which it signed proves anything alone.
struct Revocation {
  crypto::PublicKey key{};
  uint64_t map_version = 0;  ///< The first that said so.
  WallTime time;             ///< When that version was signed. Zero if that is not known.
};

enum class KeyStanding : uint8_t {
  kUnknown,
  kAccepted,
  kRetired,  ///< Withdrawn in good order: what it signed before still counts.
  kRevoked,
};

/// How to reach a node and recognise it.
struct Enrolment {
  /// `host:port` of its link listener. Empty for a node that has left.
  std::string address;
  /// The keys that are accepted from it, the current one first. None for a node that is revoked or has left.
  std::vector<crypto::PublicKey> keys;
  /// Every key that is no longer accepted, retired or revoked.
  std::vector<crypto::PublicKey> former_keys;
  /// A draining relay still works, but no new plan uses it.
  bool draining = false;
  /// A bank on its way out.
  bool closing = false;
  std::vector<Revocation> revocations;
  /// The keys that a bank held when it left. It needs one of them to return.
  std::vector<crypto::PublicKey> parting_keys;
  /// Format 1 did not say why a key was withdrawn, and its signer let a new firm take a bank's id.
  bool is_format_1 = false;

  [[nodiscard]] bool has_left() const { return address.empty(); }
  [[nodiscard]] const Revocation* revocation(const crypto::PublicKey& key) const {
    const auto found = std::ranges::find(revocations, key, &Revocation::key);
    return found == revocations.end() ? nullptr : &*found;
  }
  [[nodiscard]] KeyStanding standing(const crypto::PublicKey& key) const {
    if (std::ranges::count(keys, key) > 0) return KeyStanding::kAccepted;
    if (revocation(key) != nullptr) return KeyStanding::kRevoked;
    return std::ranges::count(former_keys, key) > 0 ? KeyStanding::kRetired : KeyStanding::kUnknown;
  }
};

/// See network/session_entry.h.
struct SessionEntries {
  using Digest = std::array<uint8_t, 16>;

  /// By sender and receiver, for the sessions that this map shows. None in format 1, or before the map is signed.
  std::map<std::pair<NodeId, NodeId>, Bytes> by_session;
  /// Sorted. Those of all the mesh's sessions, and those that this version replaced.
  std::vector<Digest> accepted;
  /// Sorted. The sessions of `by_session` whose entries are not accepted by a later map, whose keys the node uses.
  std::vector<std::pair<NodeId, NodeId>> lapsed;

  [[nodiscard]] bool has_lapsed(NodeId from, NodeId to) const {
    return std::ranges::binary_search(lapsed, std::pair(from, to));
  }
};

/// What the operator signs. A node that leaves keeps its place, with no links, so ids stay stable.
///
/// A node may hold only its view. Every view has all nodes and enrolments. A gateway's has all links and only the
/// bank's own sessions, both ways. A relay's has only its own links, with no prices, and no session.
struct Map {
  uint64_t version = 0;
  Network network;
  std::vector<Enrolment> enrolments;  ///< One for each node.
  /// Tells apart two meshes of one operator. Empty in format 1.
  std::string mesh;
  WallTime signed_at;  ///< Zero in format 1.
  /// The version of the wire that nodes speak. Zero means the oldest that the program knows.
  uint32_t wire_version = 0;
  SessionEntries entries;
  Lineage lineage;
  /// Sorted by their keys. A gateway's view has the bank's own, and a relay's none.
  std::vector<Tombstone> tombstones;

  // The rest is set when a signed map is read.

  /// Nothing for a whole map.
  std::optional<NodeId> view_of;
  /// The same in a whole map and in each of its views.
  crypto::Digest root{};
  /// Stands for all that plans depend on, seen or not. Nothing in format 1.
  std::optional<crypto::Digest> salted_planning_digest;
  std::vector<Approval> approvals;
  bool is_format_3 = false;
  /// Those that the reader trusted. None if it only inspected the map.
  OperatorKeys operator_keys;
  /// That of a later map whose keys a node uses with this one.
  std::optional<Quorum> later_quorum;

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
