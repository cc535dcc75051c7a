#pragma once

#include "node/settings.h"

namespace relaymesh::relay {

inline Result<node::NodeSettings> load_settings(const std::filesystem::path& path) {
  RM_ASSIGN(node::SettingsFile file, node::SettingsFile::load(path));
  node::NodeSettings settings = node::read_node_settings(file, "127.0.0.1:7412");
  RM_TRY(file.finish());
  return settings;
}

}  // namespace relaymesh::relay
