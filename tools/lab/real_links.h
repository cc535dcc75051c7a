#pragma once

#include "base/result.h"
#include "lab/options.h"

namespace relaymesh::lab {

inline constexpr uint32_t kLeastMtu = 1280;
inline constexpr uint32_t kLargestMtu = 65535;

/// How one link really behaves, whatever the map says.
struct RealLink {
  double latency_ms = 0;
  double capacity_mbps = 0;
  /// Each packet takes up to this much longer, and keeps its place in the order.
  double jitter_ms = 0;
  double loss_percent = 0;
  /// The mean number of packets that are lost in a row.
  double loss_burst = 1;
  /// Packets that others overtake.
  double reorder_percent = 0;
  uint32_t mtu = kLargestMtu;
};

struct RealNetwork {
  std::vector<RealLink> links;
  std::vector<double> node_mbps;
};

/// The map's figures, changed by the options, and then by their file if it exists.
Result<RealNetwork> load_real_network(const network::Network& network, const RealLinkOptions& options);

}  // namespace relaymesh::lab
