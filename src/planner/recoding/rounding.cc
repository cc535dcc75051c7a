#include "planner/recoding/rounding.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include "planner/recoding/knob.h"

namespace relaymesh::planner::recoding {
namespace {

constexpr double kWhole = 1e-3;

}  // namespace

Rounding::Rounding(const Terrain& terrain, const Optimum& optimum)
    : terrain_(terrain),
      optimum_(optimum),
      lp_(terrain, optimum.links, optimum.shares),
      dearest_first_(optimum.links.size()),
      bounds_(optimum.links.size()) {
  std::iota(dearest_first_.begin(), dearest_first_.end(), 0);
  std::ranges::stable_sort(dearest_first_, std::greater<>(),
                           [&](uint32_t arc) { return terrain.price(optimum.links[arc]); });
}

double Rounding::likely_loss(uint32_t source_symbols) const {
  const double across = source_symbols + 1;
  double loss = 0;
  for (size_t arc = 0; arc < optimum_.links.size(); ++arc) {
    const double symbols = optimum_.shares[arc] * across;
    loss += terrain_.price(optimum_.links[arc]) * std::abs(symbols - std::round(symbols));
  }
  return KNOB("LOSS", 0.2) * loss / across;
}

std::optional<Plan> Rounding::plan(uint32_t source_symbols) {
  across_ = source_symbols + 1;
  lp_.set_usable_room(source_symbols / across_);
  for (uint32_t arc = 0; arc < bounds_.size(); ++arc) {
    bounds_[arc] = {0, std::min(across_, std::floor(terrain_.room(optimum_.links[arc]) * source_symbols))};
    lp_.set_bounds(arc, 0, bounds_[arc].most / across_);
  }
  if (!solve_within(0, bounds_[0])) return std::nullopt;
  for (;;) {
    const auto arc = std::ranges::find_if(
        dearest_first_, [&](uint32_t arc) { return std::abs(symbols(arc) - std::round(symbols(arc))) > kWhole; });
    if (arc == dearest_first_.end()) break;
    if (!settle(*arc)) return std::nullopt;
  }
  Plan plan{PlanKind::kRecoded, source_symbols};
  for (uint32_t arc = 0; arc < bounds_.size(); ++arc) {
    const LinkId link = optimum_.links[arc];
    const auto count = static_cast<uint32_t>(std::lround(symbols(arc)));
    if (count > 0) plan.links.push_back({terrain_.tail(link), terrain_.head(link), count});
  }
  return plan;
}

std::optional<Plan> Rounding::plan_by_ceiling(uint32_t source_symbols) {
  across_ = source_symbols + 1;
  std::vector<double> counts;
  for (double share : optimum_.shares) counts.push_back(std::ceil(share * across_ - 1e-4));
  CutFinder finder(lp_.graph(), terrain_.z());
  for (uint32_t arc : dearest_first_) {
    while (counts[arc] > 0) {
      --counts[arc];
      if (finder.thin_cuts(counts, across_, 1).empty()) continue;
      ++counts[arc];
      break;
    }
  }
  Plan plan{PlanKind::kRecoded, source_symbols};
  for (uint32_t arc = 0; arc < bounds_.size(); ++arc) {
    const LinkId link = optimum_.links[arc];
    const auto count = static_cast<uint32_t>(counts[arc]);
    if (count > 0) plan.links.push_back({terrain_.tail(link), terrain_.head(link), count});
  }
  return plan;
}

bool Rounding::solve_within(uint32_t arc, Bounds bounds) {
  bounds_[arc] = bounds;
  lp_.set_bounds(arc, bounds.least / across_, bounds.most / across_);
  return lp_.solve(1e-6, 100e9);
}

/// Bounds a link at the whole number below its amount or at the one above, whichever leaves the LP cheaper.
bool Rounding::settle(uint32_t arc) {
  const double amount = symbols(arc);
  Bounds nearer{bounds_[arc].least, std::floor(amount)};
  Bounds farther{std::ceil(amount), bounds_[arc].most};
  if (KNOB("FIX", 0)) nearer.least = nearer.most, farther.most = farther.least;
  if (amount - std::floor(amount) > KNOB("UP", 0.5)) std::swap(nearer, farther);
  if (KNOB("BOTH", 1) == 0) return solve_within(arc, nearer) || solve_within(arc, farther);
  const double other = solve_within(arc, farther) ? lp_.cost() : kUnreachable;
  return (solve_within(arc, nearer) && lp_.cost() <= other + kNothing) || solve_within(arc, farther);
}

}  // namespace relaymesh::planner::recoding
