#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "lab/sites.h"
#include "network/network.h"

namespace relaymesh::lab {

inline constexpr double kLongestDelayMs = 60'000;
inline constexpr double kLongestBurst = 1e6;
inline constexpr uint32_t kEthernetMtu = 1500;

/// How the real links differ from the map's. All but `latency_factor` and `mtu` spare links of under 1 ms.
struct RealLinkOptions {
  double latency_factor = 1;
  double capacity_factor = 1;
  double jitter_ms = 0;
  double loss_percent = 0;
  double loss_burst = 1;
  double reorder_percent = 0;
  uint32_t mtu = kEthernetMtu;
  /// It says the same link by link, and need not exist.
  std::filesystem::path file;
};

/// How a mesh is set up, for `lab up` and `lab run` alike.
struct MeshOptions {
  std::filesystem::path dir;
  bool recoding = true;
  bool replanning = true;
  /// As in `batches.compression`, or empty for the gateways' default.
  std::string compression;
  /// Replaces every session's own.
  std::optional<network::Surplus> surplus;
  /// If not zero, gateways send this many full copies, or z+1 where that is more.
  uint32_t copies = 0;
  /// If not zero, each bank is a group of this many, with any witness.
  uint32_t members = 0;
  Sites sites;
  /// For the gateways.
  std::optional<uint32_t> link_threads;
  std::optional<uint32_t> workers;
  std::optional<double> retention_seconds;
  std::optional<double> name_retention_seconds;
  std::optional<double> receipt_retention_seconds;
  /// A folder in which runs on the same network share their allocation.
  std::filesystem::path allocation_cache;
  RealLinkOptions real_links;

  /// The IPv4 address of each host, of which this one is `host`.
  std::vector<std::string> hosts{"127.0.0.1"};
  uint32_t host = 0;
  /// Each region has a host of its own, whatever its load.
  bool by_region = false;
  /// Links listen on consecutive ports from this one. With zero, the lab finds free ones.
  uint16_t first_port = 0;
  /// Every key follows from it. If empty, keys are random.
  std::string key_seed;
};

}  // namespace relaymesh::lab
