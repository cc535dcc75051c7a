#pragma once

#include "network/map.h"

namespace relaymesh::custody {

/// What a book remembers of who its peer is, since a map could give the peer's id to another firm.
struct Firm {
  static constexpr size_t kMaxKeys = 1024;

  /// All that a map has accepted from it, since the operator may undo the maps that a thief signed.
  std::vector<crypto::PublicKey> keys;
  bool has_left = false;

  /// The same firm as the map now shows it. Nothing if the map shows another.
  [[nodiscard]] std::optional<Firm> follow(const network::Enrolment& enrolment) const;
  bool operator==(const Firm&) const = default;
};

}  // namespace relaymesh::custody
