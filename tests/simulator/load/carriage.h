#pragma once

#include <set>

#include "coding/subspace.h"
#include "simulator/log.h"
#include "wire/frames.h"

namespace relaymesh::simulator {

/// Checks that no honest node drops an honest symbol on a live link. It reads no node's count of drops, so a new way to
/// lose one needs no new rule here.
///
/// A generation's sender owes a frame on each of its edges. A node that gets a frame which was owed must take it, and
/// if anything in it is new there, then owes one on each of its own edges. A debt ends only if its connection does. Bad
/// relays owe nothing and are owed nothing.
class Carriage {
 public:
  Carriage(std::set<NodeId> bad, Log& log) : bad_(std::move(bad)), log_(log) {}

  /// A fault may end this connection. No other between honest nodes may end.
  void allow_loss(NodeId a, NodeId b) { may_end_.insert(std::minmax(a, b)); }
  void on_link(NodeId node, NodeId neighbour, bool up);
  void on_send(NodeId node, const wire::Frame& frame);
  void on_arrival(NodeId node, NodeId neighbour, const Buffer& frame);
  /// The node has verified the frame and kept it.
  void on_taken(const wire::SymbolsSummary& frame);

  [[nodiscard]] bool is_settled() const { return debts_.empty() && untaken_.empty(); }
  /// The first node that has not done its part, and what that is. There is one.
  [[nodiscard]] std::pair<NodeId, std::string> oldest_debt() const;
  /// Frees what it knows of past generations.
  void forget() {
    passages_.clear();
    paid_.clear();
    unowed_ = {};
  }

  /// From a frame's arrival at a node until it is passed on.
  Duration longest_wait{};

 private:
  /// An edge or a vertex of a plan, for one generation.
  using Spot = std::tuple<wire::PlanId, uint64_t, uint16_t>;
  struct Debt {
    NodeId node{};
    NodeId neighbour{};
    Instant since;
    coding::Symbols symbols;  ///< Those to be taken.
  };
  struct Passage {
    Instant began;
    coding::Subspace known;
  };

  /// Whether the sender's link was surely up when it made the generation, which may have queued ever since.
  [[nodiscard]] bool was_up_for(const Debt& debt, wire::PlanId id, uint64_t generation) const;
  void owe(wire::PlanId id, uint64_t generation, size_t vertex);

  std::set<NodeId> bad_;
  Log& log_;
  std::map<wire::PlanId, wire::Plan> plans_;
  std::map<std::pair<NodeId, NodeId>, Instant> up_since_;
  std::set<std::pair<NodeId, NodeId>> may_end_;
  /// For a link that has been down: each plan's first generation since.
  std::map<std::pair<NodeId, NodeId>, std::map<wire::PlanId, uint64_t>> resumed_;
  std::map<Spot, Passage> passages_;  ///< By vertex. The rest are by edge.
  std::map<Spot, Debt> debts_;
  std::set<Spot> paid_;
  /// The last frame to arrive that was not owed.
  std::pair<Spot, coding::Symbols> unowed_;
  std::multimap<Spot, Debt> untaken_;
};

}  // namespace relaymesh::simulator
