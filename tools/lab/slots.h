#pragma once

#include "network/network.h"

// Every process of a lab has a slot: the nodes in the map's order, then the coordinator. If banks have members, etcd
// follows, and then each bank's members. A bank's own slot then has no process.

namespace relaymesh::lab {

inline constexpr std::string_view kCoordinatorName = "coordinator";
inline constexpr std::string_view kEtcdName = "etcd";

inline NodeId coordinator_slot(const network::Network& network) { return static_cast<NodeId>(network.nodes().size()); }
inline NodeId etcd_slot(const network::Network& network) { return static_cast<NodeId>(network.nodes().size() + 1); }

/// The processes that play a node, where each bank has so many members, or none.
inline std::vector<NodeId> slots_of(const network::Network& network, NodeId node, uint32_t members) {
  if (members == 0 || network.is_relay(node)) return {node};
  size_t first = index(etcd_slot(network)) + 1;
  for (size_t earlier = 0; earlier < index(node); ++earlier) {
    if (!network.is_relay(static_cast<NodeId>(earlier))) first += members;
  }
  std::vector<NodeId> slots;
  while (slots.size() < members) slots.push_back(static_cast<NodeId>(first + slots.size()));
  return slots;
}

}  // namespace relaymesh::lab
