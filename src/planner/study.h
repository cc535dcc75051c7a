#pragma once

#include "base/result.h"
#include "planner/allocation.h"
#include "planner/baselines.h"
#include "planner/growth.h"
#include "planner/instant.h"
#include "planner/losses.h"
#include "planner/suggest.h"
#include "planner/usage.h"

namespace relaymesh::planner {

enum class VolumeSource : uint8_t { kAssumed, kDeclared, kLedger };
inline constexpr std::array<std::string_view, 3> kVolumeSourceNames{"assumed", "declared", "ledger"};

/// What a person asks of the allocator.
struct Question {
  /// Bank names that select sessions. Empty selects all. A pair that is not declared is planned with no reserved rate.
  std::string from;
  std::string to;
  /// What if the selected sessions had these instead?
  std::optional<uint32_t> z;
  std::optional<network::FailureUnit> unit;
  /// What if these were lost? See `close_named`.
  std::vector<std::string> without;
  /// What if every declared rate and volume were this many times as high?
  std::optional<double> scale;
  std::optional<LossKind> each;
  /// How many of the candidates to suggest. They outlive the study.
  size_t suggest = 0;
  std::span<const network::Candidate> candidates;
  /// What the network's folder says of its relays.
  Conditions as_it_is;
  /// By sender and receiver. These take the place of the sessions' own volumes.
  std::map<std::pair<NodeId, NodeId>, double> measured_gb_per_month;
  bool alone = false;
  bool recoding = true;
  /// See `lower_bound_per_gb`.
  bool prove = false;
  size_t threads = 0;
};

/// The answer for one selected session.
struct Finding {
  network::Session session;
  Verdict verdict;
  Baselines baselines;
  std::vector<NodeId> draining_in_use;
  /// Its stripes alone, with z counted each way. Worked out if it counts carriers, or few sessions are selected.
  std::optional<double> by_relay_per_gb;
  std::optional<double> by_carrier_per_gb;
  /// In a what-if, the cost as things stand, unless the session is refused even so.
  std::optional<double> before_per_gb;
  /// Whether the loss in question stops its present plan.
  bool stalls = false;
  VolumeSource volume_from = VolumeSource::kAssumed;
  std::optional<InstantPrice> instant;
  /// If its plan is over its `max_ms`: what the quickest routes would take.
  std::optional<double> quickest_ms;
};

/// Costs are for the plans of full-size generations, and weighted by reserved rate.
struct Totals {
  size_t feasible = 0;
  size_t recoded = 0;
  size_t slowed = 0;
  double mbps = 0;
  double planned_per_gb = 0;
  double optimum_per_gb = 0;
  double dollars_per_hour = 0;          ///< While nothing fails.
  double leases_dollars_per_month = 0;  ///< Of the sessions with instant channels.
  Baselines baselines;
};

/// Over the selected sessions that are feasible both ways.
struct Change {
  double before_per_gb = 0;
  double after_per_gb = 0;
};

struct Study {
  /// Up to this many sessions are described in full.
  static constexpr size_t kFewSessions = 20;

  Usage usage;  ///< Of every session that was planned.
  std::vector<Finding> findings;
  Totals totals;
  /// For every session that was planned, selected or not. See Allocation.
  size_t sessions_planned = 0;
  /// These two are of those that are feasible.
  double gb_per_month = 0;
  std::array<size_t, kVolumeSourceNames.size()> sessions_by_volume_source{};
  double stripes_per_gb = 0;
  double stripes_bound_per_gb = 0;
  double optimum_per_gb = 0;
  /// No plans of the kinds that were asked for carry the reserved rates for less.
  double lower_bound_per_gb = 0;
  bool proving_may_help = false;
  double stripes_bound_per_month = 0;
  /// These are there if they were asked for. A loss lists sessions by their places among the findings.
  std::optional<FirstSlowing> first_slowing;
  std::vector<Loss> losses;
  std::optional<Suggestions> suggestions;
  std::optional<Change> change;

  /// Whether the optimum is proven to be within 1% of the least that is possible.
  [[nodiscard]] bool optimum_is_proven() const { return optimum_per_gb <= 1.01 * lower_bound_per_gb; }
};

/// The network outlives the study.
Result<Study> study(const network::Network& network, const Question& question);

}  // namespace relaymesh::planner
