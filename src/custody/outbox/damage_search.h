#pragma once

#include "custody/context.h"

namespace relaymesh::custody {

/// Reads a synced payload off the loop, and tells whether all of it is sound. Damage does not fail the store.
void check_bytes(store::Store& store, const store::PayloadPtr& payload, const std::function<void(bool)>& done);
/// The same for one that may not be synced yet.
void check_bytes_once_synced(store::Store& store, const store::PayloadPtr& payload,
                             const std::function<void(bool)>& done);

/// Once one of an outbox's batches is unreadable, looks for later pending ones that are, so that one fork asks for all.
class DamageSearch {
 public:
  DamageSearch(StoreContext& context, Book& book, Task on_found)
      : context_(context), book_(book), on_found_(std::move(on_found)) {}

  /// No batch is read twice.
  void start();

 private:
  void read_next();

  StoreContext& context_;
  Book& book_;
  Task on_found_;
  uint64_t begun_ = 0;
  uint64_t through_ = 0;
  bool is_reading_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
