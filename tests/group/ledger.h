#pragma once

#include "base/runtime.h"
#include "group/ports.h"
#include "store/journal.h"

namespace relaymesh::testing {

/// A store of numbered entries that uses its disk as a gateway's does: an entry's bytes are synced in a data file, and
/// then its number in the real journal. Old bytes are discarded and removed, and the journal is rewritten now and then.
/// No peer can make good what it loses.
class Ledger {
 public:
  /// Blocks. Fails if an entry's bytes are not as they were written.
  static Result<std::unique_ptr<Ledger>> open(Runtime& runtime, store::DiskPtr disk, bool reads_only_journal = false);
  /// The same, and changes nothing. Returns the entries.
  static Result<std::vector<uint64_t>> read(store::Disk& disk);
  /// As the host's calls. An entry whose bytes are dropped keeps its place.
  static group::Flaws find_flaws(store::Disk& disk);
  static Status drop_flaws(store::Disk& disk);

  /// `confirmed` is given the entry's place.
  void append(uint64_t entry, std::function<void(size_t)> confirmed);
  /// Those that may be shown.
  [[nodiscard]] const std::vector<uint64_t>& entries() const { return entries_; }

 private:
  struct Files;
  using Waiting = std::vector<std::pair<uint64_t, std::function<void(size_t)>>>;

  Ledger(Runtime& runtime, std::shared_ptr<Files> files);
  void commit();

  Runtime& runtime_;
  std::shared_ptr<Files> files_;
  std::vector<uint64_t> entries_;
  Waiting waiting_;
  bool is_committing_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::testing
