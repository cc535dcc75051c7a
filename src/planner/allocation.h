#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "base/bytes.h"
#include "planner/stripes.h"

namespace relaymesh::planner {

/// The allocator's answer for one session.
struct Verdict {
  tl::expected<Advice, Refusal> advice;
  /// The full link or node that holds the reserved rate below the declared one.
  std::optional<Place> slowed_by;
};

struct Allocation {
  std::vector<Verdict> verdicts;  ///< One for each of the network's sessions, in its order.
  /// Dollars for each GB, weighted by reserved rate, before any recoding.
  double stripes_per_gb = 0;
  /// No stripes, even in fractions of a symbol, carry the reserved rates for less. Recoded plans may.
  double stripes_bound_per_gb = 0;
  /// With contracts: see CommitPrices. It is not encoded.
  double stripes_bound_per_month = 0;
};

/// What an allocation leaves for the next, so that it searches again only for the sessions that a change touches.
struct Trails {
  std::map<std::pair<NodeId, NodeId>, std::vector<Bytes>> by_session;
  /// How the last allocation came by them.
  size_t searched = 0;
  size_t retraced = 0;
};

struct AllocationOptions {
  /// Plans each session as if there were no others.
  bool alone = false;
  bool recoding = true;
  /// Zero means one for each core.
  size_t threads = 0;
  /// Only what they close or drain counts: the allocator sets its own surcharges.
  Conditions conditions;
  /// Called on the calling thread with the complete, certified stripes, before the slow recoding tier starts.
  std::function<void(const Allocation&)> on_stripes;
  /// Abandons the work within moments. The result then has no verdicts, and `on_stripes` is not called after it.
  std::stop_token stop;
  /// From any earlier allocation, or empty. They change no result, and are replaced unless the work is abandoned.
  Trails* trails = nullptr;
};

/// Plans every session within the links' and nodes' capacities, whichever of its advised plans each one uses.
/// It spends carriers' commits first, and states costs at the map's prices. The result does not depend on the number of
/// threads.
Allocation allocate(const network::Network& network, const AllocationOptions& options = {});

/// Whether a change slows a session that had its whole rate, or takes more from one that was slowed.
bool is_newly_slowed(const Verdict& before, const Verdict& after);

/// The draining relays that the session cannot do without.
std::vector<NodeId> draining_in_use(const Conditions& conditions, const Verdict& verdict);

/// What a bound on the allocation's cost must heed: draining relays are closed, unless some session needs them.
Conditions as_planned(const Conditions& conditions, const Allocation& allocation);

}  // namespace relaymesh::planner
