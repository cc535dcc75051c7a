#include "planner/recoding/optimum.h"

#include <algorithm>
#include <set>

#include "planner/recoding/detours.h"

namespace relaymesh::planner::recoding {
namespace {

constexpr size_t kDetoursEachRound = 10;
constexpr uint32_t kIdleRounds = 4;
/// Below what the certifier will try.
constexpr double kMaxFailureSets = 20'000;
/// Duals are worth pricing by long before the last cut is met.
constexpr Accuracy kWhileGrowing{.thinness = 3e-3, .gap = 5e-3};
/// What the exact solve and the breaking of cycles may take, beyond the effort once more.
constexpr uint64_t kWorkToFinish = 100'000'000;

/// The most relays or carriers that a plan may have, for it to be certified against every z of them.
size_t most_units(uint32_t z) {
  size_t units = z;
  double sets = 1;
  while (units < kMaxPlanRelays) {
    sets = sets * static_cast<double>(units + 1) / static_cast<double>(units + 1 - z);
    if (sets > kMaxFailureSets) break;
    ++units;
  }
  return units;
}

void keep_within_units(const Terrain& terrain, const Subgraph& graph, std::vector<Detour>& detours) {
  std::set<Unit> units(graph.units().begin(), graph.units().end());
  std::vector<Detour> kept;
  for (Detour& detour : detours) {
    std::set<Unit> grown = units;
    for (LinkId link : detour) grown.insert(terrain.unit(terrain.head(link)));
    grown.erase(kNeverFails);
    if (grown.size() > most_units(terrain.z())) continue;
    units = std::move(grown);
    kept.push_back(std::move(detour));
  }
  detours = std::move(kept);
}

void grow(const Terrain& terrain, CutLp& lp, const Effort& effort) {
  std::vector<double> costs;
  while (lp.solve(kWhileGrowing, effort.work)) {
    costs.push_back(lp.cost());
    if (costs.size() > effort.patience_rounds &&
        costs[costs.size() - 1 - effort.patience_rounds] - costs.back() < effort.least_saving) {
      return;
    }
    std::vector<Detour> detours = profitable_detours(terrain, lp.graph(), lp.priced_cuts(), kDetoursEachRound);
    keep_within_units(terrain, lp.graph(), detours);
    if (detours.empty()) return;
    lp.add(detours);
    lp.prune(kIdleRounds);
  }
}

/// Closes, in each cycle, the lightest link that the plan can do without.
bool break_cycles(CutLp& lp, uint64_t work_limit) {
  for (;;) {
    std::vector<uint32_t> cycle = lp.graph().find_cycle(lp.shares());
    if (cycle.empty()) return true;
    std::ranges::stable_sort(cycle, {}, [&](uint32_t arc) { return lp.shares()[arc]; });
    const bool broken = std::ranges::any_of(cycle, [&](uint32_t arc) {
      lp.set_open(arc, false);
      if (lp.solve({}, work_limit)) return true;
      lp.set_open(arc, true);
      return false;
    });
    if (!broken) return false;
  }
}

}  // namespace

std::optional<Shares> find_optimum(const Terrain& terrain, const Plan& stripes, const Effort& effort) {
  CutLp lp(terrain, shares_of(terrain.network(), stripes));
  if (lp.graph().units().size() > most_units(terrain.z())) return std::nullopt;
  grow(terrain, lp, effort);
  const uint64_t work_limit = lp.work() + effort.work + kWorkToFinish;
  if (!lp.solve({}, work_limit) || !break_cycles(lp, work_limit)) return std::nullopt;
  Shares used;
  for (size_t arc = 0; arc < lp.shares().size(); ++arc) {
    if (lp.shares()[arc] <= kNothing) continue;
    used.links.push_back(lp.graph().links()[arc]);
    used.amounts.push_back(lp.shares()[arc]);
  }
  return used;
}

}  // namespace relaymesh::planner::recoding
