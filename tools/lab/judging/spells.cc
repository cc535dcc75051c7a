#include "lab/judging/spells.h"

#include <algorithm>

namespace relaymesh::lab {

Spells::Spells(std::vector<Spell> spells) : spells_(std::move(spells)) {
  std::ranges::stable_sort(spells_, {}, &Spell::from_ms);
  std::vector<double> endings_ms;
  std::ranges::transform(spells_, std::back_inserter(endings_ms), &Spell::until_ms);
  endings_ms_ = Peaks(endings_ms);
}

bool Spells::any_during(double from_ms, double until_ms, const std::function<bool(const Spell&)>& test) const {
  const size_t begun = std::ranges::upper_bound(spells_, until_ms, {}, &Spell::from_ms) - spells_.begin();
  return endings_ms_.any_reaching(from_ms, begun, [&](size_t place) { return test(spells_[place]); });
}

}  // namespace relaymesh::lab
