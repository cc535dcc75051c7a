#pragma once

#include <array>

#include "node/settings.h"

namespace relaymesh::coordinator {

/// The scopes of its tokens, besides `metrics`.
inline constexpr std::string_view kPublish = "publish";
inline constexpr std::string_view kLedger = "ledger";
inline constexpr std::string_view kStatus = "status";
/// Stands in for `node_token` and opens nothing else, so that two of those can overlap.
inline constexpr std::string_view kNode = "node";
inline constexpr std::array kScopes{kPublish, kLedger, kStatus, kNode};

struct PlanningSettings {
  bool recoding = true;
  size_t threads = 0;  ///< Zero means one for each core.
  std::filesystem::path cache_dir;
};

struct Settings : node::MapSettings {
  node::ApiSettings api;
  /// If it is set, a node must bear it besides proving its key. It opens nothing by itself.
  std::string node_token;
  PlanningSettings planning;
  /// When the close must be over, from midnight UTC.
  std::optional<std::chrono::minutes> close_deadline;
  /// The other coordinators, which share the operator's token.
  node::CoordinatorAddress peers;
  /// Where `node_token` came from, if from a file.
  /// Signs the audit log. With none, the coordinator makes one in its `data_dir`.
  std::filesystem::path key_file;
  std::filesystem::path node_token_file;
};

Result<Settings> load_settings(const std::filesystem::path& path);

}  // namespace relaymesh::coordinator
