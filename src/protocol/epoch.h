#pragma once

#include "crypto/salted_aead.h"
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

  wire::Sealed seal(const wire::Note& note, Random& random);
  [[nodiscard]] std::optional<wire::Note> open(const wire::Sealed& sealed) const;

  [[nodiscard]] crypto::ShortMac tag_for(const std::array<uint8_t, 16>& plan_nonce) const;
  /// Seals that plan's generations, with the generation's number as the nonce.
  [[nodiscard]] crypto::SaltedAead cipher_for(const crypto::Digest& plan_hash) const;

 private:
  crypto::Key secret_;
  bool is_receiver_;
  Peer peer_;
  uint32_t id_;
  crypto::SaltedAead notes_;
  uint64_t sealed_ = 0;
};

/// Who one end of a handshake is, and whom it last spoke with.
struct Party {
  wire::Incarnation self{};
  wire::Incarnation last_peer{};
};

/// The sender's half of a handshake.
class Offer {
 public:
  Offer(const Keyring& keyring, NodeId receiver, Party party, Random& random);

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

/// The same hello and `secret` give the same keys.
std::optional<HalfOpen> answer_hello(const Keyring& keyring, NodeId sender, const wire::Hello& hello, Party party,
                                     const crypto::Key& secret);

/// A gateway's word that it has taken the place of another incarnation of itself, if it may say so. An incarnation
/// cannot be guessed before it starts, so to that one this proves that a second process has its key.
std::optional<crypto::Signature> sign_succession(const Keyring& keyring, wire::Incarnation self,
                                                 wire::Incarnation replaced);
bool is_proven(const Keyring& keyring, const wire::Displaced& displaced);

/// A peer's present incarnation, and the last few whose successors have signed for them.
class Retirements {
 public:
  void on_confirmed(const Keyring& keyring, NodeId peer, const Epoch& epoch,
                    const std::optional<crypto::Signature>& succession);

  [[nodiscard]] wire::Incarnation current() const { return current_.notice.retired; }
  /// What to tell an incarnation, or the owner of an epoch, if it is retired.
  [[nodiscard]] std::optional<wire::Displaced> notice_for(wire::Incarnation incarnation) const;
  [[nodiscard]] std::optional<wire::Displaced> notice_for(uint32_t epoch) const;

 private:
  struct Entry {
    uint32_t epoch = 0;
    wire::Displaced notice;
  };

  Entry current_;
  std::vector<Entry> retired_;
};

}  // namespace relaymesh::protocol
