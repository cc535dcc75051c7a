#pragma once

#include <array>
#include <filesystem>

#include "base/ids.h"
#include "base/result.h"
#include "lab/sites.h"

namespace relaymesh::lab {

enum class Role { kRelay, kGateway, kCoordinator, kEtcd };
inline constexpr std::array<std::string_view, 4> kRoleNames{"relay", "gateway", "coordinator", "etcd"};
constexpr bool has_links(Role role) { return role == Role::kRelay || role == Role::kGateway; }

struct NodeOptions {
  Role role = Role::kRelay;
  NodeId slot{};
  uint32_t member = 0;
  Sites sites;
  std::filesystem::path settings_file;
  /// The map that the lab started with.
  std::filesystem::path map_file;
  /// If not zero, a gateway sends this many full copies, or z+1 where that is more.
  uint32_t copies = 0;
};

/// Runs a role's real code in this process, over shaped and metered links, until it or its supervisor ends.
Status run_node(const NodeOptions& options);

}  // namespace relaymesh::lab
