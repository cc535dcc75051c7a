#pragma once

#include "base/descriptor.h"
#include "lab/node.h"
#include "lab/options.h"

namespace relaymesh::lab {

inline constexpr uint64_t kFirstMapVersion = 1;

/// Where one process lives.
struct Berth {
  std::string name;
  Role role = Role::kRelay;
  /// Whether it is on this host. If not, it has no folder and no API.
  bool local = true;
  std::filesystem::path folder;
  uint16_t link_port = 0;
  std::string api_address;
  std::string token;

  [[nodiscard]] std::string api_url() const { return "http://" + api_address; }
  [[nodiscard]] std::filesystem::path settings_file() const { return folder / "settings.toml"; }
  [[nodiscard]] std::filesystem::path data_dir() const { return folder / "data"; }
  [[nodiscard]] std::filesystem::path log_file() const { return folder / "log"; }
};

/// The keys, map, ports and settings of a mesh.
struct Layout {
  std::filesystem::path map_file;
  std::vector<Berth> berths;  ///< For each slot.
  /// Bound but not listening, so that no one else is given a node's port while the node is down.
  std::vector<Descriptor> held_ports;

  [[nodiscard]] const Berth& berth(NodeId slot) const { return berths[index(slot)]; }
  [[nodiscard]] std::vector<NodeId> local_slots() const;
};

/// The host of each node. Regions stay together where there are enough of them, and the load is spread.
std::vector<uint32_t> place_on_hosts(const network::Network& network, size_t hosts);

/// Writes this host's files under the run's folder, which is absolute. Each host has a coordinator of its own:
/// they all reach the same allocation, so only links cross between hosts.
Result<Layout> lay_out(const network::Network& network, const MeshOptions& options);

/// A fresh bearer token.
std::string make_token();

}  // namespace relaymesh::lab
