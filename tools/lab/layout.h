#pragma once

#include "base/descriptor.h"
#include "lab/options.h"
#include "lab/running/node.h"

namespace relaymesh::lab {

inline constexpr uint64_t kFirstMapVersion = 1;

/// Where one process lives.
struct Berth {
  std::string name;
  Role role = Role::kRelay;
  /// Whether it is on this host. If not, it has no files and no API.
  bool local = true;
  std::filesystem::path folder;
  std::string host;
  uint16_t link_port = 0;
  std::string api_address;
  std::string token;
  /// The node that it plays, which is its own slot unless it is a member.
  NodeId node{};
  uint32_t member = 0;
  /// Where the others of its group reach it, or etcd its peers.
  std::string group_address;
  /// If the node is a bank with members, their slots. It then has no process of its own.
  std::vector<NodeId> members;
  std::array<uint8_t, 32> public_key{};

  [[nodiscard]] std::string api_url() const { return "http://" + api_address; }
  [[nodiscard]] std::filesystem::path settings_file() const {
    return folder / (role == Role::kEtcd ? "settings.yaml" : "settings.toml");
  }
  [[nodiscard]] std::filesystem::path data_dir() const { return folder / "data"; }
  [[nodiscard]] std::filesystem::path log_file() const { return folder / "log"; }
};

/// The keys, map, ports and settings of a mesh.
struct Layout {
  std::filesystem::path map_file;
  std::vector<Berth> berths;  ///< For each slot.
  /// Bound but not listening, so that no one else is given a node's port while the node is down.
  std::vector<Descriptor> held_ports;
  uint32_t lowest_link_port = 65536;

  [[nodiscard]] const Berth& berth(NodeId slot) const { return berths[index(slot)]; }
  /// Whether this host plays the bank's clients for its sessions with that peer. They are spread over its members'
  /// hosts.
  [[nodiscard]] bool has_clients(NodeId bank, NodeId peer) const {
    const std::vector<NodeId>& members = berth(bank).members;
    return berth(members.empty() ? bank : members[index(peer) % members.size()]).local;
  }
  /// Those that have a process on this host.
  [[nodiscard]] std::vector<NodeId> local_slots() const;
};

/// Writes this host's files under the run's folder, which is absolute. Each host has a coordinator of its own:
/// they all reach the same allocation, so only links cross between hosts.
Result<Layout> lay_out(const network::Network& network, const MeshOptions& options);

/// A fresh bearer token.
std::string make_token();

}  // namespace relaymesh::lab
