#pragma once

#include "custody/types.h"
#include "network/map.h"

namespace relaymesh::custody {

/// What a book remembers of who its peer is, since a map could give the peer's id to another firm.
struct Firm {
  static constexpr size_t kMaxKeys = 1024;

  /// All that a map has accepted from it, since the operator may undo the maps that a thief signed.
  std::vector<crypto::PublicKey> keys;
  bool has_left = false;
  /// Of its last takeover.
  uint64_t era = 0;
  /// Those that it had by then, or that its members have used since. A lone gateway needs another, so a process that
  /// has one of these and shows no era is a member that runs 0.3.3.
  std::vector<crypto::PublicKey> members_keys;

  /// The same firm as the map now shows it. Nothing if the map shows another.
  [[nodiscard]] std::optional<Firm> follow(const network::Enrolment& enrolment) const;
  /// The same firm, now that its process with that key has shown that era. Nothing if a takeover has replaced that one.
  [[nodiscard]] std::optional<Firm> follow(const std::optional<Era>& shown,
                                           const std::optional<crypto::PublicKey>& key) const;
  /// Adds what another book knows of this firm's takeovers.
  void learn_fence(const Firm& other);
  bool operator==(const Firm&) const = default;
};

/// 0.4.0 has the same words. The refused members know by them that they may take over in their turn.
inline std::string fenced_cause(const std::string& bank) {
  return fmt::format("other members of {} have taken over from the one that spoke, which was said to be stopped", bank);
}

}  // namespace relaymesh::custody
