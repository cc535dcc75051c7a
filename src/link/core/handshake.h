#pragma once

#include "crypto/identity.h"
#include "link/datagrams.h"
#include "wire/limits.h"
#include "wire/link.h"

// The datagrams that make a link: a signed exchange of X25519 shares, after a cookie. Each ends in a MAC under the
// pair's secret, and nothing is kept or computed for a caller until it has returned a fresh cookie under that MAC.
// docs/contributors/links.md gives the layouts.

namespace relaymesh::io {

/// What each end signs.
struct Greeting {
  crypto::Ephemeral::Share share{};
  /// Tells this process from any other that has held the same key. It is not zero, and a later start has a higher one.
  uint64_t incarnation = 0;
  uint64_t window_bytes = 0;
  uint64_t buffer_bytes = 0;
};

/// One of those that have held a node's key. None if the incarnation is zero.
struct Process {
  uint64_t incarnation = 0;
  wire::Member member = 0;

  /// Members and a lone gateway of one bank never have links at once, and a member displaces no other.
  [[nodiscard]] bool is_rival_of(wire::Member other) const { return member == other || member == 0 || other == 0; }
  /// Of two rivals, a member goes on however old it is, since a lone store is from before its group. Else the newer.
  [[nodiscard]] bool outranks(const Process& rival) const {
    return std::pair(member != 0, incarnation) > std::pair(rival.member != 0, rival.incarnation);
  }
  bool operator==(const Process&) const = default;
};

/// What a member signs a succession for, in place of any one lone process. It holds for the key that signed it.
inline constexpr Process kEveryLoneProcess;

struct Handshake {
  enum class Step : uint8_t { kKnock, kChallenge, kHello, kWelcome, kDismissal, kRenew, kRenewal };

  Step step = Step::kKnock;
  NodeId from{};
  NodeId to{};
  /// The versions that the sender speaks. Up to here, the layout is the same in all of them.
  uint32_t oldest_version = wire::kOldestVersion;
  uint32_t newest_version = wire::kVersion;
  /// Which of its bank's machines the sender is.
  wire::Member member = 0;
  /// The dialler's, and the same in every step.
  uint64_t nonce = 0;
  /// The acceptor's, from the challenge on.
  crypto::ShortMac cookie{};
  /// The process with which the sender has a link, and which the reader would displace. In a renew and its renewal,
  /// an older process that has dialled.
  Process standing;

  /// In a hello and a welcome.
  Greeting greeting;
  /// In those, and in a renewal.
  crypto::Signature signature{};
  /// In a hello, a welcome and a renewal, the sender's signature of the `standing` that it was told, if it outranks
  /// that. In a dismissal, such a signature of the reader's incarnation.
  std::optional<crypto::Signature> succession;
  /// In a challenge, the nonce of the sender's link with the caller's host, which would follow it to the caller's port.
  std::optional<uint64_t> link;
  /// In a challenge, a digest of the address that the knock came from.
  std::optional<crypto::ShortMac> seen_at;
  /// In a hello: that was not the dialler's own.
  bool is_behind_nat = false;
  /// In a hello and a welcome. The sender abridges its frames. Releases before 0.4.1 do not, and get no link.
  bool is_terse = false;

  [[nodiscard]] bool greets() const { return step == Step::kHello || step == Step::kWelcome; }
  [[nodiscard]] bool is_signed() const { return greets() || step == Step::kRenewal; }
  [[nodiscard]] bool speaks_our_version() const {
    return oldest_version <= wire::kVersion && newest_version >= wire::kOldestVersion;
  }
  /// The next step, with what it repeats.
  [[nodiscard]] Handshake reply(Step next) const {
    return {.step = next, .from = to, .to = from, .nonce = nonce, .cookie = cookie};
  }

  /// What a hello's signature covers. A welcome's covers this of both.
  [[nodiscard]] Bytes transcript() const;
  [[nodiscard]] Datagrams encode(const crypto::Key& pair_secret) const;
  /// It is only a claim until `is_authentic`.
  static std::optional<Handshake> decode(ByteView datagram);
  static bool is_authentic(ByteView datagram, const crypto::Key& pair_secret);
};

inline constexpr std::string_view kHelloPurpose = "relaymesh link hello 1";
inline constexpr std::string_view kWelcomePurpose = "relaymesh link welcome 1";
/// Signs the sender's node and a link's own secret, to show that this link's end holds another key too.
inline constexpr std::string_view kRenewalPurpose = "relaymesh link renewal 1";
inline constexpr std::string_view kSuccessionPurpose = "relaymesh link succession 1";

/// What the signature of a welcome covers, and the link's keys depend on.
Bytes transcript_of(const Handshake& hello, const Handshake& welcome);
/// What a process signs to say that it has taken the place of another. It signs only for an older one.
Bytes succession_of(NodeId node, Process process);
bool is_proof_of_group(NodeId node, const crypto::PublicKey& key, const crypto::Signature& succession);
/// The key for what `sender` sends.
crypto::Key link_key(const crypto::Key& agreed, ByteView transcript, NodeId sender);

}  // namespace relaymesh::io
