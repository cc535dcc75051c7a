#pragma once

#include <map>

#include "network/signed_map.h"

// A node's view of one map, as its difference from that node's view of another. docs/operators/map.md gives the format.

namespace relaymesh::network {

/// How a node says which view it holds.
std::string view_name(ByteView view);

class ViewDeltas {
 public:
  ViewDeltas(MapViews before, MapViews after) : before_(std::move(before)), after_(std::move(after)) {}

  /// Nothing unless `held` is the `view_name` of the node's earlier view. Both maps have the node.
  [[nodiscard]] std::optional<Buffer> of(NodeId node, std::string_view held);

 private:
  Bytes packed(const Buffer& old_piece, const Buffer& piece);

  MapViews before_;
  MapViews after_;
  /// By where the two pieces lie in their maps. Every view has the root, and every bank's has the links.
  std::map<std::pair<const uint8_t*, const uint8_t*>, Bytes> large_pieces_;
};

[[nodiscard]] bool is_view_delta(ByteView bytes);

/// The result is a signed map that has yet to be verified.
Result<Buffer> apply_view_delta(ByteView held, ByteView delta);

}  // namespace relaymesh::network
