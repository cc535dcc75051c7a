#pragma once

#include "base/result.h"
#include "network/map.h"

namespace relaymesh::admin {

/// What one of the operator's signers knows, and so may conclude about a map.
struct Signatory {
  /// The signer's own keys, oldest first. The last one signs.
  network::Quorum own;
  /// None if the signer gave no `operator.pub`.
  network::OperatorKeys operator_keys;

  /// The next version inherits ids and former keys from it, so the operator's keys or the signer's own must be behind
  /// it.
  [[nodiscard]] Status check_vouched_for(const network::Map& previous) const;
  /// The same, but the signer's own signature does not make up for a quorum that the operator's keys call for.
  [[nodiscard]] Status check_approved(const network::Map& previous) const;
  /// Refuses a key that is in none of the quorums that the map names.
  [[nodiscard]] Status check_counts_for(const network::Map& map) const;
  /// Also one that has signed, or that is not the operator's.
  [[nodiscard]] Status check_may_countersign(const network::Map& map, const network::Map& previous) const;
  /// Fails if more must sign, as far as the signer can tell.
  [[nodiscard]] Status check_complete(const network::Map& map, const network::Map& previous) const;

  /// Makes the unsigned `map` name a new quorum, unless that is already the one in force.
  Status hand_over(network::Map& map, const network::Map& previous, const network::Quorum& next) const;
};

/// Refuses a map unless `list_changes` against `previous` says all that it changes.
Status check_follows_directly(const network::Map& previous, const network::Map& map);

}  // namespace relaymesh::admin
