#pragma once

#include <set>

#include "coordinator/status_board.h"

// What the nodes' reports add up to for each node and link. Any one of them may lie, so a node's word counts
// against its own links, and it takes two banks to name a suspect.

namespace relaymesh::coordinator {

enum class NodeState : uint8_t {
  kUp,
  kUnknown,   ///< Neither it nor a neighbour says that it runs, or has since it was first missed.
  kSilent,    ///< It does not report, but its neighbours reach it.
  kStarting,  ///< It has just joined the map, and no neighbour reaches it yet.
  kDown,      ///< Its neighbours do not reach it.
  kRevoked,
  kLeft,
};
inline constexpr std::array<std::string_view, 7> kNodeStateNames{"up",   "unknown", "silent", "starting",
                                                                 "down", "revoked", "left"};

using Ends = std::pair<NodeId, NodeId>;

struct FailingLink {
  std::set<protocol::LinkFault> faults;
  std::set<NodeId> reporters;
};

struct Accused {
  std::set<NodeId> banks;
  std::map<std::tuple<NodeId, NodeId, protocol::LinkFault>, Duration> evidence;  ///< With its least age.
};

struct MeshHealth {
  std::vector<NodeState> states;  ///< By node.
  /// Those that are down, though they run and report: all their links have failed.
  std::set<NodeId> cut_off;
  /// Those that all their neighbours have lost, while it is not known yet on which side the fault is.
  std::set<NodeId> unreached;
  /// In the direction that the map has them.
  std::map<Ends, FailingLink> failing_links;
  /// Links that work, but not as the map says, with the word of the end that measured that.
  std::map<Ends, const node::LinkStatus*> differing_links;
  std::map<NodeId, Accused> suspects;
  /// Relays that only one bank accuses.
  std::map<NodeId, Accused> unconfirmed;

  [[nodiscard]] NodeState state(NodeId node) const { return states[index(node)]; }
  /// Whether nothing can be counted on to cross the node.
  [[nodiscard]] bool has_failed(NodeId node) const {
    return state(node) >= NodeState::kStarting || suspects.contains(node);
  }
  /// Whether what is wrong with a link to the node says nothing of the other end.
  [[nodiscard]] bool explains_links(NodeId node) const { return has_failed(node) || unconfirmed.contains(node); }
  /// A gateway counts a relay as failed when only its link with one of the session's banks is down. This is that link.
  [[nodiscard]] std::optional<Ends> link_to_blame(const network::Network& network, NodeId relay, NodeId from,
                                                  NodeId to) const;
};

/// The result points into the board.
MeshHealth assess(const network::Map& map, const StatusBoard& board, Instant now);

}  // namespace relaymesh::coordinator
