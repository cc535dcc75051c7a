#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "network/network.h"

namespace relaymesh::lab {

/// How a mesh is set up, for `lab up` and `lab run` alike.
struct MeshOptions {
  std::filesystem::path dir;
  bool recoding = true;
  bool replanning = true;
  bool compression = true;
  /// Replaces every session's own.
  std::optional<network::Surplus> surplus;
  /// If not zero, gateways send this many full copies, or z+1 where that is more.
  uint32_t copies = 0;
  /// For the gateways.
  std::optional<uint32_t> link_threads;
  std::optional<double> retention_seconds;
  std::optional<double> name_retention_seconds;
  /// A folder in which runs on the same network share their allocation.
  std::filesystem::path allocation_cache;

  /// The IPv4 address of each host, of which this one is `host`.
  std::vector<std::string> hosts{"127.0.0.1"};
  uint32_t host = 0;
  /// Links listen on consecutive ports from this one. With zero, the kernel picks them.
  uint16_t first_port = 0;
  /// Every key follows from it. If empty, keys are random.
  std::string key_seed;
};

}  // namespace relaymesh::lab
