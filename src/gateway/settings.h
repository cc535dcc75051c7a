#pragma once

#include "custody/types.h"
#include "group/network/group_settings.h"
#include "node/settings.h"
#include "protocol/endpoint.h"

namespace relaymesh::gateway {

inline constexpr std::string_view kDefaultApiAddress = "127.0.0.1:7480";

struct Settings {
  node::NodeSettings node;
  custody::Options batches;
  protocol::EndpointOptions planning;
  node::GroupSettings group;
  std::filesystem::path file;
  /// How many have every series of their own.
  size_t peers_in_metrics = 64;
  /// For a lone gateway. Nothing stands for `default_workers`.
  std::optional<size_t> workers;
};

/// So many keep up with what the map declares for the bank, and leave processors for its links and its disk.
size_t default_workers(const network::Network& network, NodeId self, size_t processors, bool is_member);

Result<Settings> load_settings(const std::filesystem::path& path);

}  // namespace relaymesh::gateway
