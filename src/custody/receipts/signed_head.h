#pragma once

#include "base/codec.h"
#include "custody/details.h"
#include "custody/fate.h"
#include "network/map.h"

// What the two banks of a session sign. docs/contributors/storage.md gives the bytes.

namespace relaymesh::custody {

/// Stands for a whole checkpoint, and so for every batch through `seq`.
struct Head {
  uint64_t seq = 0;
  crypto::Digest link{};
  /// The SHA-256 of the checkpoint's other links.
  crypto::Digest other_links{};
  /// Only `StatementKind::kStored` covers them, since the others are made without them.
  Stops stops;

  /// Whether they are of one chain, whatever has become of its batches.
  bool operator==(const Head& other) const {
    return std::tie(seq, link, other_links) == std::tie(other.seq, other.link, other.other_links);
  }
};

/// What a signature says of the batches through a head. The sender signs the first, and the receiver the others.
enum class StatementKind : uint8_t { kSent, kStored, kCollected };

/// Eight bytes that name the mesh, or zeros if its map has no name, and 16 random ones. Within one epoch, an honest
/// bank never signs two heads for one number.
using Epoch = std::array<uint8_t, 24>;

SigningTime signing_time(WallTime now);

struct Signed {
  Epoch epoch{};
  SigningTime time;
  crypto::Signature signature{};

  bool operator==(const Signed&) const = default;
};

/// Both banks' signatures of one checkpoint.
struct SignedHead {
  uint64_t seq = 0;
  Signed stored;
  /// Nothing if a store of version 1 held it. `stored` then has only its signature, of the old kind.
  std::optional<Signed> sent;
};

/// Each costs two checks, so a bank that lost its heads gets back only the last of each second.
bool stored_in_one_second(const SignedHead& a, const SignedHead& b);

/// The receiver's signed statement that its bank has collected through `seq`. Zero stands for none.
struct Mark {
  uint64_t seq = 0;
  Signed collected;

  bool operator==(const Mark&) const = default;
};

/// The epoch takes no room if it is the `usual` one.
void write(Writer& writer, const Signed& signed_by, const Epoch& usual = {});
Signed read_signed(Reader& reader, const Epoch& usual = {});

struct Statement {
  StatementKind claim = StatementKind::kSent;
  std::string_view from;
  std::string_view to;
  Head head;
  std::string_view channel;

  [[nodiscard]] std::string_view bank() const { return claim == StatementKind::kSent ? from : to; }
  [[nodiscard]] Signed sign(const crypto::Identity& key, const Epoch& epoch, WallTime now) const;
  [[nodiscard]] bool is_signed_by(const crypto::PublicKey& key, const Signed& signed_by) const;
  /// Which of the bank's keys made it, whatever that key's standing is now. Nothing if it is from another mesh.
  [[nodiscard]] std::optional<crypto::PublicKey> signer(const network::Map& map, const Signed& signed_by) const;
  /// For the receiver's signature in a store or receipt of version 1, which covers only the number and the link.
  [[nodiscard]] std::optional<crypto::PublicKey> old_signer(const network::Map& map, const crypto::Signature&) const;
};

/// Puts the mesh's name into the epoch.
Epoch in_mesh(Epoch epoch, std::string_view mesh);

}  // namespace relaymesh::custody
