#pragma once

#include "admin/ledger.h"

namespace relaymesh::admin {

/// Takes out of one bank's pages the payload that an earlier run has counted, as after a restore or a handover.
class PayloadOnce {
 public:
  using Fetch = std::function<Result<std::vector<CheckedPage>>(node::Day)>;

  /// It fetches days before `first` only when a page goes on from a run that it has not met.
  PayloadOnce(node::Day first, Fetch fetch) : first_(first), earliest_(first), fetch_(std::move(fetch)) {}

  /// For each day in turn.
  Status trim(std::vector<CheckedPage>& pages);

 private:
  void note(uint64_t epoch, uint64_t tally) { counted_[epoch] = std::max(counted_[epoch], tally); }
  Status look_back_for(uint64_t epoch);

  node::Day first_;
  node::Day earliest_;
  Fetch fetch_;
  /// How far each epoch's tally has been counted.
  std::map<uint64_t, uint64_t> counted_;
};

}  // namespace relaymesh::admin
