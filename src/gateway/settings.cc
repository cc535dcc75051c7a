#include "gateway/settings.h"

namespace relaymesh::gateway {
namespace {

constexpr double kMaxRetentionSeconds = 10 * 366 * 86400.0;
constexpr int64_t kMinStoreBytes = 1024;
constexpr int64_t kMaxStoreBytes = int64_t{1} << 50;
constexpr size_t kDefaultLinkThreads = 3;
constexpr int64_t kMaxNames = 1'000'000'000;

custody::Options read_batch_options(node::SettingsFile& file) {
  const auto seconds = [&](std::string_view key, Duration fallback) {
    return from_seconds(file.number(key, to_seconds(fallback), 0, kMaxRetentionSeconds));
  };
  const auto count = [&](std::string_view key, uint64_t fallback, int64_t least, int64_t most) {
    return static_cast<uint64_t>(file.integer(key, static_cast<int64_t>(fallback), least, most));
  };
  custody::Options options;
  options.retention = seconds("batches.retention_seconds", options.retention);
  options.name_retention =
      seconds("batches.name_retention_seconds", std::max(options.name_retention, options.retention));
  if (options.name_retention < options.retention) {
    file.reject("batches.name_retention_seconds", "must not be less than batches.retention_seconds");
  }
  options.max_batch_bytes = count("batches.max_batch_bytes", options.max_batch_bytes, 1, custody::kMaxBatchBytes);
  options.spool_bytes = count("batches.max_spool_bytes", options.spool_bytes, kMinStoreBytes, kMaxStoreBytes);
  options.inbox_bytes = count("batches.max_inbox_bytes", options.inbox_bytes, kMinStoreBytes, kMaxStoreBytes);
  options.max_names = count("batches.max_names", options.max_names, 1, kMaxNames);
  options.compression = file.flag("batches.compression", options.compression);
  return options;
}

protocol::EndpointOptions read_planning_options(node::SettingsFile& file) {
  protocol::EndpointOptions options;
  options.recoding = file.flag("planning.recoding", options.recoding);
  options.replanning = file.flag("planning.replanning", options.replanning);
  options.refining = file.flag("planning.refining", options.refining);
  return options;
}

}  // namespace

Result<Settings> load_settings(const std::filesystem::path& path) {
  RM_ASSIGN(auto file, node::SettingsFile::load(path));
  Settings settings{node::read_node_settings(file, kDefaultApiAddress, kDefaultLinkThreads), read_batch_options(file),
                    read_planning_options(file)};
  if (settings.node.api.token.empty()) {
    file.reject("api.token_file", "is missing: a gateway's API needs a token, even on loopback");
  }
  RM_TRY(file.finish());
  return settings;
}

}  // namespace relaymesh::gateway
