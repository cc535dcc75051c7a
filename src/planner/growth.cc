#include "planner/growth.h"

#include "planner/by_name.h"
#include "planner/sharing/shares.h"

namespace relaymesh::planner {
namespace {

using network::Session;

constexpr double kGrownEnough = 0.96;
constexpr int kMostTrials = 10;

/// The bound lets a session mix plans, but it runs only one. So the allocator is asked, first just below the bound.
FirstSlowing narrow_down(const network::Network& network, const std::vector<Session>& sessions,
                         AllocationOptions options, FirstSlowing bound) {
  options.recoding = false;
  double fits = 0;
  for (int trial = 0; trial < kMostTrials && fits < kGrownEnough * bound.scale; ++trial) {
    const double scale = trial == 0 ? kGrownEnough * bound.scale : (fits + bound.scale) / 2;
    std::vector<Session> grown = sessions;
    for (Session& session : grown) session.mbps *= scale;
    const Allocation tried = allocate_by_name({network.nodes(), network.links(), grown, network.contracts()}, options);
    const auto hindered = std::ranges::find_if(
        tried.verdicts, [](const Verdict& verdict) { return !verdict.advice || verdict.slowed_by; });
    if (hindered == tried.verdicts.end()) {
      fits = scale;
    } else {
      bound = {scale, hindered->slowed_by ? hindered->slowed_by : bound.place};
    }
  }
  return bound;
}

}  // namespace

std::optional<FirstSlowing> first_slowing(const network::Network& network, const AllocationOptions& options,
                                          const Allocation& allocation) {
  // No session outgrows its sender.
  double most = std::numeric_limits<double>::infinity();
  std::vector<Session> growing;
  std::vector<Demand> demands;
  for (size_t at = 0; at < allocation.verdicts.size(); ++at) {
    const Session& session = network.sessions()[at];
    if (!allocation.verdicts[at].advice || session.mbps == 0) continue;
    growing.push_back(session);
    demands.push_back({session, allocation.verdicts[at].advice->plans.back()});
    double uplinks = 0;
    for (const LinkId link : network.links_from(session.from)) uplinks += network.link(link).capacity_mbps;
    most = std::min(most, 1.01 * std::min(uplinks, network.node(session.from).capacity_mbps) / session.mbps);
  }
  if (demands.empty()) return std::nullopt;
  for (Demand& demand : demands) demand.session.mbps *= most;
  const auto level = first_level(network, options.conditions, demands, options.threads);
  if (!level) return std::nullopt;
  return narrow_down(network, growing, options, {level->first * most, level->second});
}

}  // namespace relaymesh::planner
