#include "planner/recoding/rounding.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace relaymesh::planner::recoding {
namespace {

/// Trimming wins back most of the distance to whole numbers. This part of it stays.
constexpr double kLossLeft = 0.4;
constexpr double kSolverNoiseSymbols = 1e-3;

}  // namespace

Rounding::Rounding(const Terrain& terrain, const Shares& shares)
    : terrain_(terrain),
      shares_(shares),
      graph_(terrain, shares.links),
      finder_(graph_, terrain.z()),
      dearest_first_(shares.links.size()) {
  std::iota(dearest_first_.begin(), dearest_first_.end(), 0);
  std::ranges::stable_sort(dearest_first_, std::greater<>(),
                           [&](uint32_t arc) { return terrain.price(shares.links[arc]); });
}

double Rounding::likely_loss(uint32_t source_symbols) const {
  const double across = source_symbols;
  double distance = 0;
  for (size_t arc = 0; arc < shares_.links.size(); ++arc) {
    const double symbols = shares_.amounts[arc] * across;
    distance += terrain_.price(shares_.links[arc]) * std::abs(symbols - std::round(symbols));
  }
  return kLossLeft * distance / across;
}

std::optional<Plan> Rounding::plan(uint32_t source_symbols) {
  source_symbols_ = source_symbols;
  symbols_.assign(shares_.links.size(), 0);
  // Every link gets its whole symbols before any gets one for its fraction, in case a node's room runs out.
  for (const double rounded_up : {0.0, 1 - 2 * kSolverNoiseSymbols}) {
    for (uint32_t arc : dearest_first_) {
      const double wanted = std::floor(shares_.amounts[arc] * source_symbols + kSolverNoiseSymbols + rounded_up);
      symbols_[arc] = std::min(wanted, symbols_[arc] + free_symbols(arc));
    }
  }
  if (!fill_thin_cuts()) return std::nullopt;
  trim();
  Plan plan{PlanKind::kRecoded, source_symbols};
  for (uint32_t arc = 0; arc < symbols_.size(); ++arc) {
    const LinkId link = shares_.links[arc];
    const auto symbols = static_cast<uint32_t>(symbols_[arc]);
    if (symbols > 0) plan.links.push_back({terrain_.tail(link), terrain_.head(link), symbols});
  }
  return plan;
}

double Rounding::free_symbols(uint32_t arc) const {
  const LinkId link = shares_.links[arc];
  const double sent = total(symbols_, graph_.arcs_from(graph_.arcs()[arc].tail));
  return std::min(std::floor(terrain_.room(link) * source_symbols_) - symbols_[arc],
                  std::floor(terrain_.room(terrain_.tail(link)) * source_symbols_) - sent);
}

std::optional<std::vector<uint32_t>> Rounding::thin_cut() {
  const double needed = source_symbols_;
  for (const std::vector<uint32_t>& cut : known_cuts_) {
    if (total(symbols_, cut) < needed) return cut;
  }
  const std::vector<Cut> found = finder_.thin_cuts(symbols_, needed, 1);
  if (found.empty()) return std::nullopt;
  return known_cuts_.emplace_back(crossing_arcs(graph_, found.front()));
}

/// Makes up, on the cheapest links with room, for symbols that did not fit where the shares put them.
bool Rounding::fill_thin_cuts() {
  while (std::optional<std::vector<uint32_t>> cut = thin_cut()) {
    std::erase_if(*cut, [&](uint32_t arc) { return free_symbols(arc) < 1; });
    if (cut->empty()) return false;
    ++symbols_[std::ranges::min(*cut, {}, [&](uint32_t arc) { return terrain_.price(shares_.links[arc]); })];
  }
  return true;
}

void Rounding::trim() {
  for (uint32_t arc : dearest_first_) {
    while (symbols_[arc] > 0) {
      --symbols_[arc];
      if (!thin_cut()) continue;
      ++symbols_[arc];
      break;
    }
  }
}

}  // namespace relaymesh::planner::recoding
