#pragma once

#include <deque>

#include "base/node_table.h"
#include "lab/witness.h"

namespace relaymesh::lab {

/// Follows the symbols of sampled generations through one node, from their arrival until the next node has them. It
/// asks the core nothing: symbols are waiting only for as long as their link is busy and no later ones have passed
/// them.
class Trail {
 public:
  Trail(Runtime& runtime, wire::Links& links, Witness& witness)
      : runtime_(runtime), links_(links), witness_(witness), timer_(runtime, [this] { look(); }) {}

  [[nodiscard]] std::optional<uint64_t> sample_of(const wire::SymbolsSummary& symbols) const;

  /// The core now has something of this generation to send on each edge from the vertex.
  void expect(const wire::Plan& plan, uint8_t vertex, bool mixes, wire::SymbolsSummary symbols);
  /// For every frame, before the link takes it.
  void on_written(NodeId neighbour, const wire::Frame& frame, const std::optional<wire::SymbolsSummary>& symbols);
  /// Symbols are leaving on a plan that the node has known since then. A link keeps each session's frames in order.
  void on_passing(NodeId neighbour, const wire::Plan& plan, double since_ms, const wire::SymbolsSummary& symbols);
  void on_link_down(NodeId neighbour, std::span<const ByteView> queued_heads);

 private:
  struct Owed {
    wire::SymbolsSummary symbols;
    std::pair<NodeId, NodeId> banks;
    double since_ms;
    Instant mixed_by;  ///< Until then it may be waiting for other inputs.
  };
  struct Outlet {
    std::vector<Owed> owed;
    uint64_t written_bytes = 0;
    /// What the link has taken and may still hold, by where it ends among those bytes.
    std::deque<std::pair<uint64_t, wire::SymbolsSummary>> written;
  };

  void look();
  void forget_delivered(NodeId neighbour, Outlet& outlet);
  void note(const wire::SymbolsSummary& symbols, Whereabouts where);

  Runtime& runtime_;
  wire::Links& links_;
  Witness& witness_;
  NodeTable<Outlet> outlets_;
  Timer timer_;
};

}  // namespace relaymesh::lab
