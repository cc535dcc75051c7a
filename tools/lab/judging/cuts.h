#pragma once

#include <set>

#include "lab/judging/flow.h"
#include "lab/record.h"

namespace relaymesh::lab {

/// Relays and links that are taken to carry nothing.
struct Failures {
  std::set<NodeId> relays;
  std::set<LinkId> links;

  /// A spell on a gateway or the coordinator adds nothing.
  void add(const network::Network& network, const Spell& spell);
  auto operator<=>(const Failures&) const = default;
};

/// Asks whether a session meets the cut condition on a network, or what is left of it.
class Cuts {
 public:
  explicit Cuts(const network::Network& network);

  /// The relays of one carrier are one unit to a session that counts carriers.
  [[nodiscard]] FlowGraph::Unit unit_of(const network::Session& session, NodeId relay) const;
  /// A link is a unit of its own.
  [[nodiscard]] size_t count_units(const network::Session& session, const Failures& failed) const;

  /// A node's capacity is shared by its links, and flow alone cannot say how best. So at the edge of a node's capacity
  /// both of these may be false.
  [[nodiscard]] bool surely_carries(const network::Session& session, const Failures& failed) const;
  [[nodiscard]] bool surely_fails(const network::Session& session) const;

  /// Whether some route is left whichever `z` more units fail, at any rate.
  struct Routes {
    FlowGraph::Outcome outcome = FlowGraph::Outcome::kHolds;
    /// If it holds, it does so for as long as none of these has failed.
    Failures needed;
  };
  [[nodiscard]] Routes keeps_a_route(const network::Session& session, const Failures& failed, uint32_t z) const;

 private:
  enum class Rates { kAny, kAtMost, kAtLeast };
  [[nodiscard]] FlowGraph::Answer ask(const network::Session& session, const Failures& failed, uint32_t z,
                                      Rates rates) const;

  const network::Network& network_;
  /// For each node, the first relay of its carrier.
  std::vector<FlowGraph::Unit> carrier_units_;
};

}  // namespace relaymesh::lab
