#pragma once

#include "bank/drop_folder.h"
#include "io/http/http_client.h"

namespace relaymesh::bank {

/// Serves the hot folders under `root`, for every peer that the gateway has now or gets later. It waits out a
/// gateway that is away, and may be killed at any moment. It returns only if it cannot start.
Status serve_hot_folders(const io::HttpClientOptions& gateway, const std::filesystem::path& root, DropRules rules);

}  // namespace relaymesh::bank
