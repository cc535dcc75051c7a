#pragma once

#include "node/settings.h"

namespace relaymesh::coordinator {

struct PlanningSettings {
  bool recoding = true;
  size_t threads = 0;  ///< Zero means one for each core.
  std::filesystem::path cache_dir;
};

struct Settings : node::MapSettings {
  node::ApiSettings api;
  /// Opens the map and the advice, and nothing of the operator's: relays hold it too.
  std::string node_token;
  PlanningSettings planning;
  /// When the close must be over, from midnight UTC.
  std::optional<std::chrono::minutes> close_deadline;
};

Result<Settings> load_settings(const std::filesystem::path& path);

}  // namespace relaymesh::coordinator
