#pragma once

#include "custody/books.h"

// A lone gateway with several workers has a store for each. These stores, the *parts*, live in one folder. Each has its
// own journal, and all share the segment files that hold the batches' bytes. The folder's own journal, the *root*, then
// only names the current set of parts, so one rename of the root switches atomically to a new set. These calls block.

namespace relaymesh::custody {

struct StoreParts {
  /// Random, so that no files of an unfinished set pass for another's. Zero if the root is the only store.
  uint64_t id = 0;
  size_t count = 1;
  /// The root is kept in two files. If one was damaged and the other was used, this says what was wrong.
  std::optional<Error> damage;

  /// Returns a disk for each part, which shows only that part's files and the segments. A commit to such a disk fails
  /// if one of the root's files has been deleted or replaced since this call.
  [[nodiscard]] std::vector<store::DiskPtr> disks(const store::DiskPtr& folder) const;
  /// Fails if a part has lost all its files, since it would otherwise be mistaken for a new, empty store.
  [[nodiscard]] Status check_present(store::Disk& folder) const;
  /// Encodes the root journal's only record, which names this set. Releases from before parts refuse that record.
  [[nodiscard]] Bytes root() const;
};

/// Fails if the root is damaged.
Result<StoreParts> read_parts(store::Disk& folder);
/// Infers the set from the files' names, for a salvage when the root is lost. Returns nothing unless the folder has
/// files of exactly one set. That set may be stale.
std::optional<StoreParts> guess_parts(store::Disk& folder);
/// Deletes the files of every set but `kept`. Call it only once the root that names `kept` is durable, or a loss of
/// power could bring back a root that names the deleted files.
void remove_other_parts(store::Disk& folder, const StoreParts& kept);

}  // namespace relaymesh::custody
