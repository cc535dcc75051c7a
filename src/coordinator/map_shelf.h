#pragma once

#include "http/http_server.h"
#include "network/signed_map.h"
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

  [[nodiscard]] const network::MapPtr& map() const { return whole_.map; }
  [[nodiscard]] const Buffer& bytes() const { return whole_.bytes; }
  [[nodiscard]] std::vector<Buffer> view_for(KnownNode node) const {
    return views_.pieces(node.withdrawn ? network::kOutsider : node.id);
  }

  /// By the proofs of keys in the request. One that the map accepts goes before one that it has withdrawn.
  [[nodiscard]] std::optional<KnownNode> identify(const io::HttpRequest& request, WallTime now) const;

 private:
  node::SignedMap whole_;
  network::MapViews views_;
  std::map<crypto::PublicKey, KnownNode> by_key_;
};

}  // namespace relaymesh::coordinator
