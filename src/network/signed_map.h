#pragma once

#include <set>

#include "base/buffer.h"
#include "base/result.h"
#include "network/authority.h"
#include "network/records.h"

// The map as the operator signs it. docs/operators/map.md gives the formats.

namespace relaymesh::network {

inline constexpr size_t kMaxSignedMapBytes = 64 * 1024 * 1024;
/// The `view_of` a map that has only the nodes and their keys. It tells a node that its key is withdrawn.
inline constexpr NodeId kOutsider{UINT16_MAX};

/// The whole map, with its first signature. The salts of its parts come from `secret`.
Result<Bytes> sign_map(const Map& map, const crypto::Signer& signer, const crypto::Key& secret);
/// The same map and key give the same bytes.
Bytes sign_map(const Map& map, const crypto::Identity& operator_key);
/// A whole map with one more signature. Its root stays the same.
Result<Bytes> countersign_map(ByteView signed_map, const crypto::Signer& signer);

/// While a whole map waits for signatures, its file encloses the map before it, to be compared with. No signature
/// covers the enclosure, and no view has it.
Result<Bytes> with_enclosure(ByteView signed_map, ByteView enclosure);
Bytes without_enclosure(ByteView signed_map);
ByteView enclosure_of(ByteView signed_map);

/// Refuses a whole map unless each byte that is signed follows from what `inspect_map` gives, and from the salts. Its
/// first signer could otherwise put in one node's part what no other signer sees.
Status check_nothing_is_hidden(ByteView signed_map);

/// Takes a whole map or a view. Refuses one that fails `check_authority`.
Result<Map> verify_map(ByteView signed_map, const OperatorKeys& operator_keys);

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

/// What every node must speak before it is given this signed map.
uint32_t wire_version_needed(const Map& map);

/// The relays that no new plan may use: those that are draining or have no key.
std::set<NodeId> closed_relays(const Map& map);

/// Covers all that a whole map's plans depend on, so a change of keys or addresses leaves it the same.
crypto::Digest planning_digest(const Map& map);
/// Names the map that advice is for. It is the same in a whole map and in its views.
crypto::Digest advice_digest(const Map& map);

}  // namespace relaymesh::network
