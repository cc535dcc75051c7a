#pragma once

#include <filesystem>

#include "base/result.h"
#include "network/map.h"

namespace relaymesh::admin {

/// Writes the files from which `build_map` makes this map again. It replaces none.
Status export_map(const network::Map& map, const std::filesystem::path& folder);

}  // namespace relaymesh::admin
