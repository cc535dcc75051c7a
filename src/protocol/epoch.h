#pragma once

#include "crypto/aead.h"
#include "protocol/hop/keyring.h"
#include "wire/messages.h"

// The end-to-end handshake is signed ephemeral Diffie-Hellman. Its keys are fresh each time, and are confirmed
// by the first sealed note in each direction.

namespace relaymesh::protocol {

/// The keys of one handshake of one session, as one end holds them.
class Epoch {
 public:
  struct Peer {
    wire::Incarnation incarnation{};
    crypto::PublicKey key{};
  };

  Epoch(const crypto::Key& secret, bool is_receiver, Peer peer);

  [[nodiscard]] uint32_t id() const { return id_; }
  [[nodiscard]] const Peer& peer() const { return peer_; }

  wire::Sealed seal(const wire::Note& note);
  [[nodiscard]] std::optional<wire::Note> open(const wire::Sealed& sealed) const;

  [[nodiscard]] crypto::ShortMac tag_for(const std::array<uint8_t, 16>& plan_nonce) const;
  /// Seals that plan's generations, with the generation's number as the nonce.
  [[nodiscard]] crypto::Aead cipher_for(const crypto::Digest& plan_hash) const;

 private:
  crypto::Key secret_;
  bool is_receiver_;
  Peer peer_;
  uint32_t id_;
  crypto::Aead notes_;
  uint64_t sealed_ = 0;
};

/// The sender's half of a handshake.
class Offer {
 public:
  Offer(const Keyring& keyring, NodeId receiver, wire::Incarnation incarnation, Random& random);

  [[nodiscard]] const wire::Hello& hello() const { return hello_; }
  /// Nothing unless the receiver signed it in answer to this offer.
  [[nodiscard]] std::optional<Epoch> accept(const Keyring& keyring, const wire::Welcome& welcome) const;

 private:
  NodeId receiver_;
  crypto::Ephemeral ephemeral_;
  wire::Hello hello_;
};

/// The receiver's half, not yet confirmed.
struct HalfOpen {
  wire::Hello hello;
  wire::Welcome welcome;
  Epoch epoch;
};

std::optional<HalfOpen> answer_hello(const Keyring& keyring, NodeId sender, const wire::Hello& hello,
                                     wire::Incarnation incarnation, Random& random);

/// The last few incarnations of a peer that a confirmed handshake has replaced.
class Retirements {
 public:
  /// `old` has given way to `successor`.
  void add(const Epoch& old, const Epoch& successor);
  [[nodiscard]] bool has(wire::Incarnation incarnation) const;
  [[nodiscard]] std::optional<wire::Incarnation> owner_of(uint32_t epoch) const;

 private:
  std::vector<std::pair<uint32_t, wire::Incarnation>> retired_;
};

}  // namespace relaymesh::protocol
