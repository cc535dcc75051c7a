#pragma once

#include "base/buffer.h"
#include "store/disk.h"

// The journal is a snapshot followed by groups of changes. A group is kept whole or not at all. These calls block.

namespace relaymesh::store {

/// Ends every message about a store that cannot be trusted.
inline constexpr std::string_view kDamageAdvice =
    "Move the store aside and start with an empty one: the peers refill it with every batch that has a receipt";

struct JournalContents {
  /// The snapshot first. None in a new directory.
  std::vector<Buffer> groups;
  /// Whether a group that was being written when the power failed was left out.
  bool torn = false;
};

/// Refuses a journal that is damaged, of another version, or missing from a directory that has had one.
Result<JournalContents> read_journal(Disk& disk);

/// One thread at a time. After a failure it must not be used again.
class Journal {
 public:
  /// Durably replaces the directory's journal. A crash leaves the old one or the new.
  static Result<Journal> create(Disk& disk, ByteView snapshot);

  /// Returns once the group is synced.
  Status append(ByteView group);
  [[nodiscard]] uint64_t bytes() const { return end_; }

 private:
  Journal(FilePtr file, uint64_t end) : file_(std::move(file)), end_(end) {}
  Status write_frame(ByteView body);

  FilePtr file_;
  uint64_t end_;
};

}  // namespace relaymesh::store
