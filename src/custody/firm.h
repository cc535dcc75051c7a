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
  /// It has had no new key since then, which a lone gateway would need. So a process that shows no era is a member that
  /// runs 0.3.3.
  bool must_show_era = false;

  /// The same firm as the map now shows it. Nothing if the map shows another.
  [[nodiscard]] std::optional<Firm> follow(const network::Enrolment& enrolment) const;
  /// The same firm, now that one of its processes has shown that era. Nothing if a takeover has replaced that process.
  [[nodiscard]] std::optional<Firm> follow(const std::optional<Era>& shown) const;
  bool operator==(const Firm&) const = default;
};

/// How `fenced_cause` ends, in 0.4.0 too. The refused members know by it that they may take over in their turn.
inline constexpr std::string_view kFencedWords =
    "have taken over from the one that spoke, which was said to be stopped";
inline std::string fenced_cause(const std::string& peer) {
  return fmt::format("other members of {} {}", peer, kFencedWords);
}

}  // namespace relaymesh::custody
