#include "protocol/epoch.h"

#include "base/codec.h"

namespace relaymesh::protocol {
namespace {

constexpr std::string_view kHelloPurpose = "relaymesh hello 1";
constexpr std::string_view kWelcomePurpose = "relaymesh welcome 1";
constexpr size_t kMaxRetirements = 32;

Bytes transcript(NodeId sender, NodeId receiver, const wire::Hello& hello, const wire::Welcome* welcome = nullptr) {
  Writer writer;
  writer.varint(index(sender)).varint(index(receiver)).fixed(static_cast<uint64_t>(hello.sender)).raw(hello.share);
  if (welcome != nullptr) writer.fixed(static_cast<uint64_t>(welcome->receiver)).raw(welcome->share);
  return writer.take();
}

std::optional<crypto::Key> agree(const crypto::Ephemeral& own, const crypto::Ephemeral::Share& other, ByteView said) {
  const auto secret = own.agree(other);
  return secret ? std::optional(crypto::derive_key(*secret, "relaymesh epoch 1", said)) : std::nullopt;
}

uint32_t id_from(const crypto::Key& secret) {
  const crypto::Key key = crypto::derive_key(secret, "id");
  return Reader(key).fixed<uint32_t>();
}

uint64_t nonce_of(const wire::Sealed& sealed) { return sealed.nonce * 2 + sealed.from_receiver; }

}  // namespace

Epoch::Epoch(const crypto::Key& secret, bool is_receiver, Peer peer)
    : secret_(secret),
      is_receiver_(is_receiver),
      peer_(peer),
      id_(id_from(secret)),
      notes_(crypto::derive_key(secret, "notes")) {}

wire::Sealed Epoch::seal(const wire::Note& note) {
  const Bytes plain = wire::encode(note);
  wire::Sealed sealed{is_receiver_, id_, ++sealed_, Bytes(plain.size() + crypto::Aead::kOverheadBytes)};
  notes_.seal(nonce_of(sealed), {}, std::array{ByteView(plain)}, sealed.bytes);
  return sealed;
}

std::optional<wire::Note> Epoch::open(const wire::Sealed& sealed) const {
  if (sealed.epoch != id_ || sealed.from_receiver == is_receiver_ ||
      sealed.bytes.size() <= crypto::Aead::kOverheadBytes) {
    return std::nullopt;
  }
  Bytes plain(sealed.bytes.size() - crypto::Aead::kOverheadBytes);
  return notes_.open(nonce_of(sealed), {}, sealed.bytes, plain) ? wire::parse_note(plain) : std::nullopt;
}

crypto::ShortMac Epoch::tag_for(const std::array<uint8_t, 16>& plan_nonce) const {
  const crypto::Key key = crypto::derive_key(secret_, "plan", plan_nonce);
  return Reader(key).array<8>();
}

crypto::Aead Epoch::cipher_for(const crypto::Digest& plan_hash) const {
  return crypto::Aead(crypto::derive_key(secret_, "generations", plan_hash));
}

Offer::Offer(const Keyring& keyring, NodeId receiver, wire::Incarnation incarnation, Random& random)
    : receiver_(receiver), ephemeral_(random), hello_{incarnation, ephemeral_.share()} {
  hello_.signature = keyring.identity().sign(kHelloPurpose, transcript(keyring.self(), receiver, hello_));
}

std::optional<Epoch> Offer::accept(const Keyring& keyring, const wire::Welcome& welcome) const {
  const Bytes said = transcript(keyring.self(), receiver_, hello_, &welcome);
  const auto key = keyring.signing_key(receiver_, kWelcomePurpose, said, welcome.signature);
  const auto secret = key ? agree(ephemeral_, welcome.share, said) : std::nullopt;
  if (!secret) return std::nullopt;
  return Epoch(*secret, false, {welcome.receiver, *key});
}

std::optional<HalfOpen> answer_hello(const Keyring& keyring, NodeId sender, const wire::Hello& hello,
                                     wire::Incarnation incarnation, Random& random) {
  const auto key =
      keyring.signing_key(sender, kHelloPurpose, transcript(sender, keyring.self(), hello), hello.signature);
  if (!key) return std::nullopt;
  const crypto::Ephemeral ephemeral(random);
  wire::Welcome welcome{incarnation, ephemeral.share()};
  const Bytes said = transcript(sender, keyring.self(), hello, &welcome);
  const auto secret = agree(ephemeral, hello.share, said);
  if (!secret) return std::nullopt;
  welcome.signature = keyring.identity().sign(kWelcomePurpose, said);
  return HalfOpen{hello, welcome, Epoch(*secret, true, {hello.sender, *key})};
}

void Retirements::add(const Epoch& old, const Epoch& successor) {
  if (old.peer().incarnation == successor.peer().incarnation) return;
  if (retired_.size() == kMaxRetirements) retired_.erase(retired_.begin());
  retired_.emplace_back(old.id(), old.peer().incarnation);
}

bool Retirements::has(wire::Incarnation incarnation) const {
  return std::ranges::any_of(retired_, [&](const auto& entry) { return entry.second == incarnation; });
}

std::optional<wire::Incarnation> Retirements::owner_of(uint32_t epoch) const {
  const auto found = std::ranges::find_if(retired_, [&](const auto& entry) { return entry.first == epoch; });
  return found == retired_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace relaymesh::protocol
