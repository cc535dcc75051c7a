#pragma once

#include "custody/books.h"

// A lone gateway with several workers has a store for each. These *parts* have a journal each and share the segments.
// The folder's own journal, the *root*, then only names them, so one rename moves the folder from one set to the next.
// These calls block.

namespace relaymesh::custody {

struct StoreParts {
  /// Random, so that no files of an unfinished set pass for another's. Zero if the root is the only store.
  uint64_t id = 0;
  size_t count = 1;
  /// What was wrong with one of the root's files, which the other made good.
  std::optional<Error> damage;

  /// Each as a folder of its own. A commit to one fails once a file that the root has now is deleted or replaced.
  [[nodiscard]] std::vector<store::DiskPtr> disks(const store::DiskPtr& folder) const;
  /// Fails if one has no file left, which could pass for a new store.
  [[nodiscard]] Status check_present(store::Disk& folder) const;
  /// The one record of their root. Releases that know no parts refuse it.
  [[nodiscard]] Bytes root() const;
};

/// Fails if the root is damaged.
Result<StoreParts> read_parts(store::Disk& folder);
/// For a salvage, when the root is lost. Nothing unless the folder has files of just one set, which may be stale.
std::optional<StoreParts> guess_parts(store::Disk& folder);
/// Those of any other set. No power loss may be able to bring back a root that names them.
void remove_other_parts(store::Disk& folder, const StoreParts& kept);

}  // namespace relaymesh::custody
