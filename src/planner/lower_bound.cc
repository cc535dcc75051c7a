#include "planner/lower_bound.h"

#include <numeric>

#include "planner/baselines.h"
#include "planner/parallel.h"
#include "planner/recoding/joint_bound.h"
#include "planner/recoding/session_bound.h"

namespace relaymesh::planner {
namespace {

constexpr size_t kQuickSessionsTimesLinks = 200'000;
constexpr double kBoundNearEnough = 1.01;

}  // namespace

double optimum_per_gb(const Allocation& allocation) {
  double dollars = 0;
  double mbps = 0;
  for (const Verdict& verdict : allocation.verdicts) {
    if (!verdict.advice) continue;
    dollars += verdict.advice->reserved_mbps * verdict.advice->optimum_per_gb;
    mbps += verdict.advice->reserved_mbps;
  }
  return mbps > 0 ? dollars / mbps : 0;
}

bool is_quick_to_prove(const network::Network& network) {
  return network.sessions().size() * network.links().size() <= kQuickSessionsTimesLinks;
}

double lower_bound_per_gb(const network::Network& network, const AllocationOptions& options,
                          const Allocation& allocation, bool thorough) {
  if (!options.recoding) return allocation.stripes_bound_per_gb;
  const Conditions closed = as_planned(options.conditions, allocation);
  std::vector<recoding::Carried> carried;
  std::vector<const Advice*> advised;
  double mbps = 0;
  for (size_t at = 0; at < allocation.verdicts.size(); ++at) {
    const auto& advice = allocation.verdicts[at].advice;
    if (!advice || advice->reserved_mbps == 0) continue;
    carried.push_back({at_rate(network.sessions()[at], advice->reserved_mbps), &advice->plans.back()});
    advised.push_back(&*advice);
    mbps += advice->reserved_mbps;
  }
  if (carried.empty()) return 0;
  const bool shares_capacity = !options.alone || carried.size() == 1;
  const double together = shares_capacity ? recoding::joint_bound(network, closed, carried) / mbps : 0;
  if (together * kBoundNearEnough >= optimum_per_gb(allocation)) return together;

  const PricedGraph graph(network, closed);
  std::vector<double> apart(carried.size());
  parallel_for(carried.size(), options.threads, [&](size_t at) {
    const auto& [session, stripes] = carried[at];
    double per_gb = baselines(graph, session).one_path_per_gb;
    if (thorough || is_quick_to_prove(network)) {
      const recoding::Terrain terrain(network, session, closed, *stripes, graph.capacity());
      per_gb = std::max(per_gb, session_bound(terrain, advised[at]->plans.front(), advised[at]->optimum_per_gb));
    }
    apart[at] = session.mbps * per_gb;
  });
  return std::max(together, std::accumulate(apart.begin(), apart.end(), 0.0) / mbps);
}

}  // namespace relaymesh::planner
