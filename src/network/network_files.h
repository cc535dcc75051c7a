#pragma once

#include <filesystem>

#include "network/network.h"
#include "network/table.h"

namespace relaymesh::network {

inline constexpr size_t kMaxNodes = 10'000;
inline constexpr size_t kMaxLinks = 200'000;
inline constexpr size_t kMaxSessions = 100'000;
inline constexpr size_t kMaxNameBytes = 128;
inline constexpr uint32_t kMaxZ = 32;
inline constexpr double kMaxPricePerGb = 1e4;
inline constexpr double kMaxMbps = 1e9;
inline constexpr double kMaxLatencyMs = 60'000;

/// Reads and validates nodes.csv, links.csv and sessions.csv. Ids follow the order of the rows.
Result<Network> load_network(const std::filesystem::path& folder);

/// The node that a cell of any table names.
Result<NodeId> node_in(const Row& row, std::string_view column, const Network& network);

}  // namespace relaymesh::network
