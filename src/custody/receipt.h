#pragma once

#include "base/result.h"
#include "network/map.h"

namespace relaymesh::custody {

/// One step from a batch towards a signed head: the hash so far is joined with another.
struct ProofStep {
  bool on_left = false;  ///< Where `hash` goes.
  crypto::Digest hash{};
};

/// The receiving bank's signed word that it has stored a batch.
struct Receipt {
  std::string from;
  std::string to;
  std::string id;
  uint64_t seq = 0;
  uint64_t bytes = 0;
  crypto::Digest sha256{};
  /// The chain after this batch, as the receiver's `Chain` header gives it.
  crypto::Digest chain{};
  std::vector<ProofStep> proof;
  uint64_t head_seq = 0;
  crypto::Signature signature{};
};

/// One JSON object, as the API serves it.
std::string to_json(const Receipt& receipt);
Result<Receipt> parse_receipt(std::string_view json);

/// Needs no gateway. Accepts the receiver's current and former keys.
Status verify(const Receipt& receipt, const network::Map& map);

}  // namespace relaymesh::custody
