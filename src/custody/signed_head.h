#pragma once

#include "network/map.h"

namespace relaymesh::custody {

/// What a receiver signs once it has synced every batch through `seq`.
struct Head {
  std::string_view from;
  std::string_view to;
  uint64_t seq = 0;
  crypto::Digest chain{};

  [[nodiscard]] crypto::Signature sign(const crypto::Identity& key) const;
  /// By a current or a former key.
  [[nodiscard]] bool signed_by(const network::Enrolment& receiver, const crypto::Signature& signature) const;
};

}  // namespace relaymesh::custody
