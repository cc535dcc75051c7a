#pragma once

#include <set>

#include "lab/witness.h"

namespace relaymesh::lab {

/// Notes each frame that an honest node sends to a relay which the policy of the frame's session forbids.
class Border {
 public:
  Border(const network::Network& network, Witness& witness);

  /// For a plan's frame, or its symbols.
  void check(const wire::Plan& plan, NodeId neighbour);
  /// For any other frame.
  void check(const wire::Frame& frame, NodeId neighbour);

 private:
  /// The bank's sessions that may have business with that node, or with any.
  [[nodiscard]] std::vector<SessionIndex> sessions_between(NodeId bank, std::optional<NodeId> node) const;
  /// A frame that several sessions could own is in order if one of them may use the relay.
  void check(const std::vector<SessionIndex>& owners, NodeId neighbour, std::string_view what,
             std::optional<NodeId> reporter = {});

  const network::Network& network_;
  Witness& witness_;
  bool has_policies_;
  std::set<std::tuple<SessionIndex, NodeId, std::optional<NodeId>>> noted_;
};

}  // namespace relaymesh::lab
