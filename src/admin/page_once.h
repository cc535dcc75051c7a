#pragma once

#include "admin/ledger.h"

namespace relaymesh::admin {

/// A gateway signs a page again for today if a coordinator refuses its day. The coordinator may have stored it earlier,
/// while its own clock was otherwise. The copy keeps its id and its `counted_from`, which lead to the first.
class PageOnce {
 public:
  using Fetch = std::function<Result<std::vector<CheckedPage>>(node::Day)>;

  /// For one bank. It fetches a day only when a page of another day began on it.
  explicit PageOnce(Fetch fetch) : fetch_(std::move(fetch)) {}

  /// Takes out of a copy what the page has under another day, within the period or not. Returns whether it is a copy.
  Result<bool> trim(node::LedgerPage& page);

 private:
  Fetch fetch_;
  /// The fullest counts of each page, by the day on which it began and its id.
  std::map<node::Day, std::map<uint64_t, node::LedgerPage>> counted_;
};

}  // namespace relaymesh::admin
