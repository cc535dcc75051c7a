#pragma once

#include "http/http_server.h"
#include "network/view_delta.h"
#include "node/map_files.h"

namespace relaymesh::coordinator {

/// A node that has proved a key.
struct KnownNode {
  NodeId id{};
  bool withdrawn = false;  ///< The map no longer accepts that key.
};

/// The coordinator's map: whose key is whose, and what each node may see of it.
class MapShelf {
 public:
  explicit MapShelf(node::SignedMap whole);

  void replace(node::SignedMap next);

  [[nodiscard]] const network::MapPtr& map() const { return whole_.map; }
  [[nodiscard]] const Buffer& bytes() const { return whole_.bytes; }
  /// Only what has changed, if `held` is the `view_name` of the node's view of the map before.
  [[nodiscard]] std::vector<Buffer> view_for(KnownNode node, std::string_view held);

  /// By the proofs of keys in the request. One that the map accepts goes before one that it has withdrawn.
  [[nodiscard]] std::optional<KnownNode> identify(const io::HttpRequest& request, WallTime now) const;

 private:
  node::SignedMap whole_;
  network::MapViews views_;
  size_t nodes_before_ = 0;
  std::optional<network::ViewDeltas> deltas_;
  std::map<crypto::PublicKey, KnownNode> by_key_;
};

}  // namespace relaymesh::coordinator
