#include "protocol/hop/keyring.h"

#include "base/codec.h"

namespace relaymesh::protocol {

Keyring::Keyring(network::MapPtr map, network::Credentials credentials)
    : map_(std::move(map)), credentials_(std::move(credentials)) {
  for (const network::Node& node : network().nodes()) sites_.push_back(node.kind != network::NodeKind::kRelay);
  for (size_t place = 0; place < sites_.size(); ++place) {
    const auto other = static_cast<NodeId>(place);
    if (is_site(other) && other != self() && network().find_session(self(), other) == nullptr) ++strangers_;
  }
}

const std::vector<crypto::Key>& Keyring::secrets(NodeId other) {
  static const std::vector<crypto::Key> none;
  if (!network().has(other)) return none;
  auto [entry, added] = shared_.try_emplace(other);
  Shared& shared = entry->second;
  if (!added) return shared.secrets;
  const auto share = [&, &keys = map_->enrolment(other).keys](const crypto::Identity& own) {
    for (size_t place = 0; place < keys.size(); ++place) {
      const auto secret = own.shared_secret(keys[place]);
      if (!secret) continue;
      shared.secrets.push_back(crypto::derive_key(*secret, "relaymesh pair 1"));
      shared.places.push_back(place);
    }
  };
  share(identity());
  for (const crypto::Identity& own : credentials_.keys) {
    // Whoever stole a key that has been withdrawn could otherwise speak to this node as any other.
    if (&own != &identity() && accepts(self(), own.public_key())) share(own);
  }
  return shared.secrets;
}

const Keyring::Current* Keyring::current(NodeId other) {
  if (const auto found = current_.find(other); found != current_.end()) return &found->second;
  if (secrets(other).empty()) return nullptr;
  return &(current_[other] = {secrets(other).front(), current_key(other)});
}

size_t Keyring::current_key(NodeId other) const {
  const auto found = shared_.find(other);
  return found == shared_.end() || found->second.places.empty() ? 0 : found->second.places.front();
}

void Keyring::set_current_key(NodeId other, size_t place) {
  if (const Current* known = current(other); known == nullptr || known->place == place) return;
  current_.erase(other);
  // The secrets of this node's own current key come before all others, and only they change places.
  Shared& shared = shared_.at(other);
  const size_t first = std::ranges::find(shared.places, place) - shared.places.begin();
  if (first == shared.places.size()) return;
  std::swap(shared.secrets.front(), shared.secrets[first]);
  std::swap(shared.places.front(), shared.places[first]);
}

void Keyring::learn_from(const Keyring& earlier) {
  for (const auto& [other, shared] : earlier.shared_) {
    if (network().has(other) && map_->enrolment(other).keys == earlier.map_->enrolment(other).keys)
      set_current_key(other, earlier.current_key(other));
  }
}

crypto::ShortMac Keyring::mac(NodeId other, ByteView message) {
  const Current* known = current(other);
  return known == nullptr ? crypto::ShortMac{} : crypto::short_mac(known->secret, message);
}

std::optional<size_t> Keyring::mac_key(NodeId other, ByteView message, const crypto::ShortMac& mac) {
  const Current* known = current(other);
  if (known != nullptr && crypto::equal_secrets(crypto::short_mac(known->secret, message), mac)) return known->place;
  const std::vector<crypto::Key>& all = secrets(other);
  for (size_t number = 1; number < all.size(); ++number) {
    if (crypto::equal_secrets(crypto::short_mac(all[number], message), mac)) return shared_.at(other).places[number];
  }
  return std::nullopt;
}

std::optional<crypto::PublicKey> Keyring::signing_key(NodeId signer, std::string_view purpose, ByteView message,
                                                      const crypto::Signature& signature) const {
  if (!network().has(signer)) return std::nullopt;
  for (const crypto::PublicKey& key : map_->enrolment(signer).keys) {
    if (crypto::verify(key, purpose, message, signature)) return key;
  }
  return std::nullopt;
}

bool Keyring::accepts(NodeId node, const crypto::PublicKey& key) const {
  return network().has(node) && std::ranges::count(map_->enrolment(node).keys, key) > 0;
}

crypto::Key tag_key(const crypto::Key& secret, const crypto::Digest& plan_hash, size_t vertex) {
  return crypto::derive_key(secret, "relaymesh tag 1", Writer().raw(plan_hash).varint(vertex).view());
}

}  // namespace relaymesh::protocol
