#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "crypto/identity.h"

// How a node shows the coordinator which keys it holds: it signs the time by the coordinator's own clock. So a proof
// that leaks from a proxy's log soon dies, any coordinator can check one, and the node's clock does not matter.

namespace relaymesh::node {

inline constexpr std::string_view kKeyProofHeader = "Relaymesh-Keys";
/// The coordinator's clock, in seconds since 1970.
inline constexpr std::string_view kTimeHeader = "Relaymesh-Time";
inline constexpr Duration kKeyProofLife = 10min;
inline constexpr size_t kMostProvedKeys = 8;

std::string write_time(WallTime time);
std::optional<WallTime> parse_time(std::string_view text);

/// For the last `kMostProvedKeys`.
std::string prove_keys(std::span<const crypto::Identity> keys, WallTime time);

struct KeyProof {
  crypto::PublicKey key{};
  WallTime time;
  crypto::Signature signature{};

  [[nodiscard]] bool holds(WallTime now) const;
};

/// Unchecked, so that only a key that the map knows costs a signature check. None if the header is malformed.
std::vector<KeyProof> parse_key_proofs(std::string_view header);

}  // namespace relaymesh::node
