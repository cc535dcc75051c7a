#pragma once

#include "protocol/hop/room.h"
#include "protocol/receiving/credit.h"

namespace relaymesh::protocol {

/// The memory of all the endpoints of one process. Thread-safe.
struct Budgets {
  /// The members of a bank share its room at each node.
  explicit Budgets(bool is_member = false) : bursts(is_member ? kBurstBytes / 2 : kBurstBytes, 0) {}

  SharedBudget bursts;
  SharedBudget unsent{32 << 20, kMaxGenerationBytes};
  SharedBudget unconsumed{600 << 20, 2 * kMaxGenerationBytes};
  CreditPool credit;
};

}  // namespace relaymesh::protocol
