#pragma once

#include <string>

#include "planner/allocation.h"

namespace relaymesh::planner {

/// Closes what the name stands for: a node, a link `FROM>TO`, `carrier:NAME`, `region:NAME` or `tag:NAME`. The last
/// three are relays only, in any letter case. Returns whether it stands for anything.
bool close_named(const network::Network& network, std::string_view name, Conditions& conditions);

/// Whether too few symbols arrive past the closures to decode a generation, until the session re-plans.
bool stalls(const network::Network& network, const network::Session& session, const Plan& plan,
            const Conditions& closed);

/// With any of its plans, since a batch's size decides which it takes.
bool stalls(const network::Network& network, const network::Session& session, const Advice& advice,
            const Conditions& closed);

/// What one loss does to the sessions that were feasible, by their places in the network.
struct Loss {
  std::string name;
  std::vector<size_t> stalled;
  /// These are after re-planning on stripes.
  std::vector<size_t> infeasible;
  std::vector<size_t> slowed;
  double stripes_per_gb = 0;
};

enum class LossKind : uint8_t { kCarrier, kRegion };

/// Loses each carrier or region in turn. `allocation` is the network's under `options`.
std::vector<Loss> each_loss(const network::Network& network, const AllocationOptions& options,
                            const Allocation& allocation, LossKind kind);

}  // namespace relaymesh::planner
