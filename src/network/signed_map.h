#pragma once

#include <set>

#include "base/buffer.h"
#include "base/result.h"
#include "network/map.h"
#include "network/records.h"

// The map as the operator signs it. docs/map.md gives the formats.

namespace relaymesh::network {

inline constexpr size_t kMaxSignedMapBytes = 64 * 1024 * 1024;
/// The `view_of` a map that has only the nodes and their keys. It tells a node that its key is withdrawn.
inline constexpr NodeId kOutsider{UINT16_MAX};

/// The whole map, in format 2. The same map and key give the same bytes.
Bytes sign_map(const Map& map, const crypto::Identity& operator_key);

/// Takes a whole map or a view. Refuses one that none of these keys signed.
Result<Map> verify_map(ByteView signed_map, std::span<const crypto::PublicKey> operator_keys);

/// Checks that the map is sound, but not who signed it. For tools that only look at a map.
Result<Map> inspect_map(ByteView signed_map);

/// Cuts a signed map into the views of its nodes, which needs no key.
class MapViews {
 public:
  /// `map` was read from `signed_map`.
  MapViews(MapPtr map, Buffer signed_map);

  /// Pieces that share the map's bytes, and make a signed map when joined. `node` may be `kOutsider`.
  /// A map of format 1 comes as it is, and so does one that is already a view, unless it is for the outsider.
  [[nodiscard]] std::vector<Buffer> pieces(NodeId node) const;
  [[nodiscard]] Buffer joined(NodeId node) const { return flatten(pieces(node)); }

 private:
  MapPtr map_;
  Buffer whole_;
  /// What every view starts with.
  Buffer head_;
  std::vector<Buffer> parts_;
};

/// Refuses a map that is no newer than the current one, is another mesh's, or gives an id to another node.
/// If the signer of `current` is no longer among the `operator_keys` of `next`, it may have been stolen, so
/// neither the version of `current` nor the nodes that it added bind its successor.
Status check_succession(const Map& current, const Map& next);

/// The relays that no new plan may use: those that are draining or have no key.
std::set<NodeId> closed_relays(const Map& map);

/// Covers all that a whole map's plans depend on, so a change of keys or addresses leaves it the same.
crypto::Digest planning_digest(const Map& map);
/// Names the map that advice is for. It is the same in a whole map and in its views.
crypto::Digest advice_digest(const Map& map);

}  // namespace relaymesh::network
