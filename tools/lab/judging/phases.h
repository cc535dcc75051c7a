#pragma once

#include "lab/judging/cuts.h"

namespace relaymesh::lab {

/// A time in which no fault began or ended. A fault of the coordinator is none, since that is off the data path.
struct Phase {
  double from_ms = -kNever;
  double until_ms = kNever;
  Failures failed;
  bool has_fault = false;
  /// What such a bank sends cannot be told from honest traffic, once a relay has passed it on.
  bool has_bad_bank = false;
};

/// In order. They cover all time.
std::vector<Phase> phases_of(const network::Network& network, const std::vector<Spell>& spells);

}  // namespace relaymesh::lab
