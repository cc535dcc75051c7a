#pragma once

#include <filesystem>

#include "base/result.h"
#include "network/map.h"

namespace relaymesh::admin {

/// Builds the map that follows `previous` from a network's folder and the enrolments.csv in it. Nodes keep their
/// ids, a node that is gone keeps its place, and a key that is gone becomes a former key. Before the first map,
/// `previous` is empty. `now` dates the map, its revocations and its tombstones.
Result<network::Map> build_map(const std::filesystem::path& folder, const network::Map& previous, WallTime now = {});

}  // namespace relaymesh::admin
