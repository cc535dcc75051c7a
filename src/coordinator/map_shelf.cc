#include "coordinator/map_shelf.h"

#include "node/key_proof.h"

namespace relaymesh::coordinator {

MapShelf::MapShelf(node::SignedMap whole) : whole_(std::move(whole)), views_(whole_.map, whole_.bytes) {
  for (size_t place = 0; place < whole_.map->enrolments.size(); ++place) {
    const auto id = static_cast<NodeId>(place);
    for (const crypto::PublicKey& key : whole_.map->enrolment(id).former_keys)
      by_key_.emplace(key, KnownNode{id, true});
    for (const crypto::PublicKey& key : whole_.map->enrolment(id).keys) by_key_[key] = {id, false};
  }
}

void MapShelf::replace(node::SignedMap next) {
  const MapShelf before = std::exchange(*this, MapShelf(std::move(next)));
  nodes_before_ = before.map()->enrolments.size();
  deltas_.emplace(before.views_, views_);
}

std::vector<Buffer> MapShelf::view_for(KnownNode node, std::string_view held) {
  if (node.withdrawn) return views_.pieces(network::kOutsider);
  if (!held.empty() && deltas_ && index(node.id) < nodes_before_) {
    if (std::optional<Buffer> delta = deltas_->of(node.id, held)) return {*delta};
  }
  return views_.pieces(node.id);
}

std::optional<KnownNode> MapShelf::identify(const io::HttpRequest& request, WallTime now) const {
  const auto proofs = node::parse_key_proofs(request.headers.find(node::kKeyProofHeader).value_or(""));
  for (const bool withdrawn : {false, true}) {
    for (const node::KeyProof& proof : proofs) {
      const auto found = by_key_.find(proof.key);
      if (found != by_key_.end() && found->second.withdrawn == withdrawn && proof.holds(now)) return found->second;
    }
  }
  return std::nullopt;
}

}  // namespace relaymesh::coordinator
