#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <unordered_map>

#include "protocol/hop/station.h"
#include "protocol/hop/token_bucket.h"

namespace relaymesh::protocol {

/// One signed plan, with a station for each vertex that this node is.
struct InstalledPlan {
  PlanFacts facts;
  crypto::PublicKey signer{};
  WallTime expires;
  std::list<Station> stations;

  Station* station_with_input(uint16_t edge, NodeId neighbour);
  Station* station_with_output(uint16_t edge, NodeId neighbour);
};

/// The plans that a node knows. Each neighbour holds those that it sent, within its own budget, so none can
/// evict another's.
class PlanTable {
 public:
  PlanTable(Context& context, Terminus* terminus);

  /// Signs and installs a plan that this node sends on, and announces it. It lasts as long as the result, which must
  /// not outlive the table.
  std::shared_ptr<InstalledPlan> install_own(const wire::Plan& plan);

  void on_plan(NodeId neighbour, const wire::SignedPlan& plan, size_t bytes);
  void on_plan_wanted(NodeId neighbour, wire::PlanId id);
  void on_symbols(NodeId neighbour, const wire::SymbolsFrame& frame, size_t bytes);
  /// Drops the plans that are idle, expired, or signed by a key that the map no longer accepts.
  void sweep();

  [[nodiscard]] InstalledPlan* find(wire::PlanId id) const;
  [[nodiscard]] size_t size() const { return plans_.size(); }

 private:
  struct Hold {
    std::shared_ptr<InstalledPlan> plan;
    Instant used;
  };
  struct Early {
    wire::SymbolsFrame frame;
    size_t bytes = 0;
    Instant since;
  };
  struct Sponsor {
    boost::unordered_flat_map<wire::PlanId, Hold> holds;
    TokenBucket signature_checks{1000, 4000};
    TokenBucket requests{wire::kEarlyFramesPerSecond, wire::kEarlyFramesPerSecond};
    /// Symbols whose plan has been asked for, oldest first.
    std::deque<Early> early;
    size_t early_bytes = 0;
  };

  std::shared_ptr<InstalledPlan> install(const wire::SignedPlan& plan, const crypto::Digest& hash,
                                         const crypto::PublicKey& signer);
  [[nodiscard]] bool fits_this_node(const wire::Plan& plan, NodeId neighbour) const;
  [[nodiscard]] std::optional<crypto::PublicKey> signer_of(const wire::SignedPlan& plan, const crypto::Digest& hash);
  void hold_early(NodeId neighbour, const wire::SymbolsFrame& frame, size_t bytes);
  void drop_early(NodeId neighbour, Sponsor& sponsor);
  void retire(const InstalledPlan& plan);

  Context& context_;
  Terminus* terminus_;
  std::unordered_map<wire::PlanId, std::weak_ptr<InstalledPlan>> plans_;
  /// Where forgotten plans had got to, so that replaying one forwards nothing twice. The newer half, and the older.
  /// Flat, since thousands of small and lasting nodes would each pin a page among the buffers.
  std::array<boost::container::flat_map<wire::PlanId, uint64_t>, 2> floors_;
  NodeTable<Sponsor> sponsors_;
  Timer sweep_timer_;
};

}  // namespace relaymesh::protocol
