#pragma once

#include <span>
#include <vector>

#include "base/codec.h"
#include "base/result.h"
#include "crypto/identity.h"

// Who may sign the map, and how that passes from some keys to others. docs/operators/quorum.md gives the rules.

namespace relaymesh::network {

/// The most keys that a map hands over to, and the most signatures of one quorum.
inline constexpr size_t kMaxQuorumKeys = 16;
/// A map that hands over is signed by two quorums.
inline constexpr size_t kMaxApprovals = 2 * kMaxQuorumKeys;
inline constexpr size_t kMaxHandovers = 100;

/// One key's signature of a map.
struct Approval {
  crypto::PublicKey key{};
  crypto::Signature signature{};
};

/// Keys, of which `threshold` must sign. None is there twice. With no key, nothing meets it.
struct Quorum {
  std::vector<crypto::PublicKey> keys;
  size_t threshold = 1;

  [[nodiscard]] bool has(const crypto::PublicKey& key) const;
  /// How many of its keys are among these, whose signatures the caller has checked.
  [[nodiscard]] size_t count(std::span<const Approval> approvals) const;
  [[nodiscard]] bool is_met_by(std::span<const Approval> approvals) const { return count(approvals) >= threshold; }
  /// Whatever meets `other` meets this too.
  [[nodiscard]] bool covers(const Quorum& other) const;
  bool operator==(const Quorum&) const = default;
};

/// A map that named a new quorum, cut down to what its signatures cover. The quorum before and the new one both sign.
struct Handover {
  uint64_t version = 0;
  Quorum quorum;
  crypto::Digest root{};
  std::vector<Approval> approvals;
};

/// What a reader trusts: the contents of `operator.pub`.
struct OperatorKeys {
  struct Former {
    uint64_t last_version = 0;
    Quorum quorum;
  };

  Quorum present;
  /// Each counts only for the maps up to its last version.
  std::vector<Former> former;

  static OperatorKeys only(const crypto::PublicKey& key) { return {{{key}}}; }

  /// A role takes no map on the word of a former quorum, so here nothing meets those. They still say who has been
  /// replaced.
  [[nodiscard]] OperatorKeys for_new_maps() const;
  /// Whether it handed the map to a quorum that has been replaced since. It then vouches for nothing.
  [[nodiscard]] bool outdate(const Handover& handover) const;
};

/// Every handover of a mesh. Each map carries them all, so a reader can start from the keys of any time.
struct Lineage {
  /// Signed the maps before the first handover.
  Quorum founders;
  /// Versions rise. The last may be the map's own.
  std::vector<Handover> handovers;

  [[nodiscard]] bool empty() const { return handovers.empty(); }
  /// The quorum after so many handovers.
  [[nodiscard]] const Quorum& quorum(size_t made) const { return made == 0 ? founders : handovers[made - 1].quorum; }
  [[nodiscard]] OperatorKeys as_keys() const;
};

void write_approvals(Writer& out, std::span<const Approval> approvals);
/// Never none, and no key twice.
std::vector<Approval> read_approvals(Reader& in);

/// As the map of this version carries it. Its own handover has no root or approvals there, since they are the map's.
void write_lineage(Writer& out, const Lineage& lineage, uint64_t version);
Lineage read_lineage(Reader& in, uint64_t version);

/// What each signer of one map signs.
struct Ballot {
  std::string_view purpose;
  crypto::Digest digest{};

  /// Handovers after `version` are left out.
  static Ballot of(std::string_view mesh, uint64_t version, const crypto::Digest& root, const Lineage& lineage);
  [[nodiscard]] bool is_signed_by_all(std::span<const Approval> approvals) const;
};

}  // namespace relaymesh::network
