#pragma once

#include <filesystem>
#include <map>

#include "admin/period.h"
#include "base/ids.h"
#include "base/result.h"
#include "network/network.h"

namespace relaymesh::admin {

/// The operator's word that a bank's gateways did not run, by member. Zero stands for all of them.
using DeclaredStops = std::map<uint32_t, TimeSpans>;
using StopsByBank = std::map<NodeId, DeclaredStops>;

/// docs/operators/billing.md gives the columns.
Result<StopsByBank> read_stops(const std::filesystem::path& path, const network::Network& network);

}  // namespace relaymesh::admin
