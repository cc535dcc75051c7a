#include "planner/recoding/optimum.h"

#include <algorithm>

#include "planner/recoding/detours.h"
#include "planner/recoding/knob.h"

namespace relaymesh::planner::recoding {
namespace {

constexpr double kExact = 1e-6;

Optimum used_part(const CutLp& lp) {
  Optimum optimum;
  for (size_t arc = 0; arc < lp.shares().size(); ++arc) {
    if (lp.shares()[arc] <= kNothing) continue;
    optimum.links.push_back(lp.graph().links()[arc]);
    optimum.shares.push_back(lp.shares()[arc]);
  }
  return optimum;
}

/// Closes the lightest link of each cycle that the plan can do without.
bool break_cycles(const Terrain& terrain, CutLp& lp, uint64_t work_limit) {
  for (;;) {
    std::vector<uint32_t> cycle = lp.graph().find_cycle(lp.shares());
    if (cycle.empty()) return true;
    std::ranges::stable_sort(cycle, {}, [&](uint32_t arc) { return lp.shares()[arc]; });
    const bool broken = std::ranges::any_of(cycle, [&](uint32_t arc) {
      lp.set_bounds(arc, 0, 0);
      if (lp.solve(kExact, work_limit)) return true;
      lp.set_bounds(arc, 0, std::min(1.0, terrain.room(lp.graph().links()[arc])));
      return false;
    });
    if (!broken) return false;
  }
}

}  // namespace

Optimum find_optimum(const Terrain& terrain, const Plan& stripes, double tolerance) {
  Optimum start;
  for (const PlanLink& link : stripes.links) {
    start.links.push_back(terrain.network().find_link(link.from, link.to).value());
    start.shares.push_back(static_cast<double>(link.symbols) / stripes.source_symbols);
  }
  const uint64_t limit = 100e9;
  CutLp lp(terrain, start.links, start.shares);
  std::vector<double> costs;
  for (;;) {
    if (!lp.solve(KNOB("SLACK", 1e-3), limit)) return start;
    costs.push_back(lp.cost());
    if (KNOB("TRACE", 0)) printf("cost %.5f cols %zu nodes %zu solves %zu pivots %zu work %lu\n", lp.cost(), lp.graph().links().size(), lp.graph().nodes().size(), lp.solves, lp.pivots, lp.work()/1000000);
    const size_t window = KNOB("WINDOW", 4);
    if (costs.size() > window && costs[costs.size() - 1 - window] - costs.back() < tolerance) break;
    const std::vector<Detour> detours = profitable_detours(terrain, lp.graph(), lp.priced_cuts(), KNOB("DETOURS", 15));
    if (detours.empty()) break;
    lp.add(detours);
    lp.prune(KNOB("IDLE", 3));
  }
  return lp.solve(kExact, limit) && break_cycles(terrain, lp, limit) ? used_part(lp) : start;
}

}  // namespace relaymesh::planner::recoding
