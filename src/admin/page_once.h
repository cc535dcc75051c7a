#pragma once

#include "admin/ledger.h"

namespace relaymesh::admin {

/// A gateway signs a page again for today if a coordinator refuses its day. The coordinator may have stored it earlier,
/// while its own clock was otherwise. The copy keeps its id and its `counted_from`, which lead to the first.
/// Nothing leads from one copy to another, so they count in the order of their days, as bills are made.
class PageOnce {
 public:
  using Fetch = std::function<Result<std::vector<CheckedPage>>(node::Day)>;

  /// For one bank, whose pages it is given from that day on. It fetches other days only once it has met a copy.
  PageOnce(node::Day first_day, Fetch fetch) : first_day_(first_day), fetch_(std::move(fetch)) {}

  /// Takes out of a copy what the page has under another day, within the period or not. Returns whether it is a copy.
  Result<bool> trim(node::LedgerPage& page);
  /// The days before the first on which another copy of some page counts.
  [[nodiscard]] const std::set<node::Day>& earlier_days() const { return earlier_days_; }

 private:
  Status find_earlier_copies();
  Result<bool> count(node::LedgerPage& page);

  node::Day first_day_;
  Fetch fetch_;
  /// By id, the fullest copy that is dated before the first day. Nothing until they are looked for.
  std::optional<std::map<uint64_t, node::LedgerPage>> earlier_copies_;
  std::set<node::Day> earlier_days_;
  /// The fullest counts of each page, by the day on which it began and its id.
  std::map<node::Day, std::map<uint64_t, node::LedgerPage>> counted_;
};

}  // namespace relaymesh::admin
