#pragma once

#include "custody/context.h"

namespace relaymesh::custody {

/// Of this loop's stores.
std::optional<OldestCopies::Found> oldest_copy(Commons& commons, Side side);

/// Lets go of retained copies for one batch's sake. Those of another loop count as gone at once, and that loop is told
/// when this is destroyed. So no loop waits for another, and the disk's reserve covers the moment in between.
class Clearance {
 public:
  /// What other loops owe starts at `first_debt` and doubles, so that few checks find about how much must go.
  Clearance(const StoreContext& context, uint64_t first_debt) : context_(context), first_debt_(first_debt) {}
  Clearance(const Clearance&) = delete;
  Clearance& operator=(const Clearance&) = delete;
  ~Clearance();

  /// On one side, or on either. Returns whether there was one.
  bool drop_oldest(std::optional<Side> only = std::nullopt);

 private:
  class Debt;

  [[nodiscard]] uint64_t unowed(Side side) const;

  const StoreContext& context_;
  uint64_t first_debt_;
  /// By side.
  std::array<std::shared_ptr<Debt>, 2> debts_;
};

}  // namespace relaymesh::custody
