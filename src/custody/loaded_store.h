#pragma once

#include "custody/books.h"
#include "custody/custody.h"
#include "custody/outbox/loans.h"

// `Custody::open` in two steps. All that grows with a store is in the first, which any thread may take.

namespace relaymesh::custody {

/// A store that has been read, and whose journal is ready for changes.
struct LoadedStore {
  store::DiskPtr disk;
  std::unique_ptr<Books> books;
  store::Seat seat;
  store::Store::Start start;
  /// These two are for one of several stores that share their segments.
  std::function<bool(const std::string& peer)> has_peer = [](const std::string&) { return true; };
  std::shared_ptr<Loans> loans;
};

/// What loading needs of a runtime and of the map, so that it can do without them.
struct Loader {
  Loader(Runtime& runtime, std::string bank, std::shared_ptr<BothTotals> totals)
      : bank(std::move(bank)), totals(std::move(totals)), plan(runtime) {}
  /// The options have commons.
  Loader(Runtime& runtime, std::string bank, const Options& options);

  /// Blocks, and writes nothing. Refuses what `Custody::open` does.
  [[nodiscard]] Result<std::unique_ptr<Books>> read(store::Disk& disk, const std::shared_ptr<store::Segments>& segments,
                                                    std::shared_ptr<SharedBytes> shared = nullptr) const;
  /// Blocks. For a store that has its segments to itself.
  [[nodiscard]] Result<LoadedStore> load(store::DiskPtr disk) const;

  std::string bank;
  std::shared_ptr<BothTotals> totals;
  store::JournalPlan plan;
  /// A store that has lost bytes is then refused, so that another member's copy takes over.
  bool is_member = false;
};

/// On the runtime's thread. It reads nothing. The options' commons have the totals that the store was loaded with.
std::unique_ptr<Custody> open_loaded(Runtime& runtime, LoadedStore store, network::MapPtr map,
                                     network::Credentials credentials, Options options);

}  // namespace relaymesh::custody
