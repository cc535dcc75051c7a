#pragma once

#include <set>

#include "base/result.h"
#include "network/map.h"

// The map as the operator signs it. docs/map.md gives the format.

namespace relaymesh::network {

inline constexpr size_t kMaxSignedMapBytes = 64 * 1024 * 1024;
inline constexpr size_t kMaxAddressBytes = 300;
/// For one node, at one time.
inline constexpr size_t kMaxAcceptedKeys = 4;
inline constexpr size_t kMaxFormerKeys = 1000;

Bytes sign_map(const Map& map, const crypto::Identity& operator_key);
/// Its two steps.
Bytes map_body(const Map& map);
Bytes sign_map_body(ByteView body, const crypto::Identity& operator_key);

/// Refuses a map that none of these keys signed.
Result<Map> verify_map(ByteView signed_map, std::span<const crypto::PublicKey> operator_keys);

/// Checks that the map is whole, but not who signed it. For tools that only look at a map.
Result<Map> inspect_map(ByteView signed_map);

/// Refuses a map that is no newer than the current one, or that gives an id to another node.
Status check_succession(const Map& current, const Map& next);

/// The relays that no new plan may use: those that are draining or have no key.
std::set<NodeId> closed_relays(const Map& map);

/// Covers all that plans depend on, so a change of keys or addresses leaves it the same.
crypto::Digest planning_digest(const Map& map);

}  // namespace relaymesh::network
