#pragma once

#include "cli/commands.h"
#include "network/map.h"

namespace relaymesh::cli {

/// Whoever signed it. With no path, the empty map that comes before version 1.
Result<network::Map> inspect_map_file(const std::string& path);

/// Adds `compare`, `sign` and `countersign`.
void add_map_signing(CLI::App& map);

}  // namespace relaymesh::cli
