#pragma once

#include <map>

#include "adversary/bad_relay.h"
#include "base/node_table.h"
#include "lab/shaped_stream.h"

namespace relaymesh::lab {

/// One node's share of the emulated network. It outlives the streams that it wraps.
class Shaper final : public adversary::Underlay {
 public:
  /// The network is the one that the lab was started with, whatever later maps say.
  Shaper(Runtime& runtime, const Board& board, const network::Network& network, NodeId self);

  /// A connection to a node that is no neighbour in that network is left as it is.
  std::unique_ptr<io::Stream> wrap(NodeId neighbour, std::unique_ptr<io::Stream> socket);
  /// The meters for what this node sends to the neighbour, if any.
  LinkSlot* meters(NodeId neighbour);
  /// Whether `note_unplanned` was called since the last call.
  bool take_unplanned() { return std::exchange(unplanned_, false); }

  void stall_reading(NodeId neighbour, bool stalled) override;
  void stall_writing(NodeId neighbour, bool stalled) override;
  void note_unplanned(NodeId neighbour, size_t bytes) override;

 private:
  class Handle;
  void linger(std::unique_ptr<ShapedStream> stream);

  Runtime& runtime_;
  Uplinks uplinks_;
  NodeTable<Path> paths_;
  /// Closed connections, until the bytes that they had in flight arrive.
  std::multimap<Instant, std::unique_ptr<ShapedStream>> closing_;
  Timer closing_timer_;
  bool unplanned_ = false;
};

}  // namespace relaymesh::lab
