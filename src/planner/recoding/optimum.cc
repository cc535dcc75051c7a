#include "planner/recoding/optimum.h"

#include <algorithm>
#include <set>

#include "planner/recoding/detours.h"

namespace relaymesh::planner::recoding {
namespace {

constexpr size_t kDetoursEachRound = 10;
constexpr uint32_t kIdleRounds = 4;
constexpr int kMostPasses = 3;
constexpr double kTrifle = 2e-3;
/// Below what the certifier will try.
constexpr double kMaxFailureSets = 20'000;
/// Duals are worth pricing by long before the last cut is met.
constexpr Accuracy kWhileGrowing{.thinness = 3e-3, .gap = 5e-3};
/// Only a bound. To stop short of an exact and acyclic solution would waste the whole search.
constexpr uint64_t kWorkToFinish = 2'000'000'000;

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
  while (costs.size() < effort.rounds && lp.solve(kWhileGrowing, effort.work)) {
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

/// Closes the link that the plan misses least, or the first that it hardly misses, and solves again.
bool break_cycle(CutLp& lp, std::vector<uint32_t> cycle, uint64_t work_limit) {
  std::ranges::stable_sort(cycle, {}, [&](uint32_t arc) { return lp.shares()[arc]; });
  const double with_cycle = lp.cost();
  std::pair<double, uint32_t> best{kInfinite, 0};
  for (uint32_t arc : cycle) {
    lp.set_open(arc, false);
    if (lp.solve({}, work_limit)) best = std::min(best, {lp.cost(), arc});
    if (best.first < with_cycle + kTrifle) return true;
    lp.set_open(arc, true);
  }
  if (best.first == kInfinite) return false;
  lp.set_open(best.second, false);
  return lp.solve({}, work_limit);
}

bool solve_without_cycles(CutLp& lp, uint64_t work_limit) {
  if (!lp.solve({}, work_limit)) return false;
  for (std::vector<uint32_t> cycle; !(cycle = lp.graph().find_cycle(lp.shares())).empty();) {
    if (!break_cycle(lp, cycle, work_limit)) return false;
  }
  return true;
}

}  // namespace

std::optional<Shares> find_optimum(const Terrain& terrain, const Plan& stripes, const Effort& effort,
                                   std::span<const LinkId> hints) {
  CutLp lp(terrain, shares_of(terrain.network(), stripes), hints);
  if (lp.graph().units().size() > most_units(terrain.z())) return std::nullopt;
  std::optional<Shares> best;
  double best_cost = kInfinite;
  // Other detours may make up for the links that were closed, so a dear cycle is worth another pass.
  for (int pass = 0; pass < kMostPasses && lp.work() < effort.work; ++pass) {
    grow(terrain, lp, effort);
    const double grown_cost = lp.cost();
    if (lp.work() >= effort.work) lp.prune(1);
    if (!solve_without_cycles(lp, lp.work() + kWorkToFinish)) break;
    if (lp.cost() < best_cost) {
      best_cost = lp.cost();
      best = lp.used_links();
    }
    if (lp.cost() < grown_cost + kWhileGrowing.gap) break;
  }
  return best;
}

}  // namespace relaymesh::planner::recoding
