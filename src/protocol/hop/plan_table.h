#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <unordered_map>

#include "base/token_bucket.h"
#include "protocol/hop/station.h"

namespace relaymesh::protocol {

/// A signed plan that this node takes part in. Each of the plan's vertices at this node has a `Station`, which verifies
/// and handles the symbols that arrive there.
struct InstalledPlan {
  PlanFacts facts;
  crypto::PublicKey signer{};
  Tenure tenure;
  size_t memory_bytes = 0;  ///< Roughly.
  std::list<Station> stations;

  Station* station_with_input(uint16_t edge, NodeId neighbour);
  Station* station_with_output(uint16_t edge, NodeId neighbour);
};

/// The plans that a node knows. A plan's memory is charged to each neighbour that sent it, its *sponsor*. Each
/// neighbour has its own budget, so none can evict another's plans. When a budget is exceeded, the bank that uses the
/// most of it loses its least recently used plan.
class PlanTable {
 public:
  PlanTable(NodeContext& context, Terminus* terminus);

  /// Signs, installs and announces a plan whose sender is this node. The plan stays installed while the returned
  /// pointer lives, and that pointer must not outlive the table.
  std::shared_ptr<InstalledPlan> install_own(const wire::Plan& plan);

  void on_plan(NodeId neighbour, const wire::SignedPlan& plan, size_t bytes);
  void on_plan_wanted(NodeId neighbour, wire::PlanId id);
  void on_symbols(NodeId neighbour, const wire::SymbolsFrame& frame, size_t bytes);
  /// Drops the plans whose key or session the map no longer has.
  void on_new_map();

  [[nodiscard]] InstalledPlan* find(wire::PlanId id) const;
  [[nodiscard]] size_t size() const { return plans_.size(); }

 private:
  struct Hold {
    std::shared_ptr<InstalledPlan> plan;
    Instant used;
    /// How long the plan is kept unused. A plan overtakes its symbols in the queues, so even a probe's plan gets the
    /// full default until its first symbols arrive.
    Duration idle_time = wire::kPlanIdleTime;
  };
  struct Early {
    wire::SymbolsFrame frame;
    size_t bytes = 0;
    Instant since;
  };
  struct Sponsor {
    boost::unordered_flat_map<wire::PlanId, Hold> holds;
    std::map<NodeId, size_t> held_bytes;  ///< By bank.
    size_t all_held_bytes = 0;
    SplitBudget signature_checks{4000, 16'000};
    /// Plans that were lately refused. Their symbols are dropped without asking for the plan again, which saves
    /// `requests` for other banks.
    boost::unordered_flat_map<wire::PlanId, Instant> refused;
    TokenBucket requests{wire::kEarlyFramesPerSecond, wire::kEarlyFramesPerSecond};
    /// Symbols whose plan has been asked for, oldest first.
    std::deque<Early> early;
    size_t early_bytes = 0;
  };

  std::shared_ptr<InstalledPlan> admit(Sponsor& sponsor, const wire::SignedPlan& plan, const crypto::Digest& hash,
                                       Drop& refusal);
  std::shared_ptr<InstalledPlan> install(const wire::SignedPlan& plan, const crypto::Digest& hash,
                                         const crypto::PublicKey& signer, double declared_mbps, uint64_t floor);
  void hold(Sponsor& sponsor, std::shared_ptr<InstalledPlan> plan);
  void release_if(Sponsor& sponsor, const std::function<bool(const Hold&)>& goes);
  void sweep();
  [[nodiscard]] std::optional<crypto::PublicKey> signer_of(const wire::SignedPlan& plan, const crypto::Digest& hash);
  void hold_early(NodeId neighbour, const wire::SymbolsFrame& frame, size_t bytes);
  static std::vector<Early> take_early(Sponsor& sponsor, wire::PlanId id);
  void drop_early(NodeId neighbour, Sponsor& sponsor);
  void retire(const InstalledPlan& plan);

  NodeContext& context_;
  Terminus* terminus_;
  std::unordered_map<wire::PlanId, std::weak_ptr<InstalledPlan>> plans_;
  NodeTable<Sponsor> sponsors_;
  Timer sweep_timer_;
};

}  // namespace relaymesh::protocol
