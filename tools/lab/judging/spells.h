#pragma once

#include "lab/judging/peaks.h"
#include "lab/record.h"

namespace relaymesh::lab {

/// The spells of a run, by time. A question costs about as much as the spells that overlap it, however long the run.
class Spells {
 public:
  explicit Spells(std::vector<Spell> spells);

  /// By their beginnings, and then as they were given.
  [[nodiscard]] const std::vector<Spell>& in_order() const { return spells_; }
  /// Whether the test holds for a spell that overlaps that time, ends included.
  bool any_during(double from_ms, double until_ms, const std::function<bool(const Spell&)>& test) const;

 private:
  std::vector<Spell> spells_;
  Peaks endings_ms_;
};

}  // namespace relaymesh::lab
