#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <limits>
#include <map>
#include <set>

#include "lab/shaper.h"
#include "lab/witness.h"
#include "protocol/hop/token_bucket.h"

namespace relaymesh::lab {

/// Reads the head of each frame between a core and its links, to meter the frames by kind and to follow
/// sampled generations.
class Tap final : public wire::Links {
 public:
  Tap(wire::Links& links, Shaper& shaper, Witness& witness, const network::Network& network)
      : links_(links), shaper_(shaper), witness_(witness), network_(network) {}

  bool writable(NodeId neighbour) override { return links_.writable(neighbour); }
  void send(NodeId neighbour, wire::Frame frame) override;
  void close(NodeId neighbour, std::string_view reason) override { links_.close(neighbour, reason); }

  /// The sessions whose data has left this sender since the last call.
  std::vector<SessionIndex> take_sending();

 private:
  struct KnownPlan {
    wire::Plan plan;
    std::optional<SessionIndex> session;
    std::vector<bool> mixes;  ///< For each vertex.
    double used_ms = 0;
    boost::container::small_vector<NodeId, 4> sent_to;
  };

  /// Symbols that went ahead of their plan, as they do from a relay that dropped the plan and has since behaved.
  struct Early {
    wire::PlanId plan{};
    double at_ms = 0;
    size_t bytes = 0;
    std::optional<Crossing> crossing;
  };
  /// What one neighbour still holds of those, by the limits that it keeps.
  struct Held {
    protocol::TokenBucket frames{wire::kEarlyFramesPerSecond, wire::kEarlyFramesPerSecond};
    std::deque<Early> early;
  };

  void learn(NodeId neighbour, const wire::Frame& frame);
  void hold_early(NodeId neighbour, const wire::SymbolsSummary& symbols, size_t bytes);
  /// They count if the plan follows them while the neighbour still holds them.
  void release_early(NodeId neighbour, wire::PlanId plan);
  void drop_early(std::deque<Early>& early) const;
  [[nodiscard]] std::optional<Crossing> sampled(const wire::SymbolsSummary& symbols) const;
  const KnownPlan* find(wire::PlanId id);
  std::atomic<uint64_t>* account_for(const wire::SymbolsSummary& symbols, LinkSlot& meters);
  void sample(const wire::SymbolsSummary& symbols, const KnownPlan& known, SessionIndex session);

  wire::Links& links_;
  Shaper& shaper_;
  Witness& witness_;
  const network::Network& network_;
  /// A plan is forgotten only once it has gone unused for so long that the node would send it again.
  boost::unordered_flat_map<wire::PlanId, KnownPlan> plans_;
  double sweep_at_ms_ = -std::numeric_limits<double>::infinity();
  std::map<NodeId, Held> held_;
  std::set<SessionIndex> sending_;
  uint64_t last_launch_ = 0;
};

}  // namespace relaymesh::lab
