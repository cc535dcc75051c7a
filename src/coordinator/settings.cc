#include "coordinator/settings.h"

#include <ctime>

namespace relaymesh::coordinator {
namespace {

constexpr std::string_view kDefaultListen = "127.0.0.1:7700";
constexpr int64_t kMostThreads = 1024;

std::optional<std::chrono::minutes> read_time_of_day(node::SettingsFile& file, std::string_view key) {
  const std::string text = file.text(key, "");
  if (text.empty()) return std::nullopt;
  std::tm time{};
  if (::strptime(text.c_str(), "%H:%M", &time) != text.c_str() + text.size()) {
    file.reject(key, "must be a time of day, such as \"18:00\"");
  }
  return std::chrono::hours(time.tm_hour) + std::chrono::minutes(time.tm_min);
}

}  // namespace

Result<Settings> load_settings(const std::filesystem::path& path) {
  RM_ASSIGN(auto file, node::SettingsFile::load(path));
  Settings settings{node::read_map_settings(file),
                    node::read_api_settings(file, kDefaultListen),
                    node::read_token(file, "node_token"),
                    {.recoding = file.flag("recoding", true),
                     .threads = static_cast<size_t>(file.integer("threads", 0, 0, kMostThreads)),
                     .cache_dir = file.path("allocation_cache_dir", "")},
                    read_time_of_day(file, "close_deadline_utc")};
  if (settings.planning.cache_dir.empty()) settings.planning.cache_dir = settings.data_dir / "allocation";
  settings.peers = {node::read_coordinator_urls(file, "peers"),
                    settings.api.token,
                    file.path("peers_ca_file", ""),
                    settings.api.token_file,
                    {file.path("peers_certificate_file", ""), file.path("peers_key_file", "")}};
  settings.key_file = file.path("key_file", "");
  settings.node_token_file = file.path("node_token_file", "");
  if (!settings.node_token.empty() && settings.node_token == settings.api.token) {
    file.reject("api.token", "must differ from the node token, which every carrier holds");
  }
  RM_TRY(file.finish());
  return settings;
}

}  // namespace relaymesh::coordinator
