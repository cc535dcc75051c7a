#include "protocol/epoch.h"

#include "base/codec.h"

namespace relaymesh::protocol {
namespace {

constexpr std::string_view kHelloPurpose = "relaymesh hello 2";
constexpr std::string_view kWelcomePurpose = "relaymesh welcome 2";
constexpr std::string_view kSuccessionPurpose = "relaymesh succession 1";
constexpr size_t kMaxRetirements = 32;

template <typename Greeting>
Bytes without_signature(Greeting greeting) {
  greeting.signature = {};
  return wire::encode(wire::Message(std::move(greeting)));
}

Bytes transcript(NodeId sender, NodeId receiver, const wire::Hello& hello, const wire::Welcome* welcome = nullptr) {
  Writer writer;
  writer.varint(index(sender)).varint(index(receiver)).blob(without_signature(hello));
  if (welcome != nullptr) writer.blob(without_signature(*welcome));
  return writer.take();
}

Bytes succession_of(NodeId node, wire::Incarnation replaced) {
  return Writer().varint(index(node)).fixed(static_cast<uint64_t>(replaced)).take();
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

wire::Sealed Epoch::seal(const wire::Note& note, Random& random) {
  const Bytes plain = wire::encode(note);
  wire::Sealed sealed{is_receiver_, id_, ++sealed_, Bytes(plain.size() + crypto::SaltedAead::kOverheadBytes)};
  notes_.seal(nonce_of(sealed), std::array{ByteView(plain)}, sealed.bytes, random);
  return sealed;
}

std::optional<wire::Note> Epoch::open(const wire::Sealed& sealed) const {
  if (sealed.epoch != id_ || sealed.from_receiver == is_receiver_ ||
      sealed.bytes.size() <= crypto::SaltedAead::kOverheadBytes) {
    return std::nullopt;
  }
  Bytes plain(sealed.bytes.size() - crypto::SaltedAead::kOverheadBytes);
  return notes_.open(nonce_of(sealed), sealed.bytes, plain) ? wire::parse_note(plain) : std::nullopt;
}

crypto::ShortMac Epoch::tag_for(const std::array<uint8_t, 16>& plan_nonce) const {
  const crypto::Key key = crypto::derive_key(secret_, "plan", plan_nonce);
  return Reader(key).array<8>();
}

crypto::SaltedAead Epoch::cipher_for(const crypto::Digest& plan_hash) const {
  return crypto::SaltedAead(crypto::derive_key(secret_, "generations", plan_hash));
}

Offer::Offer(const Keyring& keyring, NodeId receiver, Party party, Random& random)
    : receiver_(receiver), ephemeral_(random), hello_{party.self, ephemeral_.share(), {}, party.last_peer} {
  hello_.signature = keyring.identity().sign(kHelloPurpose, transcript(keyring.self(), receiver, hello_));
}

std::optional<Epoch> Offer::accept(const Keyring& keyring, const wire::Welcome& welcome) const {
  const Bytes said = transcript(keyring.self(), receiver_, hello_, &welcome);
  const auto key = keyring.signing_key(receiver_, kWelcomePurpose, said, welcome.signature);
  const auto secret = key ? agree(ephemeral_, welcome.share, said) : std::nullopt;
  if (!secret) return std::nullopt;
  return Epoch(*secret, false, {welcome.receiver, *key});
}

std::optional<HalfOpen> answer_hello(const Keyring& keyring, NodeId sender, const wire::Hello& hello, Party party,
                                     const crypto::Key& secret) {
  const Bytes asked = transcript(sender, keyring.self(), hello);
  const auto key = keyring.signing_key(sender, kHelloPurpose, asked, hello.signature);
  if (!key) return std::nullopt;
  Random random = Random::from_key(crypto::derive_key(secret, "ephemeral", asked));
  const crypto::Ephemeral ephemeral(random);
  wire::Welcome welcome{
      party.self, ephemeral.share(), {}, party.last_peer, sign_succession(keyring, party.self, hello.last_peer)};
  const Bytes said = transcript(sender, keyring.self(), hello, &welcome);
  const auto shared = agree(ephemeral, hello.share, said);
  if (!shared) return std::nullopt;
  welcome.signature = keyring.identity().sign(kWelcomePurpose, said);
  return HalfOpen{hello, welcome, Epoch(*shared, true, {hello.sender, *key})};
}

std::optional<crypto::Signature> sign_succession(const Keyring& keyring, wire::Incarnation self,
                                                 wire::Incarnation replaced) {
  if (!wire::may_succeed(self, replaced)) return std::nullopt;
  return keyring.identity().sign(kSuccessionPurpose, succession_of(keyring.self(), replaced));
}

bool is_proven(const Keyring& keyring, const wire::Displaced& displaced) {
  const Bytes said = succession_of(keyring.self(), displaced.retired);
  return keyring.signing_key(keyring.self(), kSuccessionPurpose, said, displaced.succession).has_value();
}

void Retirements::on_confirmed(const Keyring& keyring, NodeId peer, const Epoch& epoch,
                               const std::optional<crypto::Signature>& succession) {
  // One that was refused with no proof would neither stop nor work.
  if (succession && current() != epoch.peer().incarnation &&
      keyring.signing_key(peer, kSuccessionPurpose, succession_of(peer, current()), *succession)) {
    if (retired_.size() == kMaxRetirements) retired_.erase(retired_.begin());
    retired_.push_back({current_.epoch, {current(), *succession}});
  }
  current_ = {epoch.id(), {epoch.peer().incarnation}};
}

std::optional<wire::Displaced> Retirements::notice_for(wire::Incarnation incarnation) const {
  const auto found = std::ranges::find(retired_, incarnation, [](const Entry& entry) { return entry.notice.retired; });
  return found == retired_.end() ? std::nullopt : std::optional(found->notice);
}

std::optional<wire::Displaced> Retirements::notice_for(uint32_t epoch) const {
  const auto found = std::ranges::find(retired_, epoch, &Entry::epoch);
  return found == retired_.end() ? std::nullopt : std::optional(found->notice);
}

}  // namespace relaymesh::protocol
