#pragma once

#include "bank/folders/collector.h"
#include "bank/folders/drop_folder.h"

namespace relaymesh::bank {

struct FolderRules {
  std::function<DropRules(const PeerChannel& peer)> sending;
  std::function<Collected(const PeerChannel& peer)> collecting;
  /// Called before each step of any job, with the root locked and by one thread at a time.
  std::function<void()> keep_root;
};

/// Serves the hot folders under `root`, for every peer and channel that the gateway has now or gets later. It waits out
/// a gateway that is away, and may be killed at any moment. It returns only if it cannot start.
Status serve_hot_folders(const io::HttpClientOptions& gateway, const std::filesystem::path& root, FolderRules rules);

}  // namespace relaymesh::bank
