#include "planner/recoding/optimum.h"

#include <algorithm>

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
constexpr uint64_t kWorkToFinish = 4'000'000'000;
/// For finding the best link of each cycle to close.
constexpr uint64_t kWorkForTrials = 300'000'000;

/// The most relays or carriers that a plan may have, for every set of up to z of them to be searched.
size_t most_units(uint32_t z) {
  const auto sets_among = [z](size_t units) {
    double sets = 1;
    for (size_t size = 1; size <= std::min<size_t>(z, units / 2); ++size) {
      sets = sets * static_cast<double>(units + 1 - size) / static_cast<double>(size);
    }
    return sets;
  };
  size_t units = 1;
  while (units < kMaxPlanRelays && sets_among(units + 1) <= kMaxFailureSets) ++units;
  return units;
}

void grow(const Terrain& terrain, CutLp& lp, const Effort& effort, Trail* trail) {
  const Accuracy accuracy{std::max(kWhileGrowing.thinness, effort.accuracy.thinness), kWhileGrowing.gap};
  std::vector<double> costs;
  while (costs.size() < effort.rounds && lp.solve(accuracy, effort.work)) {
    costs.push_back(lp.cost());
    if (costs.size() > effort.patience_rounds &&
        costs[costs.size() - 1 - effort.patience_rounds] - costs.back() < effort.least_saving) {
      return;
    }
    const std::vector<PricedCut> cuts = lp.priced_cuts();
    const std::vector<Detour> detours = next_detours(terrain, lp.graph(), cuts);
    if (trail != nullptr) trail->note_round(lp.graph(), cuts, detours);
    if (detours.empty()) return;
    lp.add(detours);
    lp.prune(kIdleRounds);
  }
}

/// Closes the link that the plan misses least, or the first that it hardly misses, and solves again. Once the work has
/// passed `trials_until`, the first that it can do without will do.
bool break_cycle(CutLp& lp, std::vector<uint32_t> cycle, Accuracy accuracy, uint64_t trials_until) {
  std::ranges::stable_sort(cycle, {}, [&](uint32_t arc) { return lp.shares()[arc]; });
  const double with_cycle = lp.cost();
  std::pair<double, uint32_t> best{kInfinite, 0};
  for (uint32_t arc : cycle) {
    lp.set_open(arc, false);
    if (lp.solve(accuracy, trials_until + kWorkToFinish)) {
      if (lp.cost() < with_cycle + kTrifle || (lp.work() > trials_until && lp.cost() < best.first)) return true;
      best = std::min(best, {lp.cost(), arc});
    }
    lp.set_open(arc, true);
    if (best.first < kInfinite && lp.work() > trials_until) break;
  }
  if (best.first == kInfinite) return false;
  lp.set_open(best.second, false);
  return lp.solve(accuracy, trials_until + kWorkToFinish);
}

bool solve_without_cycles(CutLp& lp, Accuracy accuracy) {
  const uint64_t trials_until = lp.work() + kWorkForTrials;
  if (!lp.solve(accuracy, trials_until + kWorkToFinish)) return false;
  for (std::vector<uint32_t> cycle; !(cycle = lp.graph().find_cycle(lp.shares())).empty();) {
    if (!break_cycle(lp, cycle, accuracy, trials_until)) return false;
  }
  return true;
}

}  // namespace

uint32_t searchable_z(const Subgraph& graph, uint32_t z) {
  while (z > 0 && graph.units().size() > most_units(z)) --z;
  return z;
}

std::vector<Detour> next_detours(const Terrain& terrain, const Subgraph& graph, std::span<const PricedCut> cuts) {
  const size_t most = most_units(terrain.z());
  std::vector<Unit> units = graph.units();
  std::vector<Detour> kept;
  for (Detour& detour : profitable_detours(terrain, graph, cuts, kDetoursEachRound)) {
    const size_t before = units.size();
    for (const LinkId link : detour) {
      const Unit unit = terrain.unit(terrain.head(link));
      if (unit != kNeverFails && std::ranges::count(units, unit) == 0) units.push_back(unit);
    }
    units.size() > most ? units.resize(before) : kept.push_back(std::move(detour));
  }
  return kept;
}

std::optional<Shares> find_optimum(const Terrain& terrain, const Plan& stripes, const Effort& effort,
                                   std::span<const LinkId> hints, Trail* trail) {
  CutLp lp(terrain, shares_of(terrain.network(), stripes), hints);
  if (lp.graph().units().size() > most_units(terrain.z())) return std::nullopt;
  std::optional<Shares> best;
  double best_cost = kInfinite;
  // Other detours may make up for the links that were closed, so a dear cycle is worth another pass.
  for (int pass = 0; pass < kMostPasses && lp.work() < effort.work; ++pass) {
    grow(terrain, lp, effort, trail);
    const double grown_cost = lp.cost();
    if (lp.work() >= effort.work) lp.prune(1);
    if (!solve_without_cycles(lp, effort.accuracy)) break;
    if (lp.cost() < best_cost) {
      best_cost = lp.cost();
      best = lp.used_links();
    }
    if (lp.cost() < grown_cost + kWhileGrowing.gap) break;
  }
  return best;
}

}  // namespace relaymesh::planner::recoding
