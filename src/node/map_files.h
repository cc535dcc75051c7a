#pragma once

#include "base/buffer.h"
#include "network/map.h"
#include "node/settings.h"

namespace relaymesh::node {

struct SignedMap {
  network::MapPtr map;
  Buffer bytes;
};

/// Where a role keeps the last map that came to it over the network.
std::filesystem::path kept_map_path(const MapSettings& settings);

/// Takes a map that the operator signed and that may follow `current`, which may be null. It reads the operator's
/// keys each time, so that they can change with no restart.
Result<SignedMap> accept_map(const MapSettings& settings, const network::MapPtr& current, Buffer bytes);

/// The newer of the kept map and `map_file`. If only one of them is unusable, that is a warning.
Result<SignedMap> load_map(const MapSettings& settings);

}  // namespace relaymesh::node
