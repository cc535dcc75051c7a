#pragma once

#include "group/types.h"
#include "node/settings_file.h"

namespace relaymesh::node {

inline constexpr std::string_view kLoneFolder = "store";
/// In a member's `data_dir`: all that `group::Member` keeps.
inline constexpr std::string_view kGroupFolder = "group";

struct EtcdSettings {
  std::vector<std::string> urls;
  /// Before every key, so that banks and meshes can share one etcd.
  std::string prefix;
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  std::string user;  ///< Empty unless etcd has users and roles.
  std::filesystem::path password_file;
  /// If `key_file` names a token, and the key has been unwrapped already.
  std::string key_text;
};

/// The `[group]` table of a gateway.
struct GroupSettings {
  group::MemberId member = 0;  ///< Zero for a bank of one gateway, which has none of the rest.
  std::string listen;          ///< `host:port`, for the other members.
  EtcdSettings etcd;
};

GroupSettings read_group_settings(SettingsFile& file, std::string_view bank);

}  // namespace relaymesh::node
