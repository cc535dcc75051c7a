#pragma once

#include "node/settings.h"

namespace relaymesh::gateway {

/// Blocks. What the ledger, the maps and the audit log take of the store's disk. The gateway never gives that back.
uint64_t lasting_file_bytes(const node::NodeSettings& settings, const std::filesystem::path& store);

}  // namespace relaymesh::gateway
