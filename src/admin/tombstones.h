#pragma once

#include <filesystem>

#include "base/result.h"
#include "network/map.h"

namespace relaymesh::admin {

/// In a network's folder. It holds the banks' statements as `*.json`, and any earlier maps as `*.map`.
inline constexpr std::string_view kEndsFolder = "ends";

/// Gives `map` the tombstones of `previous`, one for each channel that it drops, and one for each that the earlier maps
/// in `folder` show to have left with none. Each channel's latest takes the newest statements there that speak of it.
Status add_tombstones(network::Map& map, const network::Map& previous, const std::filesystem::path& folder);

/// For a signer: each tombstone or statement that is new, and each statement that is gone.
std::vector<std::string> list_tombstone_changes(const network::Map& before, const network::Map& after);
/// Each tombstone whose terms are not those that the earlier map shows, so that a return could pass as no weaker.
std::vector<std::string> list_misstated_terms(const network::Map& before, const network::Map& after);
/// One for each new tombstone that is bare, and each whose sender newly states more than its receiver.
std::vector<std::string> list_tombstone_warnings(const network::Map& before, const network::Map& after);

}  // namespace relaymesh::admin
