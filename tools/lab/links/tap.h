#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <limits>
#include <map>

#include "lab/links/border.h"
#include "lab/links/shaper.h"
#include "lab/links/trail.h"

namespace relaymesh::lab {

/// Reads the head of each frame between a core and its links, to meter the frames by kind and to follow
/// sampled generations.
class Tap final : public wire::Links {
 public:
  Tap(Runtime& runtime, wire::Links& links, Shaper& shaper, Witness& witness, const network::Network& network)
      : links_(links), shaper_(shaper), witness_(witness), network_(network), trail_(runtime, links, witness) {}

  bool writable(NodeId neighbour) override { return links_.writable(neighbour); }
  bool member_writable(NodeId neighbour, wire::Member member) override {
    return links_.member_writable(neighbour, member);
  }
  void send(NodeId neighbour, wire::Frame frame) override;
  [[nodiscard]] wire::LinkMeasures measures(NodeId neighbour) const override { return links_.measures(neighbour); }
  [[nodiscard]] std::optional<WallTime> started() const override { return links_.started(); }
  void close(NodeId neighbour, std::string_view reason) override { links_.close(neighbour, reason); }
  void set_reading(NodeId neighbour, bool is_on) override { links_.set_reading(neighbour, is_on); }
  void note_unsent(NodeId neighbour, std::span<const ByteView> heads) override {
    trail_.on_link_down(neighbour, heads);
  }

  /// The core has verified these, and taken them. Only then do they count toward a surplus.
  void on_accepted(const wire::SymbolsSummary& symbols);
  /// The core has sent these, into the hands of its attacker.
  void on_seized(const wire::SymbolsSummary& symbols);
  /// Whether `on_accepted` would note them. Any thread may ask.
  [[nodiscard]] bool is_sampled(const wire::SymbolsSummary& symbols) const {
    return trail_.sample_of(symbols).has_value();
  }
  /// The sessions whose data has left this sender since the last call, and the size of their new generations.
  std::map<SessionIndex, uint64_t> take_sending() { return std::exchange(sending_, {}); }

 private:
  struct KnownPlan {
    wire::Plan plan;
    std::optional<SessionIndex> session;
    std::vector<bool> mixes;  ///< For each vertex.
    double since_ms = 0;
    double used_ms = 0;
    boost::unordered_flat_set<uint64_t> launched;  ///< At its sender. Generations leave in any order.
  };

  void learn(const wire::Frame& frame);
  void note_launch(KnownPlan& known, SessionIndex index, const wire::SymbolsSummary& symbols);
  KnownPlan* find(wire::PlanId id);
  std::atomic<uint64_t>* account_for(const wire::SymbolsSummary& symbols, LinkSlot& meters);

  wire::Links& links_;
  Shaper& shaper_;
  Witness& witness_;
  const network::Network& network_;
  Border border_{network_, witness_};
  /// A plan is forgotten only once it has gone unused for so long that the node would send it again.
  boost::unordered_flat_map<wire::PlanId, KnownPlan> plans_;
  double sweep_at_ms_ = -std::numeric_limits<double>::infinity();
  Trail trail_;
  std::map<SessionIndex, uint64_t> sending_;
};

}  // namespace relaymesh::lab
