#pragma once

#include "base/buffer.h"
#include "network/map.h"
#include "node/settings.h"
#include "support/scratch_folder.h"

namespace relaymesh::testing {

/// Two banks joined by three relays, each of its own carrier, with keys and a folder for a node's files.
struct EnrolledNetwork {
  static constexpr NodeId kEast{0};
  static constexpr NodeId kWest{1};
  static constexpr NodeId kOak{2};
  static constexpr NodeId kElm{3};
  static constexpr NodeId kFir{4};

  EnrolledNetwork();

  /// Every link costs `price_per_gb`.
  [[nodiscard]] network::Map map(uint64_t version, double price_per_gb = 0.01) const;
  [[nodiscard]] Buffer sign(const network::Map& map) const;
  [[nodiscard]] const crypto::Identity& key(NodeId id) const { return keys[index(id)]; }
  /// Writes the node's key files and version 1 of the map.
  [[nodiscard]] node::NodeSettings settings_of(NodeId id) const;
  /// Returns the path.
  [[nodiscard]] std::filesystem::path write(const std::string& name, std::string_view text) const;

  Random random = Random::from_seed(7);
  crypto::Identity operator_key = crypto::Identity::generate(random);
  crypto::Identity stranger = crypto::Identity::generate(random);
  std::vector<crypto::Identity> keys;
  ScratchFolder folder;
};

/// The error's message, or "no error".
template <typename T>
std::string fault_of(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

}  // namespace relaymesh::testing
