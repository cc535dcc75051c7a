#pragma once

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <map>
#include <vector>

#include "protocol/link_ends.h"

namespace relaymesh::protocol {

/// Which of a gateway's sessions, by their peers, a failure concerns.
class Concerns {
 public:
  using Nodes = boost::container::flat_set<NodeId>;

  /// The session's plans and control routes now cross just these nodes. None once it has ended.
  void set_crossed(NodeId peer, Nodes nodes) {
    Nodes& before = crossed_[peer];
    if (nodes == before) return;
    for (const NodeId node : before) {
      if (!nodes.contains(node)) peers_[node].erase(peer);
    }
    for (const NodeId node : nodes) {
      if (!before.contains(node)) peers_[node].insert(peer);
    }
    before = std::move(nodes);
  }

  [[nodiscard]] const Nodes& crossing(NodeId node) { return peers_[node]; }
  /// Those that cross both of its ends.
  [[nodiscard]] std::vector<NodeId> crossing(LinkEnds link) {
    std::vector<NodeId> both;
    std::ranges::set_intersection(crossing(link.from), crossing(link.to), std::back_inserter(both));
    return both;
  }

  /// Those that fall short, which any evidence may concern, or that wait to be reviewed. A session adds itself.
  Nodes unsettled;

 private:
  std::map<NodeId, Nodes> crossed_;  ///< By peer.
  std::map<NodeId, Nodes> peers_;    ///< By the node that they cross.
};

}  // namespace relaymesh::protocol
