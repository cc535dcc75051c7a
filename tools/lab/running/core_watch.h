#pragma once

#include "lab/witness.h"
#include "protocol/relay.h"

namespace relaymesh::lab {

/// Tells the supervisor how far a core is with its links, and what it drops.
class CoreWatch {
 public:
  /// The role is serving once that runtime runs. Only a node's first core has its `slot`.
  CoreWatch(Runtime& runtime, Witness& witness, NodeSlot* slot, const network::Network& network, NodeId self,
            std::function<protocol::NodeCounters()> counters);

 private:
  void check_links();
  void count_drops();

  Witness& witness_;
  NodeSlot* slot_;
  const network::Network& network_;
  NodeId self_;
  std::function<protocol::NodeCounters()> counters_;
  std::vector<NodeId> unlinked_ = network_.neighbours(self_);
  std::map<std::string, uint64_t> dropped_frames_;
  double drops_counted_ms_ = witness_.board().now_ms();
  Timer link_check_;
  Timer drop_check_;
};

}  // namespace relaymesh::lab
