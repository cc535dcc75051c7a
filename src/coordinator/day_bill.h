#pragma once

#include "coordinator/ledger_store.h"
#include "node/map_files.h"

namespace relaymesh::coordinator {

/// One day of `relaymesh bill`, by carrier and by bank, as JSON. It blocks.
Result<std::string> day_bill_json(const node::MapSettings& settings, const node::SignedMap& current,
                                  const LedgerStore& pages, node::Day day, WallTime now);

}  // namespace relaymesh::coordinator
